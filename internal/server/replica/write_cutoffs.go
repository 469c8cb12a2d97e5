package replica

import (
	"context"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
	"github.com/murmur-search/murmur/internal/server/summons"
)

// storedCutoffs returns those of this store that may concern a record, if it is a post.
func (g *gate) storedCutoffs(post *posting.Record) []*posting.Record {
	if post.Kind != posting.Post {
		return nil
	}
	// The writer could not verify one that is dated ahead.
	present := posting.LastAt(posting.OrderAt(g.r.Clock.Now().Add(posting.ClockSlack)))
	return store.Peek(g.r.Store, func(tx store.Reader) []*posting.Record { // a failed store holds no lease
		return append(purgesIn(tx, post.Author), cutoffsIn(tx, post.Author, post.ID, present)...)
	})
}

// purgesIn returns an author's purges, among the other cutoffs of the lowest orders.
func purgesIn(tx store.Reader, author posting.Key) []*posting.Record {
	return cutoffsIn(tx, author, posting.ID{}, posting.LastAt(posting.MaxEpoch))
}

func cutoffsIn(tx store.Reader, author posting.Key, low, high posting.ID) (cutoffs []*posting.Record) {
	ascend(tx, shard.Author(author, shard.Recalls).Home, low, high, func(id posting.ID, v shard.Value) bool {
		if id.Until() == 0 && id.Number() == 0 {
			return true
		}
		if cutoff, err := posting.Parse(v.Record()); err == nil {
			cutoffs = append(cutoffs, cutoff)
		}
		return true
	})
	return cutoffs
}

// cutoffAmong returns the record that keeps a post out, or nil. A purge of the post comes first, and then the latest.
func cutoffAmong(recalls []*posting.Record, post *posting.Record, asked *wire.Admit) (cutoff *posting.Record) {
	weight := func(id posting.ID) uint64 {
		switch epoch := 1<<63 | uint64(id.PurgeEpoch())<<1; {
		case id.Purges(post.ID):
			return epoch + 1 // before its own announcement
		case id.Covers(post.ID):
			return epoch
		}
		return id.Number()
	}
	for _, r := range recalls {
		if asked.IsStoppedBy(r.ID, post) && (cutoff == nil || weight(r.ID) > weight(cutoff.ID)) {
			cutoff = r
		}
	}
	return cutoff
}

// holdBack refuses a post that comes to its author's shard after a cutoff, however long ago its device has asked.
// A replica that two fellows compel may refuse only with the cutoff in hand.
func (g *gate) holdBack(ctx context.Context, e *shard.Entry, w *wire.Write) (refusal wire.Written, refused bool) {
	if e.Record.Kind != posting.Post || !e.IsAtAuthor() {
		return refusal, false
	}
	post, role, compelled := e.Record, g.r.RoleAt(e.Shard.Position()), summons.Compelled(ctx) != nil
	asked := &wire.Admit{Unheard: w.Unheard}
	cutoff, whole := cutoffAmong(g.storedCutoffs(post), post, asked), !role.Copy.Waits() || compelled
	// A purge waits long enough to list a recent post. For an older one, recalls that may be lacking are read.
	if cutoff == nil && !compelled && !g.r.recent(post.ID) && (!e.Shard.IsHome() || !role.Reads) {
		if g.checkAdmission(ctx, *e, &w.Pass) != nil { // or anyone could set it reading
			return refusal, false
		}
		var recalls []*posting.Record
		recalls, whole = g.r.Recalls(ctx, post.Author)
		cutoff = cutoffAmong(recalls, post, asked)
	}
	if cutoff != nil {
		refusal.Others = [][]byte{cutoff.Raw}
	}
	// A purged post may show under some of its terms, as when it is being restored. So it is deleted as it comes.
	if cutoff != nil && cutoff.ID.Purges(post.ID) && !post.IsExemptFrom(cutoff.ID) &&
		g.checkAdmission(ctx, *e, &w.Pass) == nil {
		_ = g.r.keep(append(tombstonesDue(*e, []*posting.Record{cutoff}), *e), false) // it is refused all the same
	}
	if refused = cutoff != nil || w.Wary && !whole; refused {
		g.admitted.Remove(wire.RefOf(post.ID, post.Sum)) // or an offer would get it in
	}
	return refusal, refused
}
