package publish

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A purge cannot list the posts that are pending on other devices, so it leaves a cutoff among the author's recalls.
// The author's shard then takes no post that the purge deletes, nor a pending one that may be older than the purge
// whatever its date says. Its device holds such a post, since only the member can tell whether it is still wanted.

// SaveCutoff returns once a cutoff is saved, or ctx ends. It keeps nothing in the outbox.
func (p *Publisher) SaveCutoff(ctx context.Context, cutoff *posting.Record) error {
	j, end := p.errand(ctx, task{Record: cutoff.Raw}, cutoff)
	defer end()
	defer j.stop() // so that no silent replica is waited for
	if !j.runUntil(finishing) {
		return j.ctx.Err()
	}
	p.Hear(cutoff)
	j.keepCheck()
	return nil
}

// unheard returns the lowest number of a cutoff that holds a record back, or 0 unless that is a pending post.
func (j *job) unheard(record *posting.Record) uint64 {
	if !record.IsOriginal() || !j.subject.IsOriginal() || j.key == nil {
		return 0
	}
	return j.caution.Load().Heard + 1
}

// purgeIn returns the purge by which a holder has deleted the job's pending post, if a record is such a tombstone.
// The member has not deleted that very post, and it may be the later of the two, so it is held and not dropped.
func (j *job) purgeIn(met *posting.Record) *posting.Record {
	if met == nil || !j.subject.IsOriginal() || !j.Sent || met.ID != j.subject.ID {
		return nil
	}
	return met.Purge()
}

// withPurge returns a report in which such a tombstone stands as its purge.
func (j *job) withPurge(r report) report {
	for _, met := range r.met {
		if purge := j.purgeIn(met); purge != nil {
			return report{err: errAgain, cutoff: purge}
		}
	}
	return r
}

// cutoffAmong returns the one of the records that the author's replicas have shown that holds a post back, or nil.
func (j *job) cutoffAmong(shown [][]byte, record *posting.Record) *posting.Record {
	write := wire.Write{Unheard: j.unheard(record)}
	return write.CutoffAmong(shown, record, j.Verifier)
}

// age is the time since the write was taken, by the lease clock. It is great after a restart.
func (j *job) age() time.Duration { return j.Clock.Elapsed() - j.submitted }

// isWary reports whether a post must wait while its author's shard may lack another device's cutoff.
func (j *job) isWary() bool {
	missed := j.vigilNow().brokenAt(j.Clock.Elapsed())
	return missed && !j.anchored && !j.caution.Load().Insists
}

// vigilNow leaves out the post's waits for its turn, unless the device has heard of a purge during those.
func (j *job) vigilNow() vigil {
	now, post := j.Clock.Elapsed(), j.record
	if !j.vigil.brokenAt(now) || j.heard(post.Author) > j.caution.Load().Heard || j.IsPurged(post.Author, post.ID) {
		return j.vigil
	}
	return j.vigil.through(j.queue.spell(), now)
}

func (j *job) inTouchNow() vigil { return j.inTouch.through(j.queue.spell(), j.Clock.Elapsed()) }

// noteRest is told of the beginning and the end of a pause between two attempts.
func (j *job) noteRest() {
	if j.subject.IsOriginal() && j.retrying {
		now, idle := j.Clock.Elapsed(), j.waitsFor() != api.ForNetwork || j.mustWait(j.subject)
		j.vigil, j.inTouch = j.vigilNow().resting(now, idle), j.inTouchNow().resting(now, idle)
	}
}

// heedsBegunPurges is true for a backdated post that has never left. A set's record goes with its pack.
func (j *job) heedsBegunPurges() bool {
	isBackdated := time.UnixMicro(j.Accepted).Sub(j.record.ID.Time()) > FutureSlack
	return isBackdated && !j.Sent && !j.hasNoTwin && !j.record.IsSetRecord()
}

// meetCutoff takes in one that stands against the job's post. The next attempt passes it, or waits for the member.
func (j *job) meetCutoff(cutoff *posting.Record) {
	j.Hear(cutoff)
	if j.subject.IsEdit() {
		j.dropEdit()
		return
	}
	if j.metLeap = j.metLeap || cutoff.ID.IsLeap(); cutoff.ID.IsBegun() {
		passes, err := j.passesAnnouncement(cutoff.ID)
		if j.hasNoTwin = passes; passes || err != nil {
			return
		}
	}
	if cutoff.ID.IsBegun() && !cutoff.ID.IsLeap() && uint64(j.Accepted) < cutoff.ID.Until() {
		j.yieldToTwin(cutoff.ID)
		return
	}
	// A cutoff that is there before the post's request has been answered comes before the post.
	inRequest, purges := j.age() < patience, cutoff.ID.Covers(j.record.ID)
	if purges && j.record.IsSetRecord() { // a purge withdraws the sets too
		j.dropWithdrawn(ErrSetPurged)
		return
	}
	if inRequest && purges && j.unlessDropped(func() error { return j.endIfUntold(cutoff.ID) }) != nil {
		return
	}
	if _, signs := j.secretOf(j.record.Author); signs && cutoff.ID.IsLeap() && j.followsLeap(cutoff.ID) {
		j.yieldToTwin(cutoff.ID) // since its ID has been given out
		return
	}
	// An adopted post is public already, and a removal publishes nothing.
	isHarmless := j.Adopted || posting.RemovesFrom(j.record.Text, j.record.Labels) != ""
	cameFirst := !purges && (inRequest || isHarmless || j.wasOnlineAfter(cutoff.ID))
	// If the disk fails, the next attempt meets it again.
	_ = j.changeCaution(func(c caution) caution { return c.met(cutoff.ID, cameFirst) })
}

// endIfUntold ends the job of a purged post whose ID nobody knows, and returns why. It needs the lock of fate.
func (j *job) endIfUntold(met posting.ID) error {
	switch _, signs := j.secretOf(j.record.Author); {
	case !j.untold || !signs:
	case !j.inOutbox.Load():
		j.drop(ErrPurged)
	case j.unheardOf || met.IsLeap(): // any other may be one that has been deleted, which only its request can look into
		_ = j.repost() // or else it is held
	}
	return j.dropped
}

// wasOnlineAfter reports whether the job's post was taken after a purge began, and has been in touch ever since.
// Only then may a number be read as a time. It is at least that of the purge's survey, which replicas refuse to a peer
// that lags, and this peer has seen any step that the network's time has made.
func (j *job) wasOnlineAfter(cutoff posting.ID) bool {
	taken := min(j.Accepted, j.Verifier.Now().Add(-j.age()).UnixMicro())
	return j.hasBeenOnline() && int64(cutoff.Number()) < taken-(wire.MaxLag+posting.ClockSlack).Microseconds()
}

func (j *job) hasBeenOnline() bool { return !j.Offline && !j.inTouchNow().brokenAt(j.Clock.Elapsed()) }

// reachedNetwork reports whether any other peer has answered in a round or its lookup.
func reachedNetwork[T any](round *quorum.Round[T]) bool {
	isNew := func(r overlay.Route) bool { return !r.Wall.IsZero() }
	return slices.ContainsFunc(round.Routes(), isNew) || round.HeardOthers()
}
