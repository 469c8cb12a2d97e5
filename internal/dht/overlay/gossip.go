package overlay

import (
	"context"
	"maps"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/net/transport"
)

const (
	// A peer that is about to become a member is sent news for watchTime, by the watchRanks
	// members on each side of it.
	watchTime   = 15 * time.Second
	watchRanks  = 2
	maxWatchers = 16
	// syncEvery limits SyncWith for one peer, and maxSyncs for all of them in that time.
	syncEvery = 500 * time.Millisecond
	maxSyncs  = 16
	tellTime  = 3 * time.Second
	// nearFacts is how many facts a near merge fetches. Many run at once and would all bring the
	// same; each new neighbour that they reveal is asked in turn.
	nearFacts = 12
)

// gossip is the state of pushing facts to neighbours.
type gossip struct {
	watchers map[peerid.Peer]time.Duration // until when
	synced   map[peerid.ID]time.Duration   // when SyncWith last acted
	accusers map[peerid.ID]time.Duration   // when a vote of each was last found false
	news     []Fact                        // yet to be forwarded to the watchers
	proofs   int                           // candidates being asked
	rumour   rumour

	merges, tellings lanes
}

func newGossip() gossip {
	return gossip{
		watchers: map[peerid.Peer]time.Duration{}, synced: map[peerid.ID]time.Duration{},
		accusers: map[peerid.ID]time.Duration{}, merges: lanes{}, tellings: lanes{},
	}
}

// SyncWith merges near views with a neighbour, both ways. It does not block, and ignores
// requests that come too fast.
func (o *Overlay) SyncWith(p peerid.Peer) {
	now := o.clock.Elapsed()
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.gossip.synced, func(_ peerid.ID, at time.Duration) bool { return now-at >= syncEvery })
	if _, lately := o.gossip.synced[p.ID]; lately || len(o.gossip.synced) >= maxSyncs || !o.storing() {
		return
	}
	o.gossip.synced[p.ID] = now
	o.syncSoon(p)
}

func (o *Overlay) syncSoon(p peerid.Peer) {
	if p.ID != o.id {
		o.send(o.gossip.merges, p, nil, func([]Fact) { _, _ = o.syncNear(o.ctx, p) }) // the next round makes up for a failure
	}
}

// syncNear merges near views with a peer, both ways.
func (o *Overlay) syncNear(ctx context.Context, p peerid.Peer) (outcome, error) {
	o.mu.Lock()
	span := Span{Arc: o.table.nearArc(nearRanks), Parts: 1, Salt: o.rng.Uint32()}
	o.mu.Unlock()
	return o.exchange(ctx, p, fetch{span: span, wanted: 1, limit: nearFacts, pages: 1, near: true})
}

// greetNeighbours introduces our current record to each neighbour once. The replies name nearer
// neighbours, who are greeted in turn, so the ring closes however many join at once.
func (o *Overlay) greetNeighbours() {
	if !o.own.member || o.level() == standing.CutOff {
		return
	}
	for _, e := range o.table.around(o.self.Pos, pushRanks) {
		if e.greeted != o.own.record.Incarnation {
			e.greeted = o.own.record.Incarnation
			o.syncSoon(e.Peer)
		}
	}
}

func (o *Overlay) nearChanged(f Fact) {
	o.saveSoon()
	if len(o.gossip.watchers) > 0 && len(o.gossip.news) < nearFacts {
		o.gossip.news = append(o.gossip.news, f)
	}
}

func (o *Overlay) watch(request context.Context, p peerid.Peer) {
	if !o.own.member || o.table.rank(o.self.Pos, o.cfg.Rules.Position(p)) >= watchRanks {
		return
	}
	if _, known := o.gossip.watchers[p]; known {
		o.gossip.watchers[p] = o.clock.Elapsed() + watchTime
	} else if len(o.gossip.watchers) < maxWatchers {
		within := transport.Earn(request, pingBytes)
		o.tasks.TryGo(func() { o.enlist(p, within) })
	}
}

// enlist makes a watcher of a peer that receives at its address.
func (o *Overlay) enlist(p peerid.Peer, within *transport.Allowance) {
	receives := o.receives(p, within)
	o.mu.Lock()
	defer o.mu.Unlock()
	if receives && len(o.gossip.watchers) < maxWatchers {
		o.gossip.watchers[p] = o.clock.Elapsed() + watchTime
	}
}

func (o *Overlay) forwardNews() {
	now := o.clock.Elapsed()
	for p, until := range o.gossip.watchers {
		if now > until || o.table.find(p.ID, o.cfg.Rules.Position(p)) != nil {
			delete(o.gossip.watchers, p)
		} else {
			o.tell(p, o.gossip.news)
		}
	}
	o.gossip.news = nil
}

func (o *Overlay) push(f Fact, to []*entry) {
	for _, e := range to {
		o.tell(e.Peer, []Fact{f})
	}
}

// tell sends facts without waiting. A peer that misses them pulls them later.
func (o *Overlay) tell(p peerid.Peer, facts []Fact) {
	if p.ID == o.id || len(facts) == 0 {
		return
	}
	o.send(o.gossip.tellings, p, facts, func(facts []Fact) {
		ctx, cancel := context.WithTimeout(o.ctx, tellTime)
		defer cancel()
		_, _ = TellMethod.Call(ctx, o.ep, p, Tell{Facts: facts})
	})
}

func (o *Overlay) serveTell(ctx context.Context, from peerid.Peer, req Tell) (Empty, error) {
	o.absorbPushed(ctx, from, req.Facts)
	return Empty{}, nil
}

// absorbPushed takes the near ones of the facts that we did not ask for. Far records enter
// unchecked, so they are taken only from partners of our own choosing.
func (o *Overlay) absorbPushed(request context.Context, from peerid.Peer, facts []Fact) {
	if len(facts) == 0 || o.Distrusted(from.ID) {
		return
	}
	var near []Fact
	o.mu.Lock()
	for _, f := range facts[:min(len(facts), 2*nearRanks)] {
		switch pos := o.Place(f.Record.Peer); {
		case o.idle(f, pos):
		case f.Record.Peer.ID == o.id:
			// An eviction that our view cannot confirm is believed only from a neighbour that we ask.
			f.Evicted = f.Evicted && o.steady() && o.enoughVotes(f.Votes, o.self.Pos)
			near = append(near, f)
		case o.table.rank(o.self.Pos, pos) < nearRanks:
			near = append(near, f)
		}
	}
	o.mu.Unlock()
	o.absorb(from, near, pushedBy(request))
}
