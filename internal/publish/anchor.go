package publish

import (
	"context"
	"sync"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

// anchor holds a post back from its terms until its author's shard has it, where other devices can learn what to delete.
// One replica is enough, since its fellows copy it. To spare a round trip, so is a write that has left for one that has just answered.
type anchor struct {
	// firm says that only a quorum will do, since a purge on another device must find the post even if this one is then lost.
	firm          bool
	left, dropped chan struct{}
	leave, drop   func()
}

// probed is how many of the author's replicas are asked beside the admission. If both are silent, the terms only go later.
const probed = 2

func newAnchor() anchor {
	a := anchor{left: make(chan struct{}), dropped: make(chan struct{})}
	a.leave, a.drop = sync.OnceFunc(func() { close(a.left) }), sync.OnceFunc(func() { close(a.dropped) })
	return a
}

// probe finds out whether the author's replicas on a route can be reached. What it hears is good for a round's time.
func (j *job) probe(ctx context.Context, route overlay.Route, post *posting.Record, a anchor) {
	replicas := route.Peers[:min(len(route.Peers), ring.Replicas)]
	request := wire.Request[wire.Offer]{
		Named: lease.Set(replicas).Name(),
		Body:  wire.Offer{Shard: shard.Author(post.Author, shard.Posts), Record: wire.RefOf(post.ID, post.Sum)},
	}
	for _, replica := range replicas[:min(len(replicas), probed)] {
		j.lingering.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, quorum.RoundTime)
			defer cancel()
			if reply, _ := wire.OfferMethod.Call(ctx, j.Endpoint, replica, request); reply.Serving && reply.Body.Outcome != wire.Redirected && await(ctx, a.left) {
				a.drop()
			}
		})
	}
}
