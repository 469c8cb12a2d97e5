package relay

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/vote"
	"github.com/murmur-search/murmur/internal/wire"
)

// votesWait is how long a holder waits for its fellows, who may have to search first.
const votesWait = 2 * hot.Tick / 3

// ownVote is a holder's latest search for a topic, which serves all its fellows for half a tick.
type ownVote struct {
	mu    sync.Mutex
	page  *relayPage
	begun time.Time
	// done is open while it searches.
	done chan struct{}
}

// ownPage returns what this holder's own search finds, or nil. It has its vote, unless the search was in doubt.
func (r *Relay) ownPage(ctx context.Context, t *topic, inDemand bool) *relayPage {
	own := &t.own
	own.mu.Lock()
	if own.done == nil && hot.Age(own.begun) >= oneWave {
		own.begun, own.done = time.Now(), make(chan struct{})
		held := own.page.worthHolding(r.Verifier.Now())
		r.workers.Go(func() {
			page := r.searchAndVote(t, held, inDemand)
			own.mu.Lock()
			defer own.mu.Unlock()
			close(own.done)
			own.page, own.done = page, nil
		})
	}
	if done := own.done; done != nil {
		own.mu.Unlock()
		await(ctx, done)
		own.mu.Lock()
	}
	defer own.mu.Unlock()
	return own.page
}

func (r *Relay) searchAndVote(t *topic, held []*posting.Record, inDemand bool) *relayPage {
	order := r.commission(t, inDemand)
	order.Held = held
	report := r.Reader.Commissioned(r.ctx, order)
	if len(report.Responders) == 0 {
		return nil
	}
	if report.Sure {
		report.Cast = r.Verifier.Now()
		v := wire.Vote{
			Floor: report.Floor, Cut: report.Cut,
			CastMS: report.Cast.UnixMilli(), AgeMS: uint32(hot.Age(report.AsOf).Milliseconds()),
		}
		query := vote.Query{Network: r.Verifier.Network, Home: t.home, Filter: t.filter}
		report.Ballot = query.Cast(r.Key, v, hot.RefsTo(report.Matches))
	}
	return t.pageOf(report.Page)
}

func (r *Relay) serveVote(ctx context.Context, from peerid.Peer, request pageRequest) (reply pageReply, _ error) {
	read := &request.Body
	key, ok := keyOf(read)
	holders := r.holdersOf(key.home)
	if !ok || !holders.Has(from.ID) || !holders.Has(r.Endpoint.ID()) {
		return reply, errNotRelayed
	}
	t, err := r.topicFor(key)
	if err != nil {
		return reply, err
	}
	page := r.ownPage(ctx, t, read.Relaying)
	if !page.isSigned() {
		return reply, transport.ErrBusy
	}
	return pageReply{Serving: true, Body: page.answer(read)}, nil
}

// holdVote returns the page that the holders' votes make, or else this one's own without any.
func (r *Relay) holdVote(t *topic, own hot.Page, inDemand bool) hot.Page {
	ctx, cancel := context.WithTimeout(r.ctx, votesWait)
	defer cancel()
	holders, read := r.holdersOf(t.home), t.readFor(t.depth, own.Matches)
	read.Relaying = inDemand
	answers := make(chan hot.Page, len(holders))
	for _, holder := range holders {
		r.workers.Go(func() {
			if holder.ID == r.Endpoint.ID() {
				answers <- own
			} else {
				answers <- r.voteOf(ctx, holder, t, read, own.Matches)
			}
		})
	}

	e, best := election{matcher: t.matcher, own: own}, own
	best.Ballot = wire.Ballot{}
	for range holders {
		if !e.add(<-answers) {
			continue
		}
		if page, ok := e.outcome(r.receiptFor(t, &read, time.Now()), holders); ok {
			if best = page; len(e.pages) >= vote.Ample {
				break
			}
			time.AfterFunc(r.Endpoint.TypicalRTT(), cancel)
		}
	}
	return best
}

// voteOf returns a fellow's page with its ballot, or an empty one.
func (r *Relay) voteOf(
	ctx context.Context, fellow peerid.Peer, t *topic, read wire.Read, held []*posting.Record,
) hot.Page {
	page, reply, err := r.fetch(ctx, wire.VoteMethod, fellow, t, read, held)
	if err != nil || len(reply.Ballot.Votes) != 1 || reply.Ballot.Votes[0].By != fellow.ID {
		return hot.Page{}
	}
	page.Ballot = reply.Ballot
	return page
}
