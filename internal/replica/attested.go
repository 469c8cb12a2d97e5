package replica

import (
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

// unattested reports whether a copied post is surely unknown to its author's shard, where every saved post has been.
func (r *Replica) unattested(e *shard.Entry) bool {
	if e.Record.Kind != posting.Post {
		return false
	}
	home := shard.Author(e.Record.Author, shard.Posts)
	if e.Shard.Home == home.Home {
		return false
	}
	held, sure := r.Find(r.ctx, home, e.Record.ID)
	return sure && held == nil
}
