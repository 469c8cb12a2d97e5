package replica

import (
	"bytes"
	"context"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/summons"
	"github.com/murmur-search/murmur/internal/wire"
)

// cutoffFor returns one among the author's recalls that stops a post, or nil.
func (g *gate) cutoffFor(post *posting.Record, admit *wire.Admit) (cutoff []byte) {
	if post.Kind != posting.Post || admit.Accepted == 0 {
		return nil
	}
	// One from the future was made before the clocks went back, and so before the posts that are accepted now.
	present := posting.LastAt(posting.OrderAt(g.r.Clock.Now().Add(posting.ClockSlack)))
	_ = g.r.Store.View(func(tx store.Reader) error { // a failed store has already cost the replica its lease
		descend(tx, shard.Author(post.Author, shard.Recalls).Home, post.ID, present, func(id posting.ID, v shard.Value) bool {
			if admit.Heeds(id, post.ID) {
				cutoff = bytes.Clone(v.Record())
			}
			return cutoff == nil
		})
		return nil
	})
	return cutoff
}

// isCutOff reports whether a post comes to its author's shard after a cutoff, as when its device has slept since it asked.
// Under a summons a refusal would count against this replica.
func (g *gate) isCutOff(ctx context.Context, e *shard.Entry, w *wire.Write) bool {
	return e.IsAtAuthor() && !summons.Summoned(ctx) && g.cutoffFor(e.Record, &wire.Admit{Accepted: w.Accepted, Lifted: w.Lifted}) != nil
}
