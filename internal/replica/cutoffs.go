package replica

import (
	"bytes"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
)

// cutoffFor returns one among the author's recalls that stops a post, or nil.
func (r *Replica) cutoffFor(post *posting.Record, admit *wire.Admit) (cutoff []byte) {
	if post.Kind != posting.Post || admit.Accepted == 0 {
		return nil
	}
	_ = r.Store.View(func(tx store.Reader) error { // a failed store has already cost the replica its lease
		descend(tx, shard.Author(post.Author, shard.Recalls).Home, post.ID, shard.Top(), func(id posting.ID, v shard.Value) bool {
			if admit.Heeds(id, post.ID) {
				cutoff = bytes.Clone(v.Record())
			}
			return cutoff == nil
		})
		return nil
	})
	return cutoff
}
