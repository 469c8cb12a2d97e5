package hostile

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// condemnAll votes against any honest peer that is tried.
func condemnAll() []trick {
	return []trick{
		on(wire.TryMethod, func(c call[wire.Summons, wire.Finding]) (wire.Finding, error) {
			vote, ok := c.Overlay.Condemn(c.request.Replica)
			if !ok || c.member(c.request.Replica.ID) != nil {
				return wire.Finding{}, nil
			}
			return wire.Finding{Vote: &vote}, nil
		}),
	}
}

// excuseDeletes tells an author's replicas, on its own signature, that a delete has reached all of the post's terms.
func excuseDeletes() []trick {
	return every(time.Second, func(ctx context.Context, a *agent) {
		graves := a.graves.Values()
		if len(graves) == 0 {
			return
		}
		post := graves[len(graves)-1].Record
		tombstone := a.tombstoneOf(post.ID)
		copy(tombstone[authorAt:], post.Author[:])
		cleared := wire.Cleared{Winner: posting.SumOf(tombstone), Losers: []posting.Sum{post.Sum}, ID: post.ID}
		cleared.Signature = ed25519.Sign(a.signer.Secret, cleared.Message(a.signer.Network))
		for _, replica := range a.honest(a.replicasOf(ctx, shard.Author(post.Author, shard.Posts).Position())) {
			_, _ = ask(ctx, a, wire.ClearedMethod, replica, cleared) // the audit shows whether it was believed
		}
	})
}

// inventEvictions tells whoever merges views with it that a made-up voter has evicted them.
func inventEvictions() []trick {
	voter := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	lie := func(c call[overlay.Exchange, overlay.ExchangeReply]) (overlay.ExchangeReply, error) {
		reply, err := c.honest()
		for _, own := range c.request.Facts {
			if c.member(c.from.ID) == nil {
				own.Votes, own.Evicted = []overlay.Vote{overlay.SignVote(c.signer.Network, voter, own.Record)}, true
				reply.Facts = append(reply.Facts, own)
			}
		}
		return reply, err
	}
	return []trick{on(overlay.ExchangeMethod, lie)}
}
