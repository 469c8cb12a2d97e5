package publish

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	firstPause = 50 * time.Millisecond
	maxPause   = 4 * time.Second
	// dutyLasts bounds a duty that the author's replicas no longer recognise.
	dutyLasts = 10 * time.Minute
)

var (
	errNoSuchPost = api.Errorf(api.ErrNotFound, "the author has no post with this id")
	// errAgain is any failure that a later attempt may get past.
	errAgain = errors.New("not yet")
)

// job carries out one task. One goroutine runs it.
type job struct {
	*Publisher
	task
	fate
	key []byte
	// record is the one that was submitted. task.Record moves on if that is superseded.
	record *posting.Record

	ctx  context.Context
	stop context.CancelFunc
	// lingering are the rounds that go on offering a saved record to the other replicas.
	lingering sync.WaitGroup

	// done is closed when the job has ended, and saved says that it was not just stopped.
	done  chan struct{}
	saved bool
	// overCount says that the device had accepted the period's allowance already. Such a write is let in
	// only to learn whether the network has it, which costs no slot.
	overCount bool

	// unheardOf says that the record is a post that has just been made, so that its author's shard has nothing to say of it.
	unheardOf bool
	// excused says that the author's device has done this duty.
	excused atomic.Bool
	// retrying says that an attempt has failed, so that nothing is begun ahead of an admission.
	retrying bool
	// lacksFourth says that a round has ended with three signatures of the four that need no check. On a slow
	// link the next has no time to find that out again, so it asks for checked ones at once.
	lacksFourth bool
	// postUnknown says that the author's replicas lack the post of a pending delete.
	postUnknown bool
	// spent is the last period that had no slot for the record.
	spent atomic.Uint64
	// counted is the last period in which a replica took one of the record's claims, and waitsOut one in
	// which it then found no slot.
	counted, waitsOut uint64
	// progress is guarded by Publisher.mu.
	progress []*delivery
}

// await returns Saved, or the reason for a refusal. Failing either within the patience, it keeps the write and returns Pending.
func (j *job) await(ctx context.Context, patience time.Duration) (api.State, error) {
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-j.done:
		if j.saved {
			return api.Saved, nil
		}
		if err := j.unlessDropped(func() error { return nil }); err != nil {
			return "", err
		}
	case <-timer.C:
	case <-ctx.Done():
	}
	if j.overCount {
		j.refuse(j.overRate(wire.PeriodAt(time.UnixMicro(j.Accepted), j.Rules.Period)))
	}
	if err := j.keep(); err != nil {
		return "", err
	}
	return api.Pending, ctx.Err()
}

// longer returns the pause before the try after next.
func longer(pause time.Duration) time.Duration { return min(max(2*pause, firstPause), maxPause) }

func (j *job) run() {
	var unknownSince time.Time
	for pause := j.Pause; quorum.Sleep(j.ctx, pause); pause = longer(pause) {
		err := j.attempt()
		j.retrying = true
		unknown := errors.Is(err, errNoSuchPost)
		if unknown && unknownSince.IsZero() {
			unknownSince = time.Now()
		}
		if _, limited := errors.AsType[*api.RateLimitError](err); limited || unknown {
			j.refuse(err)
		}
		j.postUnknown = j.postUnknown || unknown
		if lapsed := unknown && j.Pause > 0 && time.Since(unknownSince) >= dutyLasts; err != nil && !lapsed {
			continue
		}
		if err = j.unlessDropped(j.finish); err == nil {
			j.saved = true
			j.excuseReplicas()
			return
		}
		if j.ctx.Err() == nil {
			j.Log.Warn("cannot record the end of a write", "error", err)
		}
	}
}

// attempt gets an admission if there is none, and writes to every shard that still lacks the record.
func (j *job) attempt() error {
	record, err := posting.Parse(j.Record)
	if err != nil {
		return err
	}
	if record.Kind == posting.Card {
		return j.deliverCard(record)
	}
	if j.relieved(record) {
		return nil
	}
	if record.Kind == posting.Post && !j.retrying && !j.inOutbox.Load() && j.Slot.Number != noSlot {
		return j.attemptAtOnce(record)
	}
	admission, err := j.admitInTurn(record)
	if admission == nil {
		return err
	}
	if record.Kind == posting.Profile && j.Pause == 0 {
		if _, err := j.See([]*posting.Record{record}); err != nil {
			return err
		}
	}
	t := newTicket().grant(admission.Pass(j.Verifier.Network, record))
	// The author's replicas come first: they see a delete through if this device does not, and they
	// are where two devices' updates of a profile meet, and a pending post and its delete.
	if deliveries := j.plan(record); j.Pause == 0 {
		if err := j.deliverAll(j.ctx, deliveries[:1], record, t); err != nil {
			return err
		}
		if err := j.meet(deliveries[0].met, record); err != nil {
			return err
		}
	}
	deliveries := j.plan(record)
	if err := j.deliverAll(j.ctx, deliveries, record, t); err != nil {
		return err
	}
	// A version from beyond a cut would still show under its name. So a profile can be found by now, but is not saved.
	if record.Kind == posting.Profile && j.Pause == 0 && !deliveries[0].metAll {
		deliveries[0].saved = false
		return errAgain
	}
	return nil
}

// attemptAtOnce looks up a new post's shards while it waits for its admission. Its terms are written
// only once its author's shard has it, since a delete from another device learns of them there.
func (j *job) attemptAtOnce(post *posting.Record) error {
	var writes sync.WaitGroup
	defer writes.Wait()
	ctx, cancel := context.WithCancel(j.ctx)
	defer cancel()
	deliveries, forAuthor, forTerms := j.plan(post), newTicket(), newTicket()
	atAuthor, atTerms := make(chan struct{}), make(chan error, 1)
	writes.Go(func() {
		defer close(atAuthor)
		// This takes no place in line, since the terms hold theirs while they wait for it.
		pay := func() bool { return j.Endpoint.AwaitPosting(ctx, writeCost(post, false)) }
		if quorum.Sleep(ctx, giveWay) && pay() { // everything waits for the admission, so its lookup goes first
			j.deliver(ctx, deliveries[0], post, forAuthor, pay)
		}
	})
	writes.Go(func() {
		quorum.Sleep(ctx, 2*giveWay)
		atTerms <- j.deliverAll(ctx, deliveries[1:], post, forTerms)
	})
	admission, err := j.admitOrMoveOn(post)
	if admission == nil {
		return err
	}
	pass := admission.Pass(j.Verifier.Network, post)
	forAuthor.grant(pass)
	if <-atAuthor; !deliveries[0].saved {
		return errAgain
	}
	if err := j.meet(deliveries[0].met, post); err != nil {
		return err
	}
	forTerms.grant(pass)
	return <-atTerms
}

// admitInTurn keeps a full outbox from flooding a network that is in trouble.
func (j *job) admitInTurn(record *posting.Record) (*wire.Admission, error) {
	if j.retrying {
		if !j.retries.enter(j.ctx, j.waitingSince()) {
			return nil, j.ctx.Err()
		}
		defer j.retries.leave()
	}
	admission, err := j.admitOrMoveOn(record)
	if admission == nil {
		for _, d := range j.progress {
			d.queued = time.Time{} // or an author whose replicas are away would keep the head of the line
		}
	}
	return admission, err
}

// waitingSince is the place in line of the try that needs the next admission, or the end of the line.
func (j *job) waitingSince() time.Time {
	since := time.Now()
	for _, d := range j.progress {
		if !d.queued.IsZero() && d.queued.Before(since) {
			since = d.queued
		}
	}
	return since
}

// meet takes in the other versions of a record. A later one takes over, and earlier ones must be displaced.
func (j *job) meet(others [][]byte, record *posting.Record) error {
	known := len(j.Former)
	for _, raw := range others {
		switch other, err := j.Verifier.Open(raw); {
		case err != nil || !rivals(record, other):
		case other.Supersedes(record):
			j.moveOn(other)
			return errAgain
		case other.Kind == posting.Post || !other.SameNames(record):
			j.addFormer(other)
		}
	}
	if len(j.Former) == known {
		return nil
	}
	return j.save()
}

// rivals reports whether two records are versions of one profile, or a post and its tombstone.
func rivals(a, b *posting.Record) bool {
	deletes := func(a, b *posting.Record) bool { return a.Kind == posting.Tombstone && b.Kind == posting.Post }
	return a.ID == b.ID && a.Author == b.Author && (a.Kind == posting.Profile && b.Kind == posting.Profile || deletes(a, b) || deletes(b, a))
}

// moveOn carries on with a later version, since what may have been written of ours must be displaced too.
func (j *job) moveOn(later *posting.Record) {
	j.Record, j.Former = later.Raw, append(j.Former, j.Record)
	j.Unfinished = j.Unfinished || j.record.Kind == posting.Post
	j.mu.Lock()
	defer j.mu.Unlock()
	j.progress = nil
}

func (j *job) addFormer(former *posting.Record) {
	if !slices.ContainsFunc(j.Former, func(raw []byte) bool { return posting.SumOf(raw) == former.Sum }) {
		j.Former = append(j.Former, former.Raw)
	}
}

func (j *job) current(pass *wire.Pass) bool {
	return j.Verifier.Now().Before(wire.PeriodEnd(pass.Slot.Period, j.Rules.Period).Add(wire.AdmissionGrace - quorum.RoundTime - posting.ClockSlack))
}

// plan returns the shards that the record must reach, the author's own first.
func (j *job) plan(record *posting.Record) []*delivery {
	var terms []shard.Term
	if record.Kind == posting.Tombstone {
		terms = []shard.Term{shard.From(record.Author, shard.Posts)}
	} else if j.Pause == 0 {
		terms = shard.TermsOf(record)
	}
	for _, raw := range j.Former {
		if former, err := posting.Parse(raw); err == nil {
			terms = append(terms, shard.TermsOf(former)...)
		}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, term := range terms {
		if !slices.ContainsFunc(j.progress, func(d *delivery) bool { return d.term.Shard == term.Shard }) {
			j.progress = append(j.progress, &delivery{term: term})
		}
	}
	return j.progress
}

// admitOrMoveOn returns an admission for the record. Without one, a nil error means that there is nothing to write.
func (j *job) admitOrMoveOn(record *posting.Record) (*wire.Admission, error) {
	ruled := j.admit(record)
	switch {
	case ruled.superseding != nil:
		j.moveOn(ruled.superseding)
		return nil, errAgain
	case errors.Is(ruled.err, errNoSuchPost) && len(j.Former) > 0 && j.Pause == 0:
		if j.Admitted {
			return nil, j.restorePost()
		}
		if record.Sum != j.record.Sum {
			return nil, nil // ours never left this device, and what superseded it is not ours to write
		}
		return nil, ruled.err
	case ruled.err != nil:
		return nil, ruled.err
	}
	known := len(j.Former)
	for _, former := range ruled.former {
		j.addFormer(former)
	}
	if record.Kind == posting.Post && len(ruled.admission.Signers) > 0 {
		j.Admission = ruled.admission
	}
	if len(j.Former) == known && (j.Sent || j.Pause > 0) {
		return ruled.admission, nil
	}
	admitted, sent := j.Admitted, j.Sent
	j.Admitted, j.Sent = admitted || record.Kind != posting.Tombstone, true
	if err := j.save(); err != nil {
		j.Admitted, j.Sent = admitted, sent
		return nil, err
	}
	return ruled.admission, nil
}

// restorePost puts a half-published post on its author's shard, where it earns its tombstone.
func (j *job) restorePost() error {
	post, err := posting.Parse(j.Former[0])
	if err != nil {
		return err
	}
	if ruled := j.admit(post); ruled.admission != nil {
		j.deliverInTurn(j.ctx, j.ctx, &delivery{term: shard.From(post.Author, shard.Posts)}, post, newTicket().grant(ruled.admission.Pass(j.Verifier.Network, post)))
	}
	return errAgain
}

// finish takes the task out of the outbox, and leaves a receipt if it concerns a post of this peer.
func (j *job) finish() error {
	id := j.record.ID
	j.mu.Lock()
	receipt := kept{State: api.Saved, Record: j.Record, Shards: keptShards(j.progress)}
	j.mu.Unlock()
	return j.update(func(w store.Writer) error {
		if err := w.Delete(store.Outbox, j.key); err != nil || j.record.Kind == posting.Profile || j.record.Kind == posting.Card {
			return err
		}
		before, madeHere := keptIn(w, id)
		switch {
		case j.record.Kind == posting.Tombstone && (j.Pause > 0 || !madeHere && !j.Unfinished), before.State == api.Deleted:
			return nil
		case posting.KindOf(j.Record) == posting.Tombstone:
			receipt = kept{State: api.Deleted}
		}
		return receipt.put(w, id)
	})
}
