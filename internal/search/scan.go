package search

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// maxReads bounds the shards that one scan reads at a time, and maxSources those it knows of.
	maxReads   = 64
	maxSources = 8192
	// readsPerScan is what fits the upload budget, and is enough for 500,000 postings. A relay's
	// scans are anyone's to ask for, so they get far fewer.
	readsPerScan, readsPerRefresh = 400, 40
	// typicalChild is the number of records in a range that was handed over.
	typicalChild = shard.Capacity / 3
	// fewLanes are all read at once. Of more, the first read are those whose turn was laneLag ago,
	// because later posts are still on their way.
	fewLanes = 4
	laneLag  = 700 * time.Millisecond
)

// scan reads one term, newest first, through its home and every shard that the home leads to.
type scan struct {
	*Reader
	home shard.Shard
	pool *pool
	want int
	// slack is how many more are asked for, so that pages a few writes apart still overlap in a full one.
	slack int
	// proofs asks for shadows in full.
	proofs bool
	// have are the records that need not be sent again.
	have []wire.Ref
	// routes, if set, is a lookup of the home that is already under way.
	routes <-chan overlay.Route
	// relays lets the first page come from relays.
	relays bool
	// relaying says that this is a relay's refresh, and lone that one parent's page will probably prove itself.
	relaying, lone bool
	// crowded says that the term has so many readers that each should take its records only once.
	crowded bool
	// responded and deep, if set, are called when the home has answered, and if many more shards must be read.
	responded, deep func()
}

// coverage says how far a scan can vouch for its pool.
type coverage struct {
	// responded says that a quorum of the home answered, and responders are those that did.
	responded  bool
	responders []transport.ID
	// progressed says that every due match from floor upwards is in the pool, and finished that this is enough.
	progressed, finished bool
	floor                posting.ID
	// doubtful says that some of that rests on replicas that may lack posts.
	doubtful bool
	// asOf is the time before which the posts that it vouches for were saved.
	asOf  time.Time
	marks map[wire.Mark]bool
	// disputed are results that a mark bears on, whose proof did not come in time.
	disputed []*posting.Record
}

func (c coverage) whole() bool { return c.finished && !c.doubtful }

// source is the unread rest of a shard.
type source struct {
	shard   shard.Shard
	high    posting.ID
	reading bool
	first   bool
}

type reading struct {
	from *source
	gathered
}

func (s *scan) run(ctx context.Context) coverage {
	c := s.cover(ctx)
	if !s.proofs {
		c.disputed = s.settleDisputes(ctx, c)
		c.doubtful = c.doubtful || len(c.disputed) > 0
	}
	// A dispute may have cost the page a result.
	for c.whole() && c.floor != s.pool.low && len(s.pool.results(c.floor)) < s.want {
		below, _ := c.floor.Previous()
		rest := &scan{Reader: s.Reader, home: s.home, pool: s.pool, want: s.want, slack: s.slack, proofs: true}
		more := rest.coverFrom(ctx, s.pool.low, below)
		if c.finished, c.doubtful = more.finished, more.doubtful; more.progressed {
			c.floor = more.floor
		}
	}
	return c
}

func (s *scan) cover(ctx context.Context) coverage { return s.coverFrom(ctx, s.pool.low, s.pool.high) }

// coverFrom reads the sources with the highest unread IDs until enough results lie above them all.
func (s *scan) coverFrom(ctx context.Context, low, high posting.ID) coverage {
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	c := coverage{asOf: time.Now(), marks: map[wire.Mark]bool{}}
	f := frontier{low: low, sources: []*source{{shard: s.home, high: high, first: true}}, seen: map[shard.Shard]bool{}}
	done := make(chan reading, maxReads)
	allowance := readsPerScan
	if s.relaying {
		allowance = readsPerRefresh
	}
	for running, scanned := 0, 0; ; running-- {
		floor, more := f.floor()
		c.floor, c.progressed = floor, floor.Compare(high) <= 0
		results := s.pool.results(low)
		if c.finished = !more || len(results) >= s.want && results[s.want-1].ID.Compare(floor) >= 0; c.finished {
			return c
		}
		width := s.width(len(results), scanned, f.sources[0])
		if width > fewLanes && len(f.sources) > fewLanes && s.deep != nil {
			s.deep()
		}
		for _, src := range f.sources {
			if running >= width || allowance == 0 || len(results) >= s.want && src.high.Compare(results[s.want-1].ID) < 0 {
				break
			}
			if !src.reading {
				src.reading, running, allowance = true, running+1, allowance-1
				g := s.newGather(src, low, len(results), width)
				reads.Go(func() { done <- reading{src, g.run(ctx)} })
			}
		}
		if running == 0 {
			return c
		}
		got := <-done
		if got.from.first {
			c.responded, c.responders = got.ok, got.responders
			if got.ok && s.responded != nil {
				s.responded()
			}
		}
		if !got.ok {
			return c
		}
		scanned += got.scanned
		c.doubtful = c.doubtful || got.doubtful
		for _, mark := range got.marks {
			c.marks[mark] = true
		}
		if f.advance(got, s.Verifier.Now()) {
			got.asOf = earlier(got.asOf, time.Now().Add(-laneLag-posting.ClockSlack-time.Second))
		}
		c.asOf = earlier(c.asOf, got.asOf)
		if len(f.sources) > maxSources {
			return c
		}
	}
}

// width is how many shards it will probably take to fill the page, at the rate of matches so far.
func (s *scan) width(found, scanned int, next *source) int {
	needed := float64(max(s.want-found, 0)*scanned) / math.Max(float64(found), 0.25) / typicalChild
	least := 1
	if next.shard.LaneBits > 0 {
		least = fewLanes
	}
	return min(max(int(math.Ceil(1.5*needed)), least), maxReads)
}

// frontier is the sources that are not yet read to the end, highest first.
type frontier struct {
	low     posting.ID
	sources []*source
	seen    map[shard.Shard]bool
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
	if below, ok := got.floor.Previous(); ok {
		f.add(from.shard, below)
	}
	for _, h := range got.handovers {
		high := from.high
		if h.LaneBits > 0 {
			limit := now.Add(posting.ClockSlack)
			if 1<<h.LaneBits > fewLanes {
				limit, lagged = now.Add(-laneLag), true
			}
			high = lower(high, posting.LastAt(posting.OrderAt(limit)))
		}
		for _, child := range from.shard.Children(h) {
			if !f.seen[child] {
				f.seen[child] = true
				f.add(child, high)
			}
		}
	}
	slices.SortStableFunc(f.sources, func(a, b *source) int { return b.high.Compare(a.high) })
	return lagged
}

func (f *frontier) add(s shard.Shard, high posting.ID) {
	if newest, ok := s.Newest(high.Order()); ok {
		if high = lower(high, posting.LastAt(newest)); high.Compare(f.low) >= 0 {
			f.sources = append(f.sources, &source{shard: s, high: high})
		}
	}
}

// settleDisputes asks for the proofs behind the marks that bear on results, and returns the results
// that stay in dispute.
func (s *scan) settleDisputes(ctx context.Context, c coverage) []*posting.Record {
	floor := s.pool.low
	if c.progressed {
		floor = c.floor
	}
	results := s.pool.results(floor)
	disputed := slices.DeleteFunc(results, func(r *posting.Record) bool { return !c.marks[wire.MarkOf(r.ID)] })
	if len(disputed) == 0 {
		return nil
	}
	proof := &scan{Reader: s.Reader, home: s.home, pool: s.pool, want: math.MaxInt32, proofs: true}
	if proof.coverFrom(ctx, disputed[len(disputed)-1].ID, disputed[0].ID).whole() {
		return nil
	}
	return disputed
}

// undisputed returns the pool's results from a floor upwards, less those in dispute.
func (c coverage) undisputed(p *pool, floor posting.ID) []*posting.Record {
	return slices.DeleteFunc(p.results(floor), func(r *posting.Record) bool { return slices.Contains(c.disputed, r) })
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
