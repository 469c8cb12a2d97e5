package replica

import (
	"bytes"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A post can pass its recall by, as in a cut. Whichever holder of the author's shard comes to have both
// puts the tombstone in the post's place, and so takes on the duty of the delete.

func isRecall(e *shard.Entry) bool {
	return e.Record != nil && e.Shard.Content() == shard.Recalls && !e.Record.ID.IsCutoff()
}

// recalled returns the tombstone that is due among its author's posts, now that an entry is stored.
func recalled(tx store.Reader, e *shard.Entry) (tombstone shard.Entry, due bool) {
	if !e.IsAtAuthor() || e.Record.Kind != posting.Post && !isRecall(e) {
		return tombstone, false
	}
	posts, recalls := e.Shard, shard.Author(e.Record.Author, shard.Recalls)
	if isRecall(e) {
		posts, recalls = shard.Author(e.Record.Author, shard.Posts), e.Shard
	}
	recall := recordIn(tx, recalls, e.Record.ID)
	if recall == nil {
		return tombstone, false
	}
	return shard.Entry{Shard: posts, Record: recall}, deletes(recall, recordIn(tx, posts, e.Record.ID))
}

func deletes(recall, post *posting.Record) bool {
	return post != nil && post.Kind == posting.Post && post.Author == recall.Author && recall.Supersedes(post)
}

// recordIn returns nil if the shard has none under that ID.
func recordIn(tx store.Reader, s shard.Shard, id posting.ID) *posting.Record {
	key := shard.KeyAt(s.Position(), id)
	e, _ := shard.Decode(key[:], bytes.Clone(tx.Get(store.Postings, key[:])))
	return e.Record
}

// seekRecalled looks for a recall's post where the author's shard has handed it over, or beside the recall.
// It reports whether it has asked the network.
func (r *Replica) seekRecalled(recall *posting.Record) (asked bool) {
	home := shard.Author(recall.Author, shard.Posts)
	if post, _ := r.gate.authorsVersion(r.ctx, recall, shard.Posts); deletes(recall, post) {
		both := []shard.Entry{{Shard: home, Record: recall}, {Shard: home, Record: post}}
		_ = r.keep(both, false) // or else the next pass does
	}
	return len(r.handoversAt(home, recall.ID.Order())) > 0
}
