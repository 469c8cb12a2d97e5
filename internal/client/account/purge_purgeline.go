package account

import (
	"cmp"
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// Each request without an until is another purge, and many at once would fill a slow link so that none ended. So one
// that its request could not survey waits while another of its kind lists the author's posts. The newest then goes,
// and stands in for those that it includes.

// place is where a running purge is in that line. The turn guards it.
type place struct {
	begun, lists bool
	// standIn is the id of a purge that began after this one was ordered, and does its work.
	standIn string
	// endSweep is set while it deletes from its place in line.
	endSweep context.CancelFunc
}

// hasLine reports whether one of an author's purges waits. A request's survey would then only add to the load.
func (ps *purges) hasLine(author posting.Key) bool {
	defer ps.takeTurn()()
	return ps.any(author, func(p *purge) bool { return p.Stage == running && !p.begun })
}

func (ps *purges) hasStandIn(p *purge) bool {
	standIn := ps.get(p.standIn)
	return standIn != nil && standIn.Stage == running
}

// startPurges begins those that need not wait. It needs the turn.
func (a *Account) startPurges() {
	waiting := slices.DeleteFunc(a.purges.list(), func(p *purge) bool {
		return p.Stage != running || p.begun || p.replaced.Err() != nil
	})
	slices.SortFunc(waiting, func(a, b *purge) int { return cmp.Compare(b.Accepted, a.Accepted) })
	listing := slices.DeleteFunc(a.purges.list(), func(p *purge) bool { return !p.lists })
	for _, p := range waiting {
		isLike := func(other *purge) bool { return other.isLike(p.purgeOrder) }
		if a.purges.hasStandIn(p) {
			continue
		}
		if p.mayWait() && slices.ContainsFunc(listing, isLike) {
			if !slices.ContainsFunc(waiting, func(other *purge) bool { return other.endSweep != nil && isLike(other) }) {
				a.sweepInLine(p)
			}
			continue
		}
		if p.endSweep != nil {
			p.endSweep()
		}
		p.place, listing = place{begun: true, lists: true}, append(listing, p)
		for _, other := range waiting {
			if !other.begun && p.includes(other.purgeOrder) && !a.purges.hasStandIn(other) {
				other.standIn = p.id()
			}
		}
		a.purges.runners.Go(newPurgeRun(a, p).run)
	}
}

// sweepInLine has the newest that waits delete what shows, since the one before may be held up for a day.
func (a *Account) sweepInLine(p *purge) {
	ctx, cancel := context.WithCancel(p.replaced)
	p.endSweep = cancel
	step := sweepingEarly
	if p.Unchecked {
		step = checking
	}
	run := newPurgeRun(a, p)
	a.purges.runners.Go(func() {
		defer cancel()
		_ = run.take(ctx, step) // another follows
		async.Sleep(ctx, purgePause)
		defer a.purges.takeTurn()()
		p.endSweep = nil
		a.startPurges()
	})
}

// leaveLine lets the next purge go, since what is left of this one may wait for the rate or for a post.
func (a *Account) leaveLine(p *purge) {
	defer a.purges.takeTurn()()
	p.lists = false
	a.startPurges()
}

// doneWith returns the next stages of the orders that a purge has stood in for. It needs the turn.
func (ps *purges) doneWith(p *purge, undecided []posting.ID) (orders []purgeOrder) {
	id := p.id()
	for _, other := range ps.list() {
		if other.standIn == id {
			order := other.done(undecided)
			order.Deleted = int(other.deleted.Load())
			orders = append(orders, order)
		}
	}
	return orders
}
