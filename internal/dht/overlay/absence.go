package overlay

import (
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/dht/standing"
)

// Every nap is an eviction, and a full table holds 1,789 members. So beyond distantRanks an eviction travels without
// its votes: in a digest's sums, or else as the member's tag. A tag is only a hint, which a ping must bear out.

const (
	// distantRanks is well past every member that a replica set, a vote or a roll call has to do with.
	distantRanks = 64
	// firstChecks is how many hints of one reply are checked at once. The number doubles while most prove true.
	firstChecks = 4
)

// tableChangedAt is tableChanged for one member. The overlay's user does not wait for distant ones.
func (o *Overlay) tableChangedAt(e *entry) {
	if o.tableChangedQuietly(); o.table.rank(o.self.Pos, e.pos) < distantRanks {
		o.changed.Raise()
	}
}

// absentees returns the members that a partner says are evicted.
func (o *Overlay) absentees(span Span, tags []uint32) (absent []change) {
	if len(tags) == 0 || o.level() == standing.CutOff {
		return nil
	}
	slices.Sort(tags)
	for e := range o.table.within(span.Arc) {
		if _, named := slices.BinarySearch(tags, uint32(e.tag(span))); named && !o.isNear(e.pos) {
			absent = append(absent, change{entry: e})
		}
	}
	return absent
}

// checkChanges makes those that a ping bears out. It gives up on a list that is mostly false.
func (o *Overlay) checkChanges(changes []change) {
	for size := firstChecks; len(changes) > 0; size = min(2*size, maxSuspects) {
		batch := changes[:min(size, len(changes))]
		present, began := make([]bool, len(batch)), o.clock.Elapsed()
		var pings sync.WaitGroup
		for i, c := range batch {
			pings.Go(func() {
				status, err := o.ping(o.ctx, c.Peer, o.grace())
				present[i] = status.Member || err != nil && answered(err)
			})
		}
		pings.Wait()
		if o.ctx.Err() != nil || o.clock.Elapsed()-began > o.grace()+lateBy {
			return // the silence may have been ours
		}

		refuted := 0
		o.mu.Lock()
		for i, c := range batch {
			if present[i] != c.back {
				refuted++
			} else if o.level() != standing.CutOff {
				o.apply(c)
			}
		}
		o.mu.Unlock()
		if changes = changes[len(batch):]; 2*refuted > len(batch) {
			return
		}
	}
}
