package publish

import (
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Unsettled returns some of an author's posts that their shard has deleted, and whose terms may still show them.
// sure is false if too few replicas have answered, or a wanted post may have reached its terms and not that shard.
func (p *Publisher) Unsettled(
	ctx context.Context, author posting.Key, wanted func(posting.ID) bool,
) (posts []*posting.Record, sure bool) {
	at := shard.Author(author, shard.Posts).Home
	round := quorum.Begin(ctx, p.Client, at, unhurried, quorum.Call(p.Client, wire.UnsettledMethod, author))
	defer round.Close()
	for round.Next() {
		if sure = len(round.Answers()) >= ring.Quorum; sure && !round.AwaitsMore() {
			break
		}
	}
	// An intent that is over needs a quorum's word, or a liar could repeat it for ever.
	intending, provesItself := 0, func(i wire.Intent) bool {
		signer, signed := i.Author(p.Verifier)
		return signed && signer == author && !i.IsOver(p.Verifier.Now())
	}
	for _, a := range round.Heard() {
		if open := slices.DeleteFunc(a.Body.Intents, func(i wire.Intent) bool { return !wanted(i.ID) }); len(open) > 0 {
			intending++
			sure = sure && intending < ring.Quorum && !slices.ContainsFunc(open, provesItself)
		}
		for _, raw := range a.Body.Deleting {
			if post, err := p.Verifier.Open(raw); err == nil && post.Kind == posting.Post && post.Author == author {
				posts = append(posts, post)
			}
		}
	}
	return posts, sure
}
