package search

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Commission is a search for a first page that this peer makes for others.
type Commission struct {
	Home    shard.Shard
	Matcher *shard.Matcher
	// Want results are needed, and Depth at most are reported.
	Want, Depth int
	// Ration says whether one more shard may be read.
	Ration func() bool
	// Lanes are read before the home. LanesAtOnce, if set, is how many of them will fill the page.
	Lanes       []shard.Handover
	LanesAtOnce int
	// Held need not be sent again.
	Held []*posting.Record
}

// Report is the outcome of a commission.
type Report struct {
	hot.Page
	// Sure says that the page is complete as far as it goes, but for its gap, and Finished that this is enough.
	Sure, Finished bool
}

// Commissioned makes a search for others.
func (r *Reader) Commissioned(ctx context.Context, order Commission) Report {
	ctx, cancel := context.WithTimeout(ctx, Deadline)
	defer cancel()
	p := r.newPool(order.Home, order.Matcher, posting.ID{}, shard.Top())
	s := &scan{
		Reader: r, home: order.Home, pool: p, want: order.Want, slack: hot.PageSlack, ration: order.Ration,
		relaying: true, lanesAtOnce: order.LanesAtOnce, width: shard.WidthAt(order.Lanes, posting.OrderAt(r.Verifier.Now())),
	}
	for _, record := range order.Held {
		s.hold(record)
	}
	c := s.run(ctx)
	if !c.progressed {
		return Report{}
	}

	page := hot.PageOf(order.Matcher, c.undisputed(p, c.floor), c.responders)
	page.Floor, page.Cut, page.Gap, page.AsOf = c.floor, !p.horizon.IsZero(), c.gap, c.asOf
	if len(page.Matches) > order.Depth {
		if page.Matches, page.Cut = page.Matches[:order.Depth], order.Matcher.Ranks(); !page.Cut {
			page.Floor = page.Matches[order.Depth-1].ID
		}
	}
	page.Tombstones = p.versions(page.Floor, func(v version) bool { return v.Kind == posting.Tombstone })
	return Report{Page: page, Sure: !c.doubtful || c.awaitsGap(), Finished: c.finished}
}

// Verified returns what a relay has sent, of which some records were held already, with its votes not yet counted.
func (r *Reader) Verified(
	ctx context.Context, home shard.Shard, matcher *shard.Matcher, reply *wire.Page, held []*posting.Record,
) (hot.Page, error) {
	p := r.newPool(home, matcher, posting.ID{}, shard.Top())
	for _, record := range held {
		p.known[refOf(record)] = record
	}
	err := p.takeRelayed(ctx, reply)
	return p.pageOf(reply), err
}

// readOwnCopy takes this peer's page of the home in place of a quorum's, if it is sure. A vote is one of several.
func (p *progress) readOwnCopy(ctx context.Context) {
	i := slices.IndexFunc(p.sources, func(s *source) bool { return s.shard == p.home })
	if i < 0 { // only lanes are asked for proofs
		return
	}
	home := p.sources[i]
	g := newGather(p.planRead(p.Link(), home, p.low, false), p.pool)
	g.Now = time.Now()
	self := quorum.Target{Peer: peerid.Peer{ID: p.Endpoint.ID()}, Records: true}
	reply, err := p.caller(&g.readPlan)(ctx, self)
	if err != nil || !reply.Serving || reply.Body.Partial || p.pool.take(ctx, &reply.Body, p.low, p.high) != nil {
		return
	}
	page := g.ranked([]pageAnswer{{Body: reply.Body}})[0].Body
	got := gathered{
		floor: page.Floor, handovers: page.Handovers, marks: page.Marks, scanned: int(page.Scanned),
		gap: page.Gap, responders: []peerid.ID{self.ID}, asOf: g.Now.Add(-time.Duration(page.AgeMS) * time.Millisecond),
	}
	if !page.Unmarked.IsZero() {
		got.unmarked = []unmarkedPage{g.unmarked(&page)}
	}
	got.confirmed = p.pool.results(page.Floor)
	p.running++
	p.take(reading{home, got, g})
}
