package publish

import (
	"context"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// batch writes a record to some shards, and keeps at each for as long as the admission lasts.
// A delivery has a goroutine only while its round runs, since a peer may have a hundred thousand waiting.
type batch struct {
	job    *job
	record *posting.Record
	ticket *ticket
	// usable ends once the admission is of no use. The tries that are under way go on, and the others stop waiting.
	usable context.Context
	void   context.CancelFunc
	open   sync.WaitGroup
	// author is a post's delivery to its author's shard, and anchored is closed once that is saved.
	author   *delivery
	anchored chan struct{}
}

// deliverAll returns nil once the record is saved on all of the shards. A post's first is its author's, and the others
// wait for that. A purge on another device then finds whatever shows, even if this one is lost.
func (j *job) deliverAll(deliveries []*delivery, record *posting.Record, t *ticket) error {
	b := &batch{job: j, record: record, ticket: t}
	b.usable, b.void = context.WithCancel(j.needed())
	defer b.void()
	thrifty, handicap := j.isThrifty(deliveries, record), j.handicap(len(deliveries), record)
	for _, d := range deliveries {
		d.thrifty, d.handicap = thrifty, handicap
		if len(deliveries) > fewTerms {
			d.class = bulk
		}
		if record.Kind == posting.Post && isAuthors(d.term.Shard, record) {
			d.thrifty = j.isThrifty(deliveries[:1], record)
		}
	}
	j.pack(deliveries, record, t)
	if record.Kind == posting.Post && isAuthors(deliveries[0].term.Shard, record) {
		b.author, b.anchored = deliveries[0], make(chan struct{})
		b.begin(b.author)
		async.Await(b.usable, b.anchored)
	}
	for _, d := range deliveries {
		if d != b.author {
			b.begin(d)
		}
	}
	b.open.Wait()
	if slices.ContainsFunc(deliveries, func(d *delivery) bool { return !d.saved }) {
		return errAgain
	}
	return nil
}

// begin puts a delivery's next try in line.
func (b *batch) begin(d *delivery) {
	if !d.saved && recordFor(d.term.Shard, b.record) != b.record { // another post may have saved the card meanwhile
		d.saved = b.job.knownOf(b.record.Author).Carded != 0
	}
	if d.saved && d == b.author {
		close(b.anchored)
	}
	if d.saved || b.usable.Err() != nil {
		return
	}
	b.open.Add(1)
	pause := d.nextPause()
	if pause == 0 {
		b.enqueue(d)
		return
	}
	resting, cancel := context.WithTimeout(b.usable, pause)
	context.AfterFunc(resting, func() {
		cancel()
		b.enqueue(d)
	})
}

func (b *batch) enqueue(d *delivery) {
	if !b.job.maySend(recordFor(d.term.Shard, b.record)) {
		b.void()
		b.open.Done()
		return
	}
	waiting, called := context.WithCancel(b.usable)
	t := b.job.turnOf(d, b.record)
	t.call = called
	b.job.queue.add(t)
	context.AfterFunc(waiting, func() {
		defer b.open.Done()
		if b.job.queue.remove(t) {
			return
		}
		if !b.job.try(b.usable, d, t, b.record, b.ticket) {
			b.void()
		}
		b.begin(d)
	})
}
