package search

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// finder is one way of answering quests.
type finder func(context.Context, quest) finding

const (
	// partsAtOnce bounds the parts of a union that are under way. More would only queue on a member's uplink.
	partsAtOnce = maxReads
	// One part in stragglers is not waited for before the others are asked again. Among hundreds, some are always slow.
	stragglers = 10
)

// union finds what any of its parts does. Each is first asked for a share of the page. Those that may have more
// for it are then asked again, down to the last result so far. No part reads on once the others have filled the page above it.
func union(parts []finder, share func(want int) int) finder {
	if len(parts) == 1 {
		return parts[0]
	}
	return func(ctx context.Context, q quest) finding {
		u := &uniting{quest: q, parts: parts, found: make([]finding, len(parts)), mostHeard: make(chan struct{}), places: make(chan struct{}, partsAtOnce)}
		first := q
		first.want, first.enough = share(q.want), u.bar
		heard := make(chan int, len(parts))
		for _, i := range rand.Perm(len(parts)) { // if time runs out, the next page reaches others
			u.start(ctx, func() {
				u.hear(i, parts[i](ctx, first))
				heard <- i
			})
		}
		<-u.mostHeard
		for range parts {
			u.readOn(ctx, <-heard)
		}
		u.work.Wait()
		// A straggler's tombstones may have taken results away.
		for ctx.Err() == nil && slices.ContainsFunc(u.found, func(f finding) bool { return f.mayHaveMore(u.bar()) }) {
			for i := range parts {
				u.readOn(ctx, i)
			}
			u.work.Wait()
		}
		return unite(u.found, q)
	}
}

func whole(want int) int { return want }

type uniting struct {
	quest
	parts             []finder
	places, mostHeard chan struct{}
	work              sync.WaitGroup

	// mu guards what follows. Only a part's own goroutine sets its finding.
	mu    sync.Mutex
	found []finding
	heard int
	// last is the ID of the last result of a full page, or zero, as of the findings so far unless stale.
	last  posting.ID
	stale bool
}

// start waits for a place first, so that the parts that wait take no memory. Once time is up a part
// only gives its account, for which it need not wait for a busy processor again.
func (u *uniting) start(ctx context.Context, ask func()) {
	if ctx.Err() != nil {
		ask()
		return
	}
	u.places <- struct{}{}
	u.work.Go(func() {
		defer func() { <-u.places }()
		ask()
	})
}

func (u *uniting) hear(part int, f finding) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.found[part], u.stale = f, true
	if u.heard++; u.heard == len(u.parts)-len(u.parts)/stragglers {
		close(u.mostHeard)
	}
}

// readOn starts to ask a part for the rest of what it may have for the page.
func (u *uniting) readOn(ctx context.Context, part int) {
	if ctx.Err() != nil {
		return
	}
	f, rest := u.found[part], u.quest
	if rest.low = u.bar(); f.mayHaveMore(rest.low) {
		rest.high, _ = f.floor.Previous()
		rest.want, rest.enough = max(u.want-len(f.results), 1), u.bar
		u.start(ctx, func() { u.hear(part, f.followedBy(u.parts[part](ctx, rest))) })
	}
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

func (f finding) mayHaveMore(bar posting.ID) bool { return f.finished && f.floor.Compare(bar) > 0 }
