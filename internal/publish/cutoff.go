package publish

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

// A purge cannot list the posts that are pending on other devices, so it leaves a cutoff among the author's recalls,
// and lists the author's shard once more when the cutoff has settled. A post of a shared identity goes to that shard only
// just after it has heard of no cutoff there, and to its terms only once it is saved there. So it is stopped, or it is listed.

// rulingLasts is how long after it began to ask such a post may still leave for its author's shard.
// With a round's time, it is well within api.PurgeSettles.
const rulingLasts = 5 * time.Second

// SaveCutoff returns once a cutoff is saved, or ctx ends. It keeps nothing in the outbox.
func (p *Publisher) SaveCutoff(ctx context.Context, cutoff *posting.Record) error {
	j := p.newJob(nil, task{Record: cutoff.Raw}, cutoff)
	defer j.lingering.Wait()
	defer j.stop()
	defer context.AfterFunc(ctx, j.stop)()
	recalls := []*delivery{{term: shard.From(cutoff.Author, shard.Recalls)}}
	for pause := time.Duration(0); quorum.Sleep(j.ctx, pause); pause = longer(pause) {
		r := j.admit(cutoff)
		if r.admission != nil && j.deliverAll(recalls, cutoff, newTicket(r.admission.Pass())) == nil {
			return j.keepCheck()
		}
		j.retrying, j.postUnknown = true, j.postUnknown || lacked(r.err) // replicas that know no cutoffs ask for a slot
	}
	return j.ctx.Err()
}

// needsSlotAtSome reports whether a quorum has answered for a cutoff, but only with replicas that know none.
func needsSlotAtSome(answers []ruling) bool {
	unaware := quorum.Count(answers, says(wire.Unknown, wire.Doubtful))
	return unaware > 0 && unaware+quorum.Count(answers, says(wire.Recalled)) >= ring.Quorum
}

// acceptedFor returns what lets the author's replicas hold the job's own post against their cutoffs, or 0.
func (j *job) acceptedFor(record *posting.Record) int64 {
	if record.Kind != posting.Post || posting.KindOf(j.Record) != posting.Post {
		return 0
	}
	_, latest := j.acceptedAt(&j.task) // a post that may be later than a purge is kept
	if j.isFresh() {
		// A virtual machine that has just resumed is sure of a time that lags, and learns better only from its next calls.
		// A post that has waited longer may as well be from before the stop.
		latest = max(latest, j.Verifier.Now().Add(j.submitted-j.Clock.Elapsed()-posting.ClockSlack).UnixMicro())
	}
	return max(latest, 1) // the first release did not note it
}

// needsSureRuling reports whether a post must wait while its author's shard is in doubt, since this peer could not
// delete it if it had missed a cutoff. One that has only just been accepted is older than no saved purge.
func (j *job) needsSureRuling() bool {
	_, signs := j.secretOf(j.record.Author)
	return !signs && !j.anchored && !j.isFresh()
}

func (j *job) isFresh() bool { return j.Clock.Elapsed()-j.submitted <= rulingLasts }

// obeyCutoff ends the job of a post. What may have gone out is deleted, here or else by its app.
func (j *job) obeyCutoff(post *posting.Record) ruled {
	signer, ok := j.secretOf(post.Author)
	if j.Sent && !ok {
		if found, sure := j.FindPost(j.ctx, post.Author, post.ID); found != nil || !sure {
			return ruled{err: errAgain} // until it meets its tombstone
		}
	}
	if !j.Sent || !ok {
		j.cutOff = true
		return ruled{}
	}
	tombstone, err := signer.Tombstone(post.ID)
	if err != nil {
		return ruled{err: err}
	}
	j.moveOn(tombstone)
	j.Admitted = false // or the post would be put on its author's shard, to earn the tombstone a free admission
	return ruled{err: errAgain}
}

// mayMissCutoff reports whether a post must ask its author's shard again before a delivery.
func (j *job) mayMissCutoff(d *delivery, post *posting.Record, t *ticket) bool {
	return t.anchor.firm && d.term.Shard == shard.Author(post.Author, shard.Posts) && j.Clock.Elapsed()-t.asked > rulingLasts
}

// clearOfCutoffs asks again if need be. That takes no slot, and the delivery keeps the upload that it has waited for.
func (j *job) clearOfCutoffs(d *delivery, post *posting.Record, t *ticket) bool {
	if !j.mayMissCutoff(d, post, t) {
		return true
	}
	asked := j.Clock.Elapsed()
	if r := j.ask(post, wire.PeriodAt(j.Verifier.Now(), j.Rules.Period), nil); r.admission != nil || lacked(r.err) {
		t.asked = asked
	}
	return !j.mayMissCutoff(d, post, t)
}
