// Package handover decides when a shard hands records over, which hand-overs a replica signs,
// and which of its partners' it copies. It does no I/O, and is told the time.
package handover

import (
	"slices"

	"github.com/murmur-search/murmur/internal/data/shard"
)

// Contents is what a replica holds of one shard.
type Contents struct {
	Shard    shard.Shard
	Capacity int
	// Handovers come latest end first, and the records' Orders ascending.
	Handovers []shard.Handover
	Orders    []uint64
}

// Split returns the range that the shard hands over next, if it is overfull.
func (c Contents) Split() (h shard.Handover, full bool) {
	own, ahead := make([]uint64, 0, len(c.Orders)), c.Handovers
	for _, order := range slices.Backward(c.Orders) {
		for len(ahead) > 0 && ahead[0].Range.Start > order {
			ahead = ahead[1:]
		}
		if len(ahead) == 0 || !ahead[0].Range.Contains(order) {
			own = append(own, order)
		}
	}
	slices.Reverse(own)
	return c.Shard.NextHandover(own, c.Handovers, c.Capacity)
}

// CallsFor reports whether a range is the very one that this replica would hand over.
// It disregards rivals of the range, or one that only this replica holds could keep the shard from ever splitting.
func (c Contents) CallsFor(h shard.Handover) bool {
	c.Handovers = slices.DeleteFunc(slices.Clone(c.Handovers), func(held shard.Handover) bool {
		return held.Range.Overlaps(h.Range.Start, h.Range.Last())
	})
	next, full := c.Split()
	return full && next == h
}
