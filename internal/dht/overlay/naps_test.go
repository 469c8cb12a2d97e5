package overlay

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
)

func TestDistantTablesFollowANapWithoutFetchingARecord(t *testing.T) {
	long.Test(t)
	simulate(t, 55, func(w *world) {
		w.rules.Wide = true
		var brought sync.Map // the sleeper's own voters get the record with its ballot
		w.intercept = func(p *peer) transport.Interceptor {
			return func(_ context.Context, _ uint8, _ peerid.Peer, req any, next func() (any, error)) (any, error) {
				if d, ok := req.(Digest); ok && d.Ballot != nil && d.Ballot.Record != nil {
					brought.Store(p, true)
				}
				return next()
			}
		}
		w.prepared(5*distantRanks, 0) // so that enough distant peers are left, whichever are drawn as voters
		sleeper, rest := w.peers[0], w.peers[1:]
		place, before := w.rules.Position(sleeper.peer()), sleeper.record().Incarnation
		sleeper.host.SetState(simnet.Asleep)
		w.await("all tables to lack the sleeper", time.Minute, func() error { return agreeFully(rest) })
		time.Sleep(spreadTime)
		sleeper.host.SetState(simnet.Awake)
		w.await("all tables to have it again", time.Minute, func() error { return agreeFully(w.peers) })
		distant, fetched := 0, 0
		for _, p := range rest {
			p.mu.Lock()
			if _, voter := brought.Load(p); !voter && p.table.rank(p.self.Pos, place) > distantRanks+1 {
				distant, fetched = distant+1, fetched+btoi(p.table.at(place).Incarnation != before)
			}
			p.mu.Unlock()
		}
		if distant < distantRanks || fetched > distant/10 {
			t.Errorf("%d of %d distant tables have fetched the new record", fetched, distant)
		}
	})
}

// hearLie gives p the sums of a partner in its farthest band, whose table lacks the members that hide chooses there.
func (p *peer) hearLie(hide func(band []*entry) []*entry) (hidden []*entry) {
	p.mu.Lock()
	bands := p.bands()
	b := bands[len(bands)-1]
	members := slices.Collect(p.table.within(b.span.Arc))
	b.partner, hidden = members[0].Peer, hide(members[1:])
	isHidden := func(e *entry) bool { return slices.Contains(hidden, e) }
	lacking := table{live: slices.DeleteFunc(slices.Clone(p.table.live), isHidden)}
	theirs, _ := lacking.sums(b.span)
	p.mu.Unlock()
	p.pull(b, 1<<b.span.Parts-1, theirs)
	time.Sleep(time.Second)
	return hidden
}

func (p *peer) lacks(entries []*entry) (places []ring.Position) {
	for _, e := range entries {
		if !p.Lists(e.Peer) {
			places = append(places, e.pos)
		}
	}
	return places
}

func TestALyingPartnerTakesOneMemberAtMostFromARoute(t *testing.T) {
	long.Test(t)
	simulate(t, 56, func(w *world) {
		w.rules.Wide = true
		w.prepared(4*distantRanks, 0)
		time.Sleep(spreadTime)
		believed := 0
		for i, p := range w.peers[:RoutePeers] {
			hidden := p.hearLie(func(band []*entry) []*entry { return band[20:][:i+1] })
			if believed += len(p.lacks(hidden)); len(p.lacks(hidden)) > 1 {
				t.Errorf("a lie about %d neighbours took out %d", len(hidden), len(p.lacks(hidden)))
			}
		}
		if believed == 0 {
			t.Error("no lie was believed, so the test shows nothing")
		}
		p := w.peers[RoutePeers]
		hidden := p.hearLie(func(band []*entry) (spread []*entry) {
			for route := range slices.Chunk(band, RoutePeers+1) {
				spread = append(spread, route[0])
			}
			return spread
		})
		if len(p.lacks(hidden)) > 0 {
			t.Errorf("a lie about %d members all over a band took out %d", len(hidden), len(p.lacks(hidden)))
		}
		w.await("the lies to die out", 2*spreadTime, func() error { return agreeFully(w.peers) })
		w.hold("the tables to stay true", spreadTime, func() error { return agreeFully(w.peers) })
	})
}
