package publish

import (
	"context"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Unsettled returns some posts that a part of their author's shard has deleted, and that their terms may still show.
// sure is false if too few replicas have answered.
func (p *Publisher) Unsettled(
	ctx context.Context, author posting.Key, in shard.Shard,
) (posts []*posting.Record, sure bool) {
	round := quorum.Begin(ctx, p.Client, in.Position(), unhurried, quorum.Call(p.Client, wire.UnsettledMethod, in))
	defer round.Close()
	for round.Next() {
		if sure = len(round.Answers()) >= ring.Quorum; sure && !round.AwaitsMore() {
			break
		}
	}
	for _, a := range round.Heard() {
		for _, raw := range a.Body.Deleting {
			if post, err := p.Verifier.Open(raw); err == nil && post.Kind == posting.Post && post.Author == author {
				posts = append(posts, post)
			}
		}
	}
	return posts, sure
}
