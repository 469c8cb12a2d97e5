package publish

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// maxJobs bounds the writes in progress. Of those, at most half are on others' behalf.
const maxJobs = 1024

var errClosed = api.Errorf(api.ErrUnavailable, "the peer is stopping")

// ErrOutboxFull refuses a new write.
var ErrOutboxFull = api.Errorf(api.ErrUnavailable,
	"%d writes are waiting for the network; try again later, or cancel some", maxJobs)

// AuthorsUnderWay returns those of the writes in progress.
func (p *Publisher) AuthorsUnderWay() map[posting.Key]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	authors := map[posting.Key]bool{}
	for _, j := range p.jobs {
		authors[j.record.Author] = true
	}
	return authors
}

// submit starts a write, or returns the job that is already at it. alongside is written with it, if it is kept.
func (p *Publisher) submit(t task, record *posting.Record, origin Origin, alongside func(store.Writer) error) (*job, error) {
	key, now := taskKey(record.ID, record.Sum), p.Verifier.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if j := p.jobAt(key); j != nil {
		return j, nil
	}
	if record.Kind == posting.Post {
		if err := p.Barred(record); err != nil {
			return nil, err
		}
		t.Caution.Heard = p.heard(record.Author)
	}
	switch {
	case record.Kind == posting.Post && p.halted[record.ID] > 0:
		return nil, api.Errorf(api.ErrUnavailable, "the post is being deleted")
	case p.closed:
		return nil, errClosed
	case len(p.jobs) >= maxJobs && !origin.unbounded:
		return nil, ErrOutboxFull
	}
	period, overCount := wire.PeriodAt(now, p.Rules.Period), false
	switch t.Accepted, t.Offline = now.UnixMicro(), !p.Clock.Confirmed(); {
	case record.Kind == posting.Tombstone:
	case (!origin.Imported || p.slots.mayImport(record.Author, period)) && p.slots.count(record, period):
		t.Slot = p.slots.pick(record.Author, period)
	case origin.New:
		return nil, p.overRate(period)
	default:
		t.Slot, overCount = posting.Slot{Period: period, Number: noSlot}, true
	}
	j := p.newJob(key, t, record)
	j.overCount, j.alongside, j.unheardOf = overCount, alongside, origin.New && record.Kind == posting.Post
	j.justRead, j.submitted, j.imported = origin.current, p.Clock.Elapsed(), origin.Imported
	// A purge of any age deletes a post that is dated before it.
	isBackdated := now.Sub(record.ID.Time()) > api.PurgeSettles
	j.vigil, j.inTouch = vigil{last: j.submitted, broken: isBackdated}, vigil{last: j.submitted}
	j.untold = true
	p.start(j)
	return j, nil
}

func (p *Publisher) overRate(period uint64) error {
	return &api.RateLimitError{RetryAfter: max(wire.PeriodEnd(period, p.Rules.Period).Sub(p.Verifier.Now()), time.Millisecond)}
}

func (p *Publisher) newJob(key []byte, t task, record *posting.Record) *job {
	j := &job{Publisher: p, course: newCourse(t, record), first: t, key: key, record: record}
	j.done, j.repeated = make(chan struct{}), make(chan struct{})
	j.caution.Store(&t.Caution)
	j.cautionChanged = async.NewSignal()
	j.deciding, j.latest = make(chan struct{}, 1), j.task
	j.ctx, j.stop = context.WithCancel(p.ctx)
	j.unexcused, j.excuse = context.WithCancelCause(j.ctx)
	j.ticket = newTicket(j.ctx)
	return j
}

// errand returns a job that has no task in the outbox. It lasts until ctx ends, or end has waited for its rounds.
func (p *Publisher) errand(ctx context.Context, t task, record *posting.Record) (j *job, end func()) {
	j = p.newJob(nil, t, record)
	release := context.AfterFunc(ctx, j.stop)
	return j, func() {
		j.lingering.Wait()
		release()
		j.stop()
	}
}

// start needs p.mu.
func (p *Publisher) start(j *job) {
	p.jobs[string(j.key)] = j
	p.begun++
	j.turn = p.begun
	p.workers.Go(func() {
		j.known = p.knownOf(j.record.Author)
		j.saved = j.runUntil(ended)
		if j.ticket.lapse(); j.saved {
			j.lingering.Go(j.excuseReplicas)
		} else if j.interrupted.Load() {
			_ = j.keep() // or it is dropped, and there is nothing to delete
		}
		j.freeSlot()
		p.mu.Lock()
		if delete(p.jobs, string(j.key)); j.isDuty() && !j.saved {
			p.turnsOnDisk[string(j.key)] = j.turn
		}
		for _, c := range j.completions {
			p.turns.Delete(c)
		}
		backlog := p.hasBacklog()
		p.mu.Unlock()
		close(j.done)
		if backlog {
			p.wake(!j.isDuty())
		}
		j.lingering.Wait()
		j.stop()
	})
}

// hasBacklog reports whether the outbox has tasks that are not running. It needs p.mu.
func (p *Publisher) hasBacklog() bool {
	idle := p.Store.Count(store.Outbox)
	for _, j := range p.jobs {
		if j.inOutbox.Load() {
			idle--
		}
	}
	return idle > 0
}

// resumeTask starts a task that is on disk, unless it is a post that is being deleted. It needs p.mu.
func (p *Publisher) resumeTask(key []byte, t task, record *posting.Record) {
	if p.closed || record.Kind == posting.Post && p.halted[record.ID] > 0 {
		return
	}
	p.slots.hold(record.Author, t.Slot)
	period := wire.PeriodAt(time.UnixMicro(t.Accepted), p.Rules.Period)
	if record.Kind != posting.Tombstone && period == p.period() {
		p.slots.count(record, period)
	}
	j := p.newJob(key, t, record)
	j.inOutbox.Store(true)
	j.vigil.broken = true
	j.counted = t.Slot.Period // replicas may hold its claim from before a restart
	p.start(j)
}

// jobAt returns the job of a task, or nil. It starts one that was waiting on disk for its turn. It needs p.mu.
func (p *Publisher) jobAt(key []byte) *job {
	if p.jobs[string(key)] == nil && len(key) > 0 {
		_ = p.Store.View(func(tx store.Reader) error { // with a failed store there is nothing to start
			if t, record, err := decodeTask(tx.Get(store.Outbox, key)); err == nil {
				p.resumeTask(key, t, record)
			}
			return nil
		})
	}
	return p.jobs[string(key)]
}

// Wake starts the duties on disk that are not running, as far as they get places.
func (p *Publisher) Wake() { p.wake(false) }

// wake starts this peer's own tasks too, if own is set.
func (p *Publisher) wake(own bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return
	}
	isIdleOwn := func(key []byte) bool { return !isDuty(key) && p.jobs[string(key)] == nil }
	_ = p.Store.View(func(tx store.Reader) error { // with a failed store there is nothing to start
		if own && len(p.jobs) < maxJobs {
			someTasksOf(tx, nil, isIdleOwn, func(key []byte, t task, record *posting.Record) bool {
				p.resumeTask(key, t, record)
				return len(p.jobs) < maxJobs
			})
		}
		p.placeDuties(tx)
		return nil
	})
}

// halt stops the publishing of a post until resume, and leaves its tasks in the outbox.
func (p *Publisher) halt(id posting.ID) {
	var stopping []*job
	p.mu.Lock()
	p.halted[id]++
	for key, j := range p.jobs {
		if key[:len(id)] == string(id[:]) && j.record.Kind == posting.Post {
			stopping = append(stopping, j)
		}
	}
	p.mu.Unlock()
	stopAll(stopping)
}

// stopAll ends jobs, and leaves their tasks in the outbox.
func stopAll(jobs []*job) {
	for _, j := range jobs {
		j.interrupted.Store(true)
		j.stop()
	}
	for _, j := range jobs {
		<-j.done
	}
}

// resume undoes halt. The post goes on if no tombstone has taken its place.
func (p *Publisher) resume(id posting.ID) {
	p.mu.Lock()
	if p.halted[id]--; p.halted[id] == 0 {
		delete(p.halted, id)
	}
	backlog := p.hasBacklog()
	p.mu.Unlock()
	if backlog {
		p.wake(true)
	}
}

// Undelivered returns the post of a tombstone that is still in the outbox, or nil.
func (p *Publisher) Undelivered(id posting.ID) (post []byte) {
	_ = p.tasks(id, func(t task, record *posting.Record) bool { // a failed store holds no lease
		if record.IsDelete() && len(t.Former) > 0 {
			post = t.Former[0]
		}
		return post == nil
	})
	return post
}

// Uncleared returns the versions of a record that duties in the outbox have yet to displace.
func (p *Publisher) Uncleared(id posting.ID) (versions [][]byte) {
	_ = p.tasks(id, func(t task, _ *posting.Record) bool { // a failed store holds no lease
		if t.isDuty() && len(t.Former) > 0 {
			versions = append(versions, t.Former[0])
		}
		return len(versions) < wire.MaxOthers
	})
	return versions
}
