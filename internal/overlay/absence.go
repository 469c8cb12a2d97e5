package overlay

import (
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/standing"
)

// Every nap is an eviction, and a full table holds 1,789 members. So beyond distantRanks an eviction travels as
// the member's tag, without its votes. That is only a hint: the member must miss a ping of our own as well.

const (
	// distantRanks is well past every member that a replica set, a vote or a roll call has to do with.
	distantRanks = 64
	// firstAbsences is how many hints of one reply are checked at once. The number doubles while most prove true.
	firstAbsences = 4
)

// tableChangedAt is tableChanged for one member. The overlay's user does not wait for distant ones.
func (o *Overlay) tableChangedAt(e *entry) {
	if o.tableChangedQuietly(); o.table.rank(o.self.Pos, e.pos) < distantRanks {
		o.changed.raise()
	}
}

// absentees returns the members that a partner says are evicted.
func (o *Overlay) absentees(span Span, tags []uint32) (absent []*entry) {
	if len(tags) == 0 || o.level() == standing.CutOff {
		return nil
	}
	slices.Sort(tags)
	for e := range o.table.within(span.Arc) {
		if _, named := slices.BinarySearch(tags, uint32(e.tag(span))); named && !o.isNear(e.pos) {
			absent = append(absent, e)
		}
	}
	return absent
}

// checkAbsences takes out those that are silent. It gives up on a list that is mostly false.
func (o *Overlay) checkAbsences(absent []*entry) {
	for size := firstAbsences; len(absent) > 0; size = min(2*size, maxSuspects) {
		batch := absent[:min(size, len(absent))]
		present, began := make([]bool, len(batch)), o.clock.Elapsed()
		var pings sync.WaitGroup
		for i, e := range batch {
			pings.Go(func() {
				status, err := o.ping(o.ctx, e.Peer, o.grace())
				present[i] = status.Member || err != nil && answered(err)
			})
		}
		pings.Wait()
		if o.ctx.Err() != nil || o.clock.Elapsed()-began > o.grace()+lateBy {
			return // the silence may have been ours
		}

		found := 0
		o.mu.Lock()
		for i, e := range batch {
			if found += btoi(present[i]); !present[i] && o.table.at(e.pos) == e && o.level() != standing.CutOff {
				e.hearsay, e.votes = true, nil
				o.evict(e)
			}
		}
		o.mu.Unlock()
		if absent = absent[len(batch):]; 2*found > len(batch) {
			return
		}
	}
}
