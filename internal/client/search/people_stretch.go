package search

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
)

// maxStretch is the most people that are asked for at once. So many profiles of a usual size fit a replica's page.
const maxStretch = 50

// A list of people is in the order of their keys, and is read in stretches of as many as a replica ranks
// at once: some thousands. Each stretch is shown nearest first.

// bookmark is where a list goes on: at high, or if past is set, after that rank in the stretch from high down to low.
type bookmark struct {
	high, low posting.ID
	past      shard.Rank
}

var listStart = bookmark{high: shard.Top()}

type person struct {
	*posting.Record
	rank shard.Rank
}

// stretch is the outcome of reading from a bookmark.
type stretch struct {
	coverage
	from   bookmark
	people []person
	// next is where the list goes on after all of them, or nil at its end.
	next *bookmark
}

func (r *Reader) readStretch(ctx context.Context, list shard.List, from bookmark, want int) stretch {
	s, matcher, resumed := stretch{from: from}, list.After(from.past), !from.past.IsZero()
	var horizon shard.Rank
	// A stretch that was begun must be ranked to its end, which may take several shards.
	for high := from.high; ; high, _ = s.floor.Previous() {
		pool := r.newPool(list.Shard, matcher, from.low, high)
		pool.upgrade = r.newestSeen
		doubtful, gap := s.doubtful, s.gap
		s.coverage = r.scanPeople(ctx, list.Shard, pool, min(want, maxStretch), from == listStart)
		if s.doubtful, s.gap = s.doubtful || doubtful, joinGaps(s.gap, gap); !s.progressed {
			s.floor = from.low // whatever has arrived
		}
		s.doubtful = !r.addUnlisted(ctx, pool, s.floor) || s.doubtful
		for _, record := range s.undisputed(pool, s.floor) {
			rank, _ := matcher.Rank(record)
			s.people = append(s.people, person{record, rank})
		}
		if horizon = nearer(horizon, pool.horizon); !resumed || !s.finished || s.floor == from.low {
			break
		}
	}
	if resumed && !s.finished || !s.progressed && len(s.people) == 0 && from != listStart {
		s.people, s.next = nil, &from
		return s
	}
	s.people = slices.DeleteFunc(s.people, func(p person) bool { return nearer(horizon, p.rank) != p.rank })
	slices.SortFunc(s.people, func(a, b person) int { return a.rank.Compare(b.rank) })
	if below, ok := s.floor.Previous(); !horizon.IsZero() {
		s.next = &bookmark{high: from.high, low: s.floor, past: horizon}
	} else if ok {
		s.next = &bookmark{high: below}
	}
	return s
}

// before returns where the list goes on if its first n people have been shown.
func (s *stretch) before(n int, list shard.List) bookmark {
	switch {
	case n == 0:
		return s.from
	case !list.Ranks():
		below, _ := s.people[n-1].ID.Previous()
		return bookmark{high: below}
	}
	return bookmark{high: s.from.high, low: s.floor, past: s.people[n-1].rank}
}

func (r *Reader) scanPeople(ctx context.Context, home shard.Shard, pool *pool, want int, first bool) coverage {
	s := &scan{Reader: r, home: home, pool: pool, want: want, slack: hot.PageSlack, giveUp: r.stuckAt(time.Now())}
	if first {
		s.lookUpFirstPage(ctx)
	}
	return s.run(ctx)
}
