package replica

import (
	"bytes"
	"context"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
	"github.com/murmur-search/murmur/internal/server/summons"
)

// cutoffFor returns the last of the author's cutoffs that hold a post back, or nil.
func (g *gate) cutoffFor(post *posting.Record, admit *wire.Admit) (cutoff []byte) {
	if post.Kind != posting.Post || admit.Unheard == 0 {
		return nil
	}
	var number uint64
	consider := func(id posting.ID, v shard.Value) bool {
		if admit.Heeds(id, post.ID) && id.Number() >= number {
			cutoff, number = bytes.Clone(v.Record()), id.Number()
		}
		return true
	}
	recalls := shard.Author(post.Author, shard.Recalls).Home
	// The writer could not verify one that is dated ahead.
	present := posting.LastAt(posting.OrderAt(g.r.Clock.Now().Add(posting.ClockSlack)))
	_ = g.r.Store.View(func(tx store.Reader) error { // a failed store has already cost the replica its lease
		ascend(tx, recalls, posting.ID{}, post.ID.Redated(), consider)
		ascend(tx, recalls, post.ID, present, consider)
		return nil
	})
	return cutoff
}

// holdBack refuses a post that comes to its author's shard after a cutoff, however long ago its device has asked.
// A replica that two fellows compel may refuse only with the cutoff in hand.
func (g *gate) holdBack(ctx context.Context, e *shard.Entry, w *wire.Write) (refusal wire.Written, refused bool) {
	if w.Unheard == 0 || !e.IsAtAuthor() {
		return refusal, false
	}
	post, asked, role := e.Record, &wire.Admit{Unheard: w.Unheard, Lifted: w.Lifted}, g.r.RoleAt(e.Shard.Position())
	compelled := summons.Compelled(ctx) != nil
	cutoff, whole := g.cutoffFor(post, asked), !role.Partial || compelled
	// A purge waits long enough to list a recent post. For an older one, recalls that may be lacking are read.
	if cutoff == nil && !compelled && !g.r.recent(post.ID) && (!e.Shard.IsHome() || !role.Reads) {
		if g.checkAdmission(ctx, *e, &w.Pass) != nil { // or anyone could set it reading
			return refusal, false
		}
		var recalls []*posting.Record
		recalls, whole = g.r.Recalls(ctx, post.Author)
		for _, recall := range recalls {
			if asked.Heeds(recall.ID, post.ID) {
				cutoff = recall.Raw
			}
		}
	}
	if cutoff != nil {
		refusal.Others = [][]byte{cutoff}
	}
	if refused = cutoff != nil || w.Wary && !whole; refused {
		g.admitted.Remove(wire.RefOf(post.ID, post.Sum)) // or an offer would get it in
	}
	return refusal, refused
}
