package replica

import (
	"bytes"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
)

// cutoffFor returns one among the author's recalls that stops a post which its device accepted at some time, or nil.
func (r *Replica) cutoffFor(post *posting.Record, accepted int64) (cutoff []byte) {
	if post.Kind != posting.Post || accepted == 0 {
		return nil
	}
	_ = r.Store.View(func(tx store.Reader) error { // a failed store has already cost the replica its lease
		descend(tx, shard.Author(post.Author, shard.Recalls).Home, post.ID, shard.Top(), func(id posting.ID, v shard.Value) bool {
			if id.CutsOff(post.ID, accepted) {
				cutoff = bytes.Clone(v.Record())
			}
			return cutoff == nil
		})
		return nil
	})
	return cutoff
}
