package relay

import (
	"context"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// WakeRoots has a query's roots make their first page now, and sends them this holder's vote for it. One round trip
// later the crowd has filled the holder's link both ways, and a poll would come back late, or with too few votes.
func (r *Relay) WakeRoots(home shard.Shard, filter shard.Filter) {
	view := r.Overlay.View()
	if view.Gap*minRelayNetwork > 1 {
		return
	}
	r.workers.Go(func() {
		read := wire.Read{Shard: home, Filter: filter, High: shard.Top(), Limit: 1, Brief: true, Role: wire.AsRelay}
		read.Ballot = r.firstVote(&read)
		for _, root := range view.Predecessors(home.Home, roots) {
			r.workers.Go(func() {
				ctx, cancel := context.WithTimeout(r.ctx, hot.Tick)
				defer cancel()
				_, _ = wire.RelayMethod.Call(ctx, r.Endpoint, root.Peer, pageRequest{Body: read}) // only the asking matters
			})
		}
	})
}

// firstVote is empty for a term with lanes, whose roots search for themselves, and if a poll would be as quick.
func (r *Relay) firstVote(read *wire.Read) wire.Ballot {
	key, ok := keyOf(read)
	if !ok || len(r.Notices.Lanes(key.home.Home)) > 0 {
		return wire.Ballot{}
	}
	t, err := r.topicFor(key)
	if err != nil {
		return wire.Ballot{}
	}
	ctx, cancel := context.WithTimeout(r.ctx, r.Endpoint.TypicalRTT())
	defer cancel()
	if page := r.ownPage(ctx, t); page.isSigned() {
		return page.Ballot
	}
	return wire.Ballot{}
}

// takeVote hands such a vote to the poll that is under way, or begins now. A later poll gets newer ones.
func (r *Relay) takeVote(ctx context.Context, t *topic, from peerid.Peer, ballot wire.Ballot) {
	r.demand(t)
	ctx, cancel := context.WithTimeout(ctx, inTransit)
	defer cancel()
	if _, err := r.Reader.Verified(ctx, t.home, t.matcher, &wire.Page{Ballot: ballot}, nil); err == nil {
		async.Send(ctx, t.unasked, pollAnswer{from: from, ballot: ballot})
	}
}
