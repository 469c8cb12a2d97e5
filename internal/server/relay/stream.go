package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Pages flow down the tree. A relay keeps a request standing with each of two parents, who answer
// it when their next page comes. So no page has to cross the tree by a deadline, and a late one causes no more requests.
const (
	standingParents = 2
	// Those are the parents of a relay that is this much further out, so that each has four children and not five. A level costs little time.
	standingDetour = 1.3
	// standsFor is how long a parent holds a request. It ends within search.Deadline.
	standsFor = 1400 * time.Millisecond
)

// stream is the standing requests of one topic.
type stream struct {
	*Relay
	topic *topic

	mu      sync.Mutex
	parents [standingParents]peerid.Peer
}

type arrival struct {
	parent int
	page   *relayPage
}

// startStream feeds a topic until stop is called. Long pages are too dear to be sent twice.
func (r *Relay) startStream(t *topic) (stop func()) {
	ctx, stop := context.WithCancel(r.ctx)
	s, arrivals := &stream{Relay: r, topic: t}, make(chan arrival)
	for parent := range standingParents - btoi(t.isLong()) {
		r.workers.Go(func() { s.stand(ctx, parent, arrivals) })
	}
	r.workers.Go(func() { s.join(ctx, arrivals) })
	return stop
}

// join serves the parents' pages. Of those that prove themselves a parent can choose the posts, so they are mixed.
func (s *stream) join(ctx context.Context, arrivals <-chan arrival) {
	var joined confluence
	var overdue <-chan time.Time
	for {
		select {
		case got := <-arrivals:
			if got.page.isSigned() || got.page.lifeLeft(s.Verifier.Now()) <= 0 {
				s.topic.offer(got.page.Page, s.Verifier.Now())
				continue
			}
			joined.take(got.parent, got.page)
		case <-overdue:
		case <-ctx.Done():
			return
		}
		page, wait := joined.next(time.Now(), s.Verifier.Now())
		if overdue = nil; wait > 0 {
			overdue = time.After(wait)
		}
		if page != nil {
			s.topic.offer(page.Page, s.Verifier.Now())
		}
	}
}

// stand keeps one request standing, and turns to another parent when it brings no proof.
func (s *stream) stand(ctx context.Context, parent int, arrivals chan<- arrival) {
	var peer peerid.Peer
	for keeps, first := false, true; ctx.Err() == nil; first = false {
		began := time.Now()
		cold := first || !s.topic.newest().isProven(s.Verifier.Now())
		hurries := cold && parent == 0
		if !keeps {
			peer = s.draw(parent, hurries)
		}
		page := s.nextFrom(ctx, peer, cold)
		if page != nil {
			async.Send(ctx, arrivals, arrival{parent, page})
			began = time.Now() // for half a tick from now, the parent would send the same page again
		}
		keeps = page.isProven(s.Verifier.Now()) && !hurries
		pause := oneWave
		if cold && page == nil {
			pause /= 2
		}
		async.Sleep(ctx, pause-time.Since(began))
	}
}

// draw replaces a parent by one that is neither of the present two, or else by the zero Peer.
func (s *stream) draw(parent int, hurries bool) (peer peerid.Peer) {
	detour := standingDetour
	if hurries {
		detour = coldShortcut
	}
	drawn := s.parentsAt(s.placeFor(s.topic.relayKey), detour)
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(drawn, func(p peerid.Peer) bool { return !slices.Contains(s.parents[:], p) }); i >= 0 {
		peer = drawn[i]
	}
	s.parents[parent] = peer
	return peer
}

// nextFrom returns a parent's next page, or nil. A cold relay has readers waiting, and asks for the present one.
func (s *stream) nextFrom(ctx context.Context, parent peerid.Peer, cold bool) *relayPage {
	if parent == (peerid.Peer{}) || !s.mayRead(s.topic.claim(!cold || s.topic.inDemand.Load())) {
		return nil
	}
	t, last, asked := s.topic, s.topic.newest(), time.Now()
	held := last.worthHolding(s.Verifier.Now())
	read, patience := t.readFor(t.depth, held), coldWait
	if last.turnsOver(hot.Tick, s.Verifier.Now()) {
		read.Limit = hot.UsualPage // the pages of the ticks before can follow it
	}
	if read.Standing = !cold; read.Standing {
		patience = standsFor
	}
	ctx, cancel := context.WithTimeout(ctx, patience+3*inTransit)
	defer cancel()
	page, reply, err := s.fetch(ctx, wire.RelayMethod, parent, t, read, held)
	if err != nil {
		return nil
	}
	if len(reply.Ballot.Votes) > 0 {
		holders := s.Reader.HoldersOf(ctx, t.home)
		if signed, ok := s.receiptFor(t, &read, asked).Signed(page, reply, holders); ok {
			return t.pageOf(signed)
		}
	}
	page.Matches = page.Matches[:min(len(page.Matches), int(t.depth))]
	return t.pageOf(page)
}
