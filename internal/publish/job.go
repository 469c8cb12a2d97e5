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
	// A delete that was called pending waits postAwaited for a post that the replicas lack. What held
	// it up may have held the post up too, on another device.
	postAwaited = time.Minute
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
	key []byte
	// record is the one that was submitted. task.Record moves on if that is superseded.
	record *posting.Record

	ctx  context.Context
	stop context.CancelFunc
	// lingering are the rounds that go on offering a saved record to the other replicas.
	lingering sync.WaitGroup

	// stored is closed once the task is on disk, or storeErr says why not.
	stored   chan struct{}
	storeErr error
	// done is closed when the job has ended, with state and err.
	done  chan struct{}
	state api.State
	err   error

	// retrying says that an attempt has failed, so that nothing is begun ahead of an admission.
	retrying bool
	// lacksFourth says that a round has ended with three signatures of the four that need no check. On a slow
	// link the next has no time to find that out again, so it asks for checked ones at once.
	lacksFourth bool
	// resumed says that the task was found on disk: a duty, or a write that a restart or a failed delete has stopped.
	resumed bool
	// promised says that a client has been told that the job goes on.
	promised atomic.Bool
	// counted is the last period in which a replica took one of the record's claims, and waitsOut one in
	// which it then found no slot.
	counted, waitsOut uint64
	// progress is guarded by Publisher.mu.
	progress []*delivery
}

// await returns how the job ended, or Pending if it has not within the patience.
func (j *job) await(ctx context.Context, patience time.Duration) (api.State, error) {
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-j.done:
		return j.state, j.err
	case <-timer.C:
		j.promised.Store(true)
		return api.Pending, nil
	case <-ctx.Done():
		return api.Pending, ctx.Err()
	}
}

// longer returns the pause before the try after next.
func longer(pause time.Duration) time.Duration { return min(max(2*pause, firstPause), maxPause) }

func (j *job) run() {
	j.state = api.Pending
	var unknownSince time.Time
	for pause := j.Pause; quorum.Sleep(j.ctx, pause); pause = longer(pause) {
		err := j.attempt()
		j.retrying = true
		if unknownSince.IsZero() && errors.Is(err, errNoSuchPost) {
			unknownSince = time.Now()
		}
		var limited *api.RateLimitError
		switch {
		case errors.Is(err, errNoSuchPost) && time.Since(unknownSince) < j.awaitsPost():
			continue
		case errors.As(err, &limited) && (j.Admitted || j.resumed):
			continue // it is on some shards, or may be in a backup, so it cannot be refused now; a later period has room
		case err != nil && !errors.Is(err, errNoSuchPost) && limited == nil:
			continue
		}
		if storeErr := j.finish(err); storeErr != nil {
			j.Log.Warn("cannot record the end of a write", "error", storeErr)
			continue
		}
		if j.err = err; err == nil {
			j.state = api.Saved
		}
		return
	}
}

// awaitsPost is how long the job goes on once the author's replicas have said that they lack its post.
func (j *job) awaitsPost() time.Duration {
	switch {
	case j.Pause > 0:
		return dutyLasts
	case j.promised.Load() || j.resumed:
		return postAwaited
	}
	return 0
}

// attempt gets an admission if there is none, and writes to every shard that still lacks the record.
func (j *job) attempt() error {
	record, err := posting.Parse(j.Record)
	if err != nil {
		return err
	}
	if record.Kind == posting.Post && !j.retrying && !j.Admitted && j.Slot.Number != noSlot {
		return j.attemptAtOnce(record)
	}
	t := newTicket()
	admission, err := j.admitInTurn(record, t)
	if admission == nil {
		return err
	}
	t.grant(admission)
	// The author's replicas come first: they see a delete through if this device does not, and they
	// are where updates of a profile from two devices meet.
	if deliveries := j.plan(record); record.Kind != posting.Post && j.Pause == 0 {
		if err := j.deliverAll(j.ctx, deliveries[:1], record, t); err != nil {
			return err
		}
		if err := j.meet(deliveries[0].met, record); err != nil {
			return err
		}
	}
	return j.deliverAll(j.ctx, j.plan(record), record, t)
}

// attemptAtOnce begins a new post's deliveries while it waits for its admission.
func (j *job) attemptAtOnce(post *posting.Record) error {
	ctx, cancel := context.WithCancel(j.ctx)
	defer cancel()
	t, deliveries, delivered := newTicket(), j.plan(post), make(chan error)
	go func() {
		quorum.Sleep(ctx, giveWay) // everything waits for the admission, so its lookup goes first
		delivered <- j.deliverAll(ctx, deliveries, post, t)
	}()
	admission, err := j.admitOrMoveOn(post, t)
	if admission == nil {
		cancel()
		<-delivered
		return err
	}
	t.grant(admission)
	return <-delivered
}

// admitInTurn keeps a full outbox from flooding a network that is in trouble.
func (j *job) admitInTurn(record *posting.Record, t *ticket) (*wire.Admission, error) {
	if j.retrying {
		if !j.retries.enter(j.ctx, j.waitingSince()) {
			return nil, j.ctx.Err()
		}
		defer j.retries.leave()
	}
	admission, err := j.admitOrMoveOn(record, t)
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

// meet takes in the other versions of a profile. A later one takes over, and earlier ones must be displaced.
func (j *job) meet(others [][]byte, profile *posting.Record) error {
	known := len(j.Former)
	for _, raw := range others {
		switch other, err := j.Verifier.Open(raw); {
		case err != nil || other.Kind != posting.Profile || other.ID != profile.ID:
		case other.Supersedes(profile):
			j.moveOn(other)
			return errAgain
		case !other.SameNames(profile):
			j.addFormer(other)
		}
	}
	if len(j.Former) == known {
		return nil
	}
	return j.save()
}

// moveOn carries on with a later version, since what may have been written of ours must be displaced too.
func (j *job) moveOn(later *posting.Record) {
	j.Record, j.Former = later.Raw, append(j.Former, j.Record)
	j.mu.Lock()
	defer j.mu.Unlock()
	j.progress = nil
}

func (j *job) addFormer(former *posting.Record) {
	if !slices.ContainsFunc(j.Former, func(raw []byte) bool { return posting.SumOf(raw) == former.Sum }) {
		j.Former = append(j.Former, former.Raw)
	}
}

func (j *job) current(a *wire.Admission) bool {
	return j.Verifier.Now().Before(wire.PeriodEnd(a.Slot.Period, j.Rules.Period).Add(wire.AdmissionGrace - quorum.RoundTime - posting.ClockSlack))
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
func (j *job) admitOrMoveOn(record *posting.Record, t *ticket) (*wire.Admission, error) {
	ruled := j.admit(record, t)
	switch {
	case ruled.superseding != nil:
		j.moveOn(ruled.superseding)
		return nil, errAgain
	case errors.Is(ruled.err, errNoSuchPost) && len(j.Former) > 0 && j.Pause == 0:
		if !j.Admitted {
			return nil, nil // the post never left this device
		}
		return nil, j.restorePost()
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
	if len(j.Former) == known && (j.Admitted || j.Pause > 0) {
		return ruled.admission, nil
	}
	if record.Kind == posting.Profile {
		if _, err := j.See([]*posting.Record{record}); err != nil {
			return nil, err
		}
	}
	j.Admitted = true
	if err := j.save(); err != nil {
		j.Admitted = false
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
	t := newTicket()
	if ruled := j.admit(post, t); ruled.admission != nil {
		j.deliverInTurn(j.ctx, j.ctx, &delivery{term: shard.From(post.Author, shard.Posts)}, post, t.grant(ruled.admission))
	}
	return errAgain
}

func (j *job) save() error {
	return j.Store.Update(func(w store.Writer) error { return j.put(w, j.key) })
}

// finish takes the task out of the outbox, and leaves a receipt if it concerns a post of this peer.
func (j *job) finish(outcome error) error {
	id := j.record.ID
	j.mu.Lock()
	receipt := kept{State: api.Saved, Record: j.Record, Shards: keptShards(j.progress)}
	j.mu.Unlock()
	return j.Store.Update(func(w store.Writer) error {
		if err := w.Delete(store.Outbox, j.key); err != nil || j.record.Kind == posting.Profile {
			return err
		}
		before, madeHere := keptIn(w, id)
		switch {
		case j.record.Kind == posting.Tombstone && (outcome != nil || j.Pause > 0 || !madeHere && !j.Unfinished), before.State == api.Deleted:
			return nil
		case posting.KindOf(j.Record) == posting.Tombstone:
			receipt = kept{State: api.Deleted}
		case outcome != nil:
			receipt = kept{State: api.Refused}
		}
		return receipt.put(w, id)
	})
}
