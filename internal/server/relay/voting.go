package relay

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// ownVote is a holder's latest search for a topic, which serves all roots for half a tick. One that took long serves
// for as long again, or the holder would search without a pause, and never have the upload to be quick.
type ownVote struct {
	mu    sync.Mutex
	page  *relayPage
	begun time.Time
	// took is 0 unless it found something.
	took time.Duration
	// done is open while it searches.
	done chan struct{}
}

// standsIn reports whether the last vote answers while the next is under way, since a crowd cannot wait for a slow
// search. It does for as long as a root would settle for it: its age includes that of its lanes' oldest lease.
func (own *ownVote) standsIn() bool {
	return own.took > oneWave && hot.Age(own.page.AsOf) < hot.MaxAge-ampleLife
}

// ownPage returns what this holder's own search finds, or nil. It has its vote, unless the search was in doubt.
func (r *Relay) ownPage(ctx context.Context, t *topic) *relayPage {
	own := &t.own
	own.mu.Lock()
	t.inDemand.Store(hot.Age(own.begun) < idleTicks*hot.Tick)
	if own.done == nil && hot.Age(own.begun) >= max(oneWave, 2*own.took) {
		own.begun, own.done = time.Now(), make(chan struct{})
		held := own.page.worthHolding(r.Verifier.Now())
		r.workers.Go(func() {
			page := r.searchAndVote(t, held)
			own.mu.Lock()
			defer own.mu.Unlock()
			close(own.done)
			if own.page, own.done, own.took = page, nil, 0; page != nil && len(page.Matches) > 0 {
				own.took = hot.Age(own.begun)
			}
		})
	}
	if done := own.done; done != nil && !own.standsIn() {
		own.mu.Unlock()
		async.Await(ctx, done)
		own.mu.Lock()
	}
	defer own.mu.Unlock()
	return own.page
}

func (r *Relay) searchAndVote(t *topic, held []*posting.Record) *relayPage {
	order := r.commission(t)
	order.Held = held
	report := r.Reader.Commissioned(r.ctx, order)
	if len(report.Responders) == 0 {
		return nil
	}
	if report.Sure {
		report.Cast = r.Verifier.Now().Add(min(r.Overlay.ClockLag(), 0)) // or a fast clock would make it last longer
		v := wire.Vote{
			Floor: report.Floor, Cut: report.Cut, Gap: report.Gap,
			CastMS: report.Cast.UnixMilli(), AgeMS: uint32(hot.Age(report.AsOf).Milliseconds()),
		}
		query := vote.Query{Network: r.Verifier.Network, Home: t.home, Filter: t.filter}
		report.Ballot = query.Cast(r.Key, v, report.Matches)
	}
	return t.pageOf(report.Page)
}

func (r *Relay) serveVote(ctx context.Context, _ peerid.Peer, request pageRequest) (reply pageReply, _ error) {
	read := &request.Body
	key, ok := keyOf(read)
	if !ok || !r.placeAt(key.home.Home).holder {
		return reply, errNotRelayed
	}
	t, err := r.topicFor(key)
	if err != nil {
		return reply, err
	}
	page := r.ownPage(ctx, t)
	if page == nil {
		return reply, transport.ErrBusy
	}
	return pageReply{Serving: true, Body: page.answer(read)}, nil
}
