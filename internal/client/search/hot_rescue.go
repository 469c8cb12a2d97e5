package search

import (
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The first page of a silent term takes all of its lanes, and so fails if other queries have swamped any. Their holders
// still serve the reads that a relay's page is made of. So a reader that is turned away asks for relays, crowd or not,
// and takes whichever page comes first. Only the term's plain query does, which makes one tree however many ask.

// rescue is a scan's state in that.
type rescue struct {
	// turnedAway is raised by its reads. It is nil unless relays could serve the scan, and have not been asked to.
	turnedAway async.Signal
	rescued    chan reading
}

func (s *scan) newRescue() rescue {
	if !s.relays || len(s.given) > 0 || !s.pool.matcher.IsPlain(s.home) {
		return rescue{}
	}
	return rescue{async.NewSignal(), make(chan reading)}
}

// isTurnedAway reports whether more holders are busy than a whole page can do without.
func (g *gather) isTurnedAway() bool {
	return quorum.Count(g.Respondents(), func(p *pagePeer) bool { return p.Busy && p.Role == wire.AsReplica }) > 1
}

// needsRescue returns nil while no sample of many lanes has fallen short.
func (p *progress) needsRescue() async.Signal {
	if p.turnedAway == nil || !slices.ContainsFunc(p.sources, (*source).isCostly) || p.holdsSpare() {
		return nil
	}
	return p.turnedAway
}

func (p *progress) startRescue(ctx context.Context) {
	p.turnedAway = nil
	home := &source{shard: p.home, high: p.high, first: true}
	// The lanes may yet make a whole answer, which nothing unproven of this read may enter.
	g := newGather(p.planRead(p.Link(), home, p.low, true), p.anteroom(p.pool))
	g.lookup = p.Overlay.Route(ctx, p.home.Home, lookupFor(wire.Errand{Query: p.query(), TurnedAway: true}))
	g.rescues = true
	p.reads.Go(func() {
		if got := p.drive(ctx, g, false); got.relayed && !got.doubtful {
			async.Send(ctx, p.rescued, reading{home, got, g})
		}
	})
}

func (p *progress) takeRescued(got reading) {
	p.pool.addPage(hot.Page{Matches: got.confirmed})
	p.running++
	p.take(got)
}
