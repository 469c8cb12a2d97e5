package publish

import (
	"bytes"
	"context"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// maxJobs bounds the writes in progress. Of those, at most half are on others' behalf.
	maxJobs = 1024
	// dutyPause, times a replica's rank and one, gives the author's own device the first go.
	dutyPause = 2 * time.Second
)

var errClosed = api.Errorf(api.ErrUnavailable, "the peer is stopping")

// task is a write in the outbox. Its key is the record's ID and sum; for a duty, the ID, the sum
// of the version that it displaces, and one more byte.
type task struct {
	_      struct{} `cbor:",toarray"`
	Record []byte
	// Former are the versions that Record supersedes, whose shards it must reach too.
	Former [][]byte
	// Slot is the one that was last claimed, so that a retry does not take a second.
	Slot posting.Slot
	// Admitted says that the record, or a tombstone's post, may be on some shard.
	Admitted bool
	// Admission is a post's last, which earns it the next.
	Admission *wire.Admission
	// Unfinished says that a tombstone's post was still in this outbox.
	Unfinished bool
	// Pause is set for a duty: a write that we took on as one of the author's replicas.
	Pause time.Duration
}

func (t *task) put(w store.Writer, key []byte) error {
	encoded, err := cbor.Marshal(t)
	if err != nil {
		return err
	}
	return w.Put(store.Outbox, key, encoded)
}

// tasksOf calls f for the tasks with a record ID, or for all if id is nil, until it returns false.
func tasksOf(tx store.Reader, id *posting.ID, f func(key []byte, t task, r *posting.Record) bool) {
	var from, to []byte
	if id != nil {
		from, to = id[:], append(id[:len(id):len(id)], bytes.Repeat([]byte{0xff}, len(posting.Sum{})+1)...)
	}
	tx.Ascend(store.Outbox, from, to, func(k, v []byte) bool {
		var t task
		if cbor.Unmarshal(v, &t) != nil {
			return true
		}
		record, err := posting.Parse(t.Record)
		return err != nil || f(bytes.Clone(k), t, record)
	})
}

// submit puts a task on disk and starts it, or returns the job that is already at it.
func (p *Publisher) submit(t task, record *posting.Record) (*job, error) {
	key := append(record.ID[:len(record.ID):len(record.ID)], record.Sum[:]...)
	p.mu.Lock()
	j, running := p.jobs[string(key)]
	var err error
	switch {
	case running:
	case record.Kind == posting.Post && p.halted[record.ID] > 0:
		err = api.Errorf(api.ErrUnavailable, "the post is being deleted")
	case p.closed:
		err = errClosed
	case len(p.jobs) >= maxJobs:
		err = api.Errorf(api.ErrUnavailable, "%d writes are waiting for the network; try again later", len(p.jobs))
	default:
		j = p.newJob(key, t, record)
	}
	p.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if !running {
		if record.Kind != posting.Tombstone {
			j.Slot = p.slots.pick(record.Author, wire.PeriodAt(p.Verifier.Now(), p.Rules.Period))
		}
		j.storeErr = p.Store.Update(func(w store.Writer) error {
			// The tombstone takes the post's place in one step, so that a crash leaves one or the other.
			if t.Unfinished {
				sum := posting.SumOf(t.Former[0])
				if err := w.Delete(store.Outbox, append(key[:len(record.ID):len(record.ID)], sum[:]...)); err != nil {
					return err
				}
			}
			return j.put(w, key)
		})
		if j.storeErr != nil {
			p.slots.release(record.Author, j.Slot)
		}
		close(j.stored)
	}
	<-j.stored
	return j, j.storeErr
}

// newJob starts a job, which first waits for its stored channel to close. It needs p.mu.
func (p *Publisher) newJob(key []byte, t task, record *posting.Record) *job {
	j := &job{Publisher: p, task: t, key: key, record: record, stored: make(chan struct{}), done: make(chan struct{})}
	j.ctx, j.stop = context.WithCancel(p.ctx)
	p.jobs[string(key)] = j
	p.workers.Go(func() {
		if <-j.stored; j.storeErr == nil {
			j.run()
		}
		p.mu.Lock()
		delete(p.jobs, string(key))
		backlog := p.Store.Count(store.Outbox) > len(p.jobs)
		p.mu.Unlock()
		close(j.done)
		if backlog {
			p.Wake()
		}
		j.lingering.Wait()
		j.stop()
	})
	return j
}

// Wake starts the tasks on disk that are not running.
func (p *Publisher) Wake() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return
	}
	_ = p.Store.View(func(tx store.Reader) error { // with a failed store there is nothing to start
		tasksOf(tx, nil, func(key []byte, t task, record *posting.Record) bool {
			halted := record.Kind == posting.Post && p.halted[record.ID] > 0
			if p.jobs[string(key)] == nil && !halted && (t.Pause == 0 || len(p.jobs) < maxJobs/2) {
				p.slots.hold(record.Author, t.Slot)
				j := p.newJob(key, t, record)
				j.counted = t.Slot.Period // replicas may hold its claim from before a restart
				j.resumed = true
				close(j.stored)
			}
			return len(p.jobs) < maxJobs
		})
		return nil
	})
}

// halt stops the publishing of a post until resume, and returns its task if it is still in the outbox.
func (p *Publisher) halt(id posting.ID) (halted task, ok bool) {
	var stopping []*job
	p.mu.Lock()
	p.halted[id]++
	for key, j := range p.jobs {
		if key[:len(id)] == string(id[:]) && j.record.Kind == posting.Post {
			stopping = append(stopping, j)
		}
	}
	p.mu.Unlock()
	for _, j := range stopping {
		j.stop()
		<-j.done
	}
	_ = p.Store.View(func(tx store.Reader) error { // a failed store also fails the tombstone
		tasksOf(tx, &id, func(_ []byte, t task, record *posting.Record) bool {
			halted, ok = t, record.Kind == posting.Post
			return !ok
		})
		return nil
	})
	return halted, ok
}

// resume undoes halt. The post goes on if no tombstone has taken its place.
func (p *Publisher) resume(id posting.ID) {
	p.mu.Lock()
	if p.halted[id]--; p.halted[id] == 0 {
		delete(p.halted, id)
	}
	backlog := p.Store.Count(store.Outbox) > len(p.jobs)
	p.mu.Unlock()
	if backlog {
		p.Wake()
	}
}

// Owe records, as part of an update, the duty to take winner to the shards of loser.
func (p *Publisher) Owe(w store.Writer, winner, loser *posting.Record, rank int) error {
	t := task{Record: winner.Raw, Former: [][]byte{loser.Raw}, Pause: time.Duration(rank+1) * dutyPause}
	return t.put(w, append(append(loser.ID[:len(loser.ID):len(loser.ID)], loser.Sum[:]...), 0))
}

// Undelivered returns the post of a tombstone that is still in the outbox, or nil.
func (p *Publisher) Undelivered(id posting.ID) (post []byte) {
	_ = p.Store.View(func(tx store.Reader) error { // a failed store has already cost the replica its lease
		tasksOf(tx, &id, func(_ []byte, t task, record *posting.Record) bool {
			if record.Kind == posting.Tombstone && len(t.Former) > 0 {
				post = t.Former[0]
			}
			return post == nil
		})
		return nil
	})
	return post
}

// Uncleared returns the versions of a profile that duties in the outbox have yet to displace.
func (p *Publisher) Uncleared(id posting.ID) (profiles [][]byte) {
	_ = p.Store.View(func(tx store.Reader) error { // a failed store has already cost the replica its lease
		tasksOf(tx, &id, func(_ []byte, t task, record *posting.Record) bool {
			if record.Kind == posting.Profile && t.Pause > 0 && len(t.Former) > 0 {
				profiles = append(profiles, t.Former[0])
			}
			return len(profiles) < wire.MaxOthers
		})
		return nil
	})
	return profiles
}
