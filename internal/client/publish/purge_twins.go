package publish

import (
	"errors"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// A draft that is pending on one device has left no trace. So after a leap, or a purge that was cancelled, another
// device signs it in that epoch. The two are twins: one post to their author, under two IDs.

// yieldToTwin is for a post that may go out as it is, in spite of an announcement.
func (j *job) yieldToTwin(begun posting.ID) {
	post := j.record
	found, sure := j.Find(j.ctx, shard.Author(post.Author, shard.Posts), post.IDInEpoch(begun.PurgeEpoch()))
	if j.hasNoTwin = found == nil && sure; found == nil {
		return
	}
	// If the disk fails, the next attempt comes here again.
	if errors.Is(j.unlessDropped(j.repost), errNeedsKey) {
		_ = j.changeCaution(func(c caution) caution { return c.met(begun, false) })
	}
}

// deleteTwins follows the member's delete of a post that this device had not saved.
func (j *job) deleteTwins() error {
	signer, signs := j.secretOf(j.record.Author)
	receipt, _ := j.kept(j.record.ID)
	wasPending, isAsked := j.Unfinished || receipt.State == api.Cancelled, j.Asked || j.record.IsOriginal()
	posts := postsIn(j.Former)
	i := slices.IndexFunc(posts, (*posting.Record).IsOriginal)
	if !signs || !wasPending || !isAsked || i < 0 {
		return nil
	}
	recalls, whole := j.Recalls(j.ctx, j.record.Author)
	if !whole && j.heardOfLoss { // a flag alone holds up no delete
		return errAgain
	}
	if slices.ContainsFunc(recalls, func(r *posting.Record) bool { return r.ID.Purges(j.record.ID) }) {
		return nil // what has been published after a purge is another post
	}
	for _, recall := range recalls {
		if !recall.ID.Covers(j.record.ID) {
			continue
		}
		id := posts[i].IDInEpoch(recall.ID.PurgeEpoch())
		twin, sure := j.Find(j.ctx, shard.Author(j.record.Author, shard.Posts), id)
		if twin == nil && !sure {
			return errAgain
		} else if twin == nil || twin.Kind != posting.Post {
			continue
		}
		j.Found(twin)
		tombstone, _ := signer.Tombstone(twin.ID) // which is the author's
		if state, err := j.DeleteInBulk(j.ctx, tombstone, nil); state != api.Saved {
			return errors.Join(err, errAgain)
		}
	}
	return nil
}
