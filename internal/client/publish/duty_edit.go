package publish

import (
	"github.com/murmur-search/murmur/internal/data/shard"
)

// completeEdit finishes an edit whose device may be lost, on a slot that the gate lends.
func (j *job) completeEdit() error {
	ctx := j.needed()
	edit, sure := j.Find(ctx, shard.Author(j.record.Author, shard.Posts), j.record.ID)
	if !sure {
		return errAgain
	}
	if edit == nil || !edit.IsEdit() || j.completeVersion(ctx, holding{}, edit, shard.TermsOf) {
		return nil
	}
	j.awaitNextPeriod(ctx)
	return errAgain
}
