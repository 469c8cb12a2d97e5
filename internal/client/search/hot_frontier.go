package search

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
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
	// folded are the lanes whose newest records are at the home.
	folded []wire.Folded
}

// floor returns the lowest ID above every unread one, and false if nothing is unread.
func (f *frontier) floor() (posting.ID, bool) {
	if len(f.sources) == 0 {
		return f.low, false
	}
	return f.sources[0].high.Next(), true
}

// advance moves a source past a page and adds the shards that the page leads to. It reports
// whether it left the last moments of some lanes unread.
func (f *frontier) advance(got reading, now time.Time) (lagged bool) {
	from := got.from
	f.sources = slices.DeleteFunc(f.sources, func(s *source) bool { return s == from })
	if got.relayed {
		f.lowerAll(got.floor)
	}
	if from.first && !got.relayed {
		f.dropUnlisted(got)
	}
	if len(got.folded) > 0 && from.shard.IsHome() {
		f.folded = append(f.folded, got.folded...)
		f.sources = slices.DeleteFunc(f.sources, func(s *source) bool { return !f.trim(s) })
		slices.SortStableFunc(f.sources, func(a, b *source) int { return b.high.Compare(a.high) })
	}
	if below, ok := got.floor.Previous(); ok {
		f.add(source{shard: from.shard, high: below, again: true})
	}
	return f.follow(from.shard, from.high, got.handovers, now)
}

// awaitsHome reports whether its first page has yet to come.
func (f *frontier) awaitsHome() bool {
	return slices.ContainsFunc(f.sources, func(s *source) bool { return s.first })
}

// dropUnlisted forgets the lanes that were expected and that the home's page lacks. Any below it come with the next.
func (f *frontier) dropUnlisted(got reading) {
	unlisted := func(s shard.Shard) bool { return s.IsLane() && !slices.Contains(got.handovers, s.Lanes()) }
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

// follow adds the shards that a parent's hand-overs lead to, from an ID downwards, and reports as advance does.
func (f *frontier) follow(parent shard.Shard, from posting.ID, handovers []shard.Handover, now time.Time) (lagged bool) {
	for _, h := range handovers {
		high := from
		if h.LaneBits > 0 && h.Range.Start > posting.OrderAt(now) && !f.future {
			continue
		}
		if h.LaneBits > 0 {
			limit := now.Add(posting.ClockSlack)
			if 1<<h.LaneBits > someLanes {
				limit, lagged = now.Add(-laneLag), true
			}
			high = lower(high, posting.LastAt(posting.OrderAt(limit)))
		}
		f.open(parent.Children(h), high)
	}
	return lagged
}

// open adds those of some shards that are new to it, from an ID downwards.
func (f *frontier) open(shards []shard.Shard, high posting.ID) {
	for _, s := range shards {
		if !f.seen[s] {
			f.seen[s] = true
			f.add(source{shard: s, high: high})
		}
	}
}

func (f *frontier) add(s source) {
	if len(f.only) > 0 && len(s.mayHold(f.only)) == 0 {
		return
	}
	if f.trim(&s) {
		at := sort.Search(len(f.sources), func(i int) bool { return f.sources[i].high.Compare(s.high) < 0 })
		f.sources = slices.Insert(f.sources, at, &s)
	}
}

// trim lowers a source to the newest ID that only it can have, and reports whether any is left.
func (f *frontier) trim(s *source) bool {
	for _, folded := range f.folded {
		if s.shard.IsLane() && s.shard.Lanes() == folded.Lanes && !slices.Contains(folded.Except, s.shard.Lane) {
			s.high = lower(s.high, posting.LastAt(folded.From-1))
		}
	}
	newest, ok := s.shard.Newest(s.high)
	s.high = newest
	return ok && newest.Compare(f.low) >= 0
}
