package search

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
)

// frontier is the sources that are not yet read to the end, highest first.
type frontier struct {
	low     posting.ID
	sources []*source
	seen    map[shard.Shard]bool
	// only, if set, are the IDs that matter. A shard that can hold none of them is no source.
	only []posting.ID
	// future has lanes read that have yet to begin. They hold no due post, but may while a relay still serves its page.
	future bool
	sample sampling
}

// floor returns the lowest ID above every unread one, and false if nothing is unread.
func (f *frontier) floor() (posting.ID, bool) {
	if len(f.sources) == 0 {
		return f.low, false
	}
	return f.sources[0].high.Next(), true
}

// advance moves a source past a page and adds the shards that the page leads to.
func (f *frontier) advance(got reading, now time.Time) {
	from := got.from
	got.handovers, got.floor = newestOf(from.shard, got.handovers, got.floor)
	f.sources = slices.DeleteFunc(f.sources, func(s *source) bool { return s == from })
	if got.relayed {
		f.lowerAll(got.floor)
	}
	if from.first && !got.relayed {
		f.dropUnlisted(got)
	}
	if below, ok := got.floor.Previous(); ok {
		f.add(source{shard: from.shard, high: below, again: true})
	}
	f.follow(from.shard, from.high, got.handovers, now)
}

// newestOf cuts a page off above the hand-overs that would lead to more shards than a scan can read.
func newestOf(parent shard.Shard, handovers []shard.Handover, floor posting.ID) ([]shard.Handover, posting.ID) {
	handovers = slices.SortedFunc(slices.Values(handovers), func(a, b shard.Handover) int { return byEnd(b, a) })
	shards := 0
	for i, h := range handovers {
		if shards > maxSources/4 && byEnd(h, handovers[i-1]) < 0 {
			_, unlisted := parent.Between(0, h.Range.Last())
			return handovers[:i], higher(floor, unlisted.Next())
		}
		shards += max(h.Lanes(), 1)
	}
	return handovers, floor
}

// awaitsHome reports whether its first page has yet to come.
func (f *frontier) awaitsHome() bool {
	return slices.ContainsFunc(f.sources, func(s *source) bool { return s.first })
}

// dropUnlisted forgets the lanes that were expected and that the home's page lacks. Any below it come with the next.
func (f *frontier) dropUnlisted(got reading) {
	unlisted := func(s shard.Shard) bool { return s.IsLane() && s.Lane > shard.WidthAt(got.handovers, s.Range.Start) }
	f.sources = slices.DeleteFunc(f.sources, func(s *source) bool { return unlisted(s.shard) })
	maps.DeleteFunc(f.seen, func(s shard.Shard, _ bool) bool { return unlisted(s) })
}

// lowerAll leaves only what lies below a floor to be read.
func (f *frontier) lowerAll(floor posting.ID) {
	below, ok := floor.Previous()
	if !ok || below.Compare(f.low) < 0 {
		f.sources = nil
	}
	for _, s := range f.sources {
		s.high = lower(s.high, below)
	}
}

// follow adds the shards that a parent's hand-overs lead to, from an ID downwards.
func (f *frontier) follow(parent shard.Shard, from posting.ID, handovers []shard.Handover, now time.Time) {
	for _, h := range handovers {
		switch children := parent.Children(h); {
		case h.Lanes() == 0:
			f.open(from, children...)
		case h.Range.Start > posting.OrderAt(now) && !f.future:
		case len(f.only) > 0:
			for _, id := range f.only {
				if h.Range.Contains(id.Order()) {
					f.open(from, parent.Child(h, id.Order()))
				}
			}
		case h.Width == 0:
			f.open(from, children...)
		case h.Width == shard.WidthAt(handovers, h.Range.Start): // the widest has all the lanes
			f.openLanes(children, lower(from, posting.LastAt(posting.OrderAt(now.Add(posting.ClockSlack)))), now)
		}
	}
}

// open adds those of some shards that are new to it, from an ID downwards.
func (f *frontier) open(high posting.ID, shards ...shard.Shard) {
	for _, s := range shards {
		f.addOnce(source{shard: s, high: high})
	}
}

// openLanes does so for all of a hand-over's.
func (f *frontier) openLanes(lanes []shard.Shard, high posting.ID, now time.Time) {
	n, epoch := len(lanes), lanes[0].Range
	isPresent := f.sample.size > 0 && epoch.Last() > posting.OrderAt(now.Add(-hot.NotYetDue))
	for i := range n {
		src := source{shard: lanes[(f.sample.offset+uint64(i))%uint64(n)], high: high, among: n, spare: isPresent}
		if isPresent && i < f.sample.size && epoch.Start <= posting.OrderAt(now) {
			src.among, src.sampled, src.spare = min(f.sample.size, n), true, false
		}
		f.addOnce(src)
	}
}

func (f *frontier) addOnce(s source) {
	if !f.seen[s.shard] {
		f.seen[s.shard] = true
		f.add(s)
	}
}

func (f *frontier) add(s source) {
	newest, ok := s.shard.Newest(s.high)
	if s.high = newest; !ok || newest.Compare(f.low) < 0 || len(f.only) > 0 && len(s.mayHold(f.only)) == 0 {
		return
	}
	at := sort.Search(len(f.sources), func(i int) bool { return f.sources[i].high.Compare(s.high) < 0 })
	f.sources = slices.Insert(f.sources, at, &s)
}
