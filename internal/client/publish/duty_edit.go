package publish

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// completion is in Publisher.turns while a duty sees to the edit with that sum.
type completion posting.Sum

// completeEdit finishes an edit whose device may be lost, on a slot that the gate lends.
// Each displaced version makes a duty, and all but one of those end here.
func (j *job) completeEdit() error {
	ctx := j.needed()
	edit, sure := j.Find(ctx, shard.Author(j.record.Author, shard.Posts), j.record.ID)
	if !sure {
		return errAgain
	}
	if edit == nil || !edit.IsEdit() || !j.takeOn(completion(edit.Sum)) ||
		j.completeVersion(ctx, holding{}, edit, shard.TermsOf) || j.waitsInVain(edit) {
		return nil
	}
	j.stuck.Store(true)
	j.awaitNextPeriod(ctx)
	return errAgain
}

// takeOn reports whether the job has a completion to itself, which it then keeps until it stops.
func (j *job) takeOn(c completion) bool {
	holder, taken := j.turns.LoadOrStore(c, j)
	if !taken {
		j.completions = append(j.completions, c)
	}
	return holder == j
}

// waitsInVain reports whether an edit has long lacked nothing but a loan. Its author then uses every slot, and so
// has a device that can finish it.
func (j *job) waitsInVain(edit *posting.Record) bool {
	isAway := func(term shard.Term) bool {
		_, sure := j.IsSaved(j.ctx, term.Shard, edit)
		return !sure
	}
	switch now := j.Verifier.Now(); {
	case j.Accepted != 0 && now.Sub(time.UnixMicro(j.Accepted)) < dutyLasts:
		return false
	case j.Accepted != 0 && !slices.ContainsFunc(shard.TermsOf(edit), isAway):
		return true
	default:
		j.Accepted = now.UnixMicro()
		_ = j.save() // or else the wait begins anew with the next job
		return false
	}
}
