package replica

import (
	"context"
	"crypto/ed25519"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// serveCarry checks the admission first, so that the rate bounds what a member sends on a stranger's word.
func (g *gate) serveCarry(ctx context.Context, _ peerid.Peer, carry wire.Carry) ([]wire.Receipts, error) {
	post, err := posting.Parse(carry.Record)
	if err != nil || post.Kind != posting.Post || len(carry.Homes) > wire.MaxCarried {
		return nil, posting.ErrMalformed
	}
	entry := shard.Entry{Shard: shard.Author(post.Author, shard.Posts), Record: post}
	if err := g.checkAdmission(ctx, entry, &carry.Pass); err != nil {
		return nil, err
	}
	return g.r.Courier.Carry(ctx, post, &carry)
}

// withReceipt signs the answer to an offer or its write, for a writer that has not sent that itself.
func (r *Replica) withReceipt(
	answer wire.Reply[wire.Written], named lease.Name, asked *wire.Offer,
) wire.Reply[wire.Written] {
	outcome := answer.Body.Outcome
	if asked.Nonce == 0 || asked.Insists || !answer.Serving || outcome != wire.Stored && outcome != wire.Redirected {
		return answer
	}
	if len(answer.Set) > 0 {
		named = answer.Set.Name()
	}
	said := wire.Receipts{Shard: asked.Shard, Hinted: asked.Hinted, Handovers: answer.Body.Handovers}
	answer.Body.Receipt = ed25519.Sign(r.Key, said.Message(asked.Nonce, asked.Record, named))
	return answer
}
