package search

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// Any lane of an epoch may hold the newest match, so a reader asks them all at once, each for its share of the page.
// But a term with many lanes has so many new posts that a few lanes mostly fill a page that proves itself. So a read
// of the present begins with a sample, and the other lanes are spare until that falls short.

const (
	// fewLanes are the sample for one term. Each further term doubles it.
	fewLanes = 4
	// Up to someLanes are read as quickly as a home is, and more with as few bytes as will do.
	someLanes = 8
	// A page of several terms is likely to reach back by pageSpan.
	pageSpan = time.Minute
)

// sampling says which lanes of the present are read first.
type sampling struct {
	// size is 0 if all are, and offset picks them.
	size   int
	offset uint64
}

// samplingFor draws the lanes, so that readers spread over all. Roots draw alike within a tick, since a relay mixes its
// parents' pages by what they share. Holders vote only if the roots' samples have fallen short.
func (s *scan) samplingFor(high posting.ID) sampling {
	now := s.Verifier.Now()
	switch {
	case s.proofs || len(s.doubted) > 0 || high.Order() < posting.OrderAt(now.Add(-hot.NotYetDue/2)):
		return sampling{}
	case s.relaying:
		return sampling{s.lanesAtOnce, uint64(now.UnixNano()/int64(hot.Tick)) * fewLanes}
	}
	s.draw = cmp.Or(s.draw, uint64(now.UnixMicro()))
	return sampling{fewLanes << min(max(len(s.pool.matcher.Terms())-1, 0), 4), s.draw}
}

// expect adds the lanes at the top of the scan before the home has shown them, on the word of the map or of one
// contact. They are only read sooner than the home would have them be.
func (p *progress) expect() {
	now := p.Verifier.Now()
	top, span := min(p.high.Order(), posting.OrderAt(now)), hot.NotYetDue
	width := shard.WidthAt(p.hints.get(p.home.Home).lanes, top)
	if p.takesGuess() {
		width = max(width, p.width)
	}
	if len(p.pool.matcher.Terms()) > 1 {
		span = pageSpan
	}
	lanes := []shard.Handover{shard.Lanes(top, width), shard.Lanes(top-min(top, uint64(span.Microseconds())), width)}
	if width == 0 || p.proofs || !p.awaitsHome() || !p.home.Allows(lanes[0]) {
		return
	}
	p.pool.noteWidths(lanes)
	known := slices.Clone(p.sources)
	p.follow(p.home, p.high, lanes, now)
	for _, src := range p.sources {
		src.expected = src.expected || !slices.Contains(known, src)
	}
}

// takesGuess reports whether lanes are read before any contact has answered. A crowd that has relays would swamp them.
func (s *scan) takesGuess() bool {
	hasRelays := s.hints.get(s.home.Home).isRelayed() || s.relays && s.Rumours.Reach(s.query(), time.Now()) > 0
	return len(s.given) == 0 && !hasRelays
}

func isSampled(s *source) bool { return s.sampled }

// holdsSpare reports whether the lanes of the sample that have yet to answer are likely to fill the page.
// A root has no use for any other page.
func (p *progress) holdsSpare() bool {
	awaited := quorum.Count(p.sources, isSampled)
	return p.relaying || awaited > 0 && len(p.notYetDue())*(p.lanesRead+awaited) >= p.least()*p.lanesRead
}

// likelyFromLanes is how many matches the lanes under way will bring, by those that have answered. Until one has,
// they are taken to fill the page: the home has only older posts, and so says nothing of theirs.
func (p *progress) likelyFromLanes() int {
	awaited := quorum.Count(p.sources, func(s *source) bool { return s.reading && s.shard.IsLane() })
	if p.lanesRead == 0 {
		return min(awaited, 1) * p.want
	}
	return awaited * p.foundInLanes / p.lanesRead
}

// isCostly reports whether a lane is one of more than a crowd could read.
func (s *source) isCostly() bool { return s.among > someLanes && !s.sampled }

// awaitsRelays reports whether costly lanes are to wait. A crowd that comes at once has no relays when it first asks,
// and would swamp the lanes from which the holders make its page. So a reader first asks the contacts once more.
func (p *progress) awaitsRelays(ctx context.Context, holdsSpare bool) bool {
	if next := p.sources[0]; p.mayAskAgain && !p.awaitsHome() && next.isCostly() && (!next.spare || !holdsSpare) {
		p.mayAskAgain = false
		if routes, relayed := p.askForRelays(ctx); relayed {
			p.routes, p.sources = routes, slices.Insert(p.sources, 0, &source{shard: p.home, high: p.high, first: true})
		}
	}
	return p.mayAskAgain || p.relays && p.awaitsHome()
}

// joinsWave reports whether a lane is read beside the shards that are under way, however many they are. A read with
// grace takes a few at a time, or its requests would time out in its own link's queue.
func (p *progress) joinsWave(ctx context.Context, src *source) bool {
	if graceOf(ctx) > 0 && p.running >= someLanes {
		return false
	}
	if src.shard.LaneBits > 0 { // those of earlier releases took turns, so the newest few mostly hold the page
		return p.running < fewLanes || p.lanesRead >= fewLanes
	}
	if _, wasRead := p.markingReads[src.shard]; wasRead && !src.again { // proofs are needed from all that have marked
		return true
	}
	// A lane's second page waits for the others' first, which mostly make it needless.
	isFellow := func(s *source) bool { return s.reading && s.again == src.again && s.shard.Range == src.shard.Range }
	return src.expected || src.first && !p.relaying || src.shard.IsLane() && slices.ContainsFunc(p.sources, isFellow)
}

// mayRead takes a read from a relay's ration. Costly lanes and their proofs count a quarter, or no vote could cover
// a wide term that has fallen silent.
func (p *progress) mayRead(src *source) bool {
	return p.ration == nil || p.relaying && (src.isCostly() || p.proofs) && src.shard.Lane%fewLanes != 0 || p.ration()
}

// likelyShare is an even share of a page and two standard deviations.
func likelyShare(page, among int) int {
	even := float64(page) / float64(among)
	return min(page, int(math.Ceil(even+2*math.Sqrt(even))))
}

// lowFor returns the ID down to which a source is read. A lane's records lie between those of the others, so once
// there are enough results, it is asked only for what could displace one.
func (p *progress) lowFor(src *source, results []*posting.Record) posting.ID {
	spare := p.want / 8 // another lane may hold the tombstones of some
	if !src.shard.InLane() || p.relaying || len(results)-spare < p.want {
		return p.low
	}
	return higher(p.low, lower(results[p.want+spare-1].ID, src.high))
}

// noteWidths takes hand-overs that a home has shown, or is expected to.
func (p *pool) noteWidths(handovers []shard.Handover) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, h := range handovers {
		if h.Width > 0 && !slices.Contains(p.widths, h) {
			p.widths = append(p.widths, h)
		}
	}
}

// sendsTo reports whether a record of some order goes to a shard by any width that is known for its epoch, or none is.
func (p *pool) sendsTo(s shard.Shard, order uint64) bool {
	if !s.InLane() || s.LaneBits > 0 {
		return s.Spans(order)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	leadsThere := func(h shard.Handover) bool { return p.home.Child(h, order).Lane == s.Lane }
	known := shard.Covering(p.widths, order)
	return s.Spans(order) && (len(known) == 0 || slices.ContainsFunc(known, leadsThere))
}
