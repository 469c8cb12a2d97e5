package search

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/posting"
)

// finder is one way of answering quests.
type finder func(context.Context, quest) finding

// partsAtOnce bounds the parts of a union that are under way.
const partsAtOnce = maxReads

// union finds what any of its parts does. Each is first asked for a share of the page. Those that may have more
// for it are then asked again, down to the last result so far. No part reads on once the others have filled the page above it.
func union(parts []finder, share func(want int) int) finder {
	if len(parts) == 1 {
		return parts[0]
	}
	return func(ctx context.Context, q quest) finding {
		u := &uniting{quest: q, found: make([]finding, len(parts))}
		first := q
		first.want, first.enough = share(q.want), u.bar
		u.each(func(i int) finding { return parts[i](ctx, first) })
		for ctx.Err() == nil && slices.ContainsFunc(u.found, u.mayHaveMore) {
			before, bar := slices.Clone(u.found), u.bar()
			u.each(func(i int) finding {
				f, rest := before[i], q
				if !u.mayHaveMore(f) {
					return f
				}
				rest.high, _ = f.floor.Previous()
				rest.low, rest.want, rest.enough = bar, max(q.want-len(f.results), 1), u.bar
				return f.followedBy(parts[i](ctx, rest))
			})
		}
		return unite(u.found, q)
	}
}

func whole(want int) int { return want }

type uniting struct {
	quest
	mu    sync.Mutex
	found []finding
	// last is the ID of the last result of a full page, or zero, as of the findings so far unless stale.
	last  posting.ID
	stale bool
}

// each replaces every part's finding.
func (u *uniting) each(find func(part int) finding) {
	var work errgroup.Group
	work.SetLimit(partsAtOnce)
	for i := range u.found {
		work.Go(func() error {
			f := find(i)
			u.mu.Lock()
			defer u.mu.Unlock()
			u.found[i], u.stale = f, true
			return nil
		})
	}
	_ = work.Wait() // failures are in the findings
}

// bar returns the ID below which no result can get on the page.
func (u *uniting) bar() posting.ID {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.stale {
		u.last, u.stale = posting.ID{}, false
		if results := resultsOf(u.found); len(results) >= u.want {
			u.last = results[u.want-1].ID
		}
	}
	return higher(u.last, u.stopsAt())
}

func (u *uniting) mayHaveMore(f finding) bool { return f.finished && f.floor.Compare(u.bar()) > 0 }
