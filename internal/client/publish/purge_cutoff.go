package publish

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A purge cannot list the posts that are pending on other devices, so it leaves a cutoff among the author's recalls,
// and lists the author's shard once more when the cutoff has settled. That shard takes no post which may be older than
// a cutoff, and a post goes to its terms only once it is saved there. So it is held, or it is listed.

// SaveCutoff returns once a cutoff is saved, or ctx ends. It keeps nothing in the outbox.
func (p *Publisher) SaveCutoff(ctx context.Context, cutoff *posting.Record) error {
	j, end := p.errand(ctx, task{Record: cutoff.Raw}, cutoff)
	defer end()
	defer j.stop() // so that no silent replica is waited for
	if !j.runUntil(finishing) {
		return j.ctx.Err()
	}
	p.hear(cutoff)
	j.keepCheck()
	return nil
}

// heeded returns what lets the author's replicas hold a record against their cutoffs, if it is a post.
func (j *job) heeded(record *posting.Record) (unheard uint64, lifted []posting.ID) {
	if record.Kind != posting.Post || j.subject.Kind != posting.Post {
		return 0, nil
	}
	c := j.caution.Load()
	if unheard = c.Heard + 1; c.Overruled.CutsOff(record.ID, unheard) {
		lifted = []posting.ID{c.Overruled}
	}
	return unheard, slices.Concat(lifted, j.cancelledPurges, j.liftedFor(record.Author, record.ID, unheard))
}

// cutoffAmong returns the one of the records that the author's replicas have shown that holds a post back, or nil.
func (j *job) cutoffAmong(shown [][]byte, record *posting.Record) *posting.Record {
	var write wire.Write
	write.Unheard, write.Lifted = j.heeded(record)
	return write.CutoffAmong(shown, record, j.Verifier)
}

// age is the time since the write was taken, by the lease clock. It is great after a restart.
func (j *job) age() time.Duration { return j.Clock.Elapsed() - j.submitted }

// isWary reports whether a post must wait while its author's shard may lack another device's cutoff.
func (j *job) isWary() bool {
	missed := j.vigil.brokenAt(j.Clock.Elapsed())
	return missed && !j.anchored && !j.caution.Load().Insists && j.Shared(j.record.Author)
}

// meetCutoff takes in one that stands against the job's post. The next attempt passes it, or waits for the member.
func (j *job) meetCutoff(cutoff *posting.Record) {
	// A cutoff that is there before the post's request has been answered comes before the post.
	cameFirst := j.age() < patience || j.wasOnlineAfter(cutoff.ID)
	// If the disk fails, the next attempt meets it again.
	_ = j.changeCaution(func(c caution) caution { return c.met(cutoff.ID, cameFirst) })
	j.hear(cutoff)
}

// wasOnlineAfter reports whether the job's post was taken after a purge began, and has been in touch ever since.
// Only then may a number be read as a time. It is at least that of the purge's survey, which replicas refuse to a peer
// that lags, and this peer has seen any step that the network's time has made.
func (j *job) wasOnlineAfter(cutoff posting.ID) bool {
	taken := min(j.Accepted, j.Verifier.Now().Add(-j.age()).UnixMicro())
	online := j.Doubt == nil && !j.inTouch.brokenAt(j.Clock.Elapsed())
	return online && int64(cutoff.Number()) < taken-(wire.MaxLag+posting.ClockSlack).Microseconds()
}

// reachedNetwork reports whether any other peer has answered in a round or its lookup.
func reachedNetwork[T any](round *quorum.Round[T]) bool {
	return slices.ContainsFunc(round.Routes(), func(r overlay.Route) bool { return !r.Local }) || round.HeardOthers()
}
