package relay

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// ownVote is a holder's latest search for a topic, which serves all roots for half a tick. One that took long serves
// for as long again, or the holder would search without a pause, and never have the upload to be quick.
type ownVote struct {
	mu           sync.Mutex
	page         *relayPage
	asked, begun time.Time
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

// outlastsSilence reports whether the last vote has found no new post, and a root would still settle for it.
func (own *ownVote) outlastsSilence(networkNow time.Time) bool {
	p := own.page
	return p.isSigned() && len(p.Matches) >= api.DefaultLimit && networkNow.Sub(p.Matches[0].ID.Time()) > hot.MaxAge &&
		hot.Age(p.AsOf) < hot.MaxAge-ampleLife
}

// ownPage returns what this holder's own search finds, or nil. It has its vote, unless the search was in doubt.
func (r *Relay) ownPage(ctx context.Context, t *topic) *relayPage {
	own := &t.own
	own.mu.Lock()
	t.inDemand.Store(hot.Age(own.asked) < idleTicks*hot.Tick || r.isPlainWithLanes(t))
	own.asked = time.Now()
	// Such a vote may borrow, so one in each tick would take half of the budget from writes.
	rests := r.isPlainWithLanes(t) && own.outlastsSilence(r.Verifier.Now()) && r.Endpoint.ShortItself()
	if own.done == nil && hot.Age(own.begun) >= max(oneWave, 2*own.took) && !rests {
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

// isPlainWithLanes reports whether a topic is the usual page of a term that has been hot, which no stranger can feign.
// Its vote reads every lane, and is the only way to that page for a crowd.
func (r *Relay) isPlainWithLanes(t *topic) bool {
	return t.claim(true) == forPlain && len(r.Notices.Lanes(t.home.Home)) > 0
}

func (r *Relay) searchAndVote(t *topic, held []*posting.Record) *relayPage {
	if r.isPlainWithLanes(t) {
		r.Endpoint.UrgeSearches(search.Deadline)
	}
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
