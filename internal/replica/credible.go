package replica

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/shard"
)

// bearOut reports whether an honest replica with about these contents could have made a hand-over,
// and it would cost readers little if none did. Lanes begin no later than the given order.
func (c contents) bearOut(h shard.Handover, latest uint64) bool {
	if h.LaneBits == 0 {
		split := slices.ContainsFunc(c.handovers, func(held shard.Handover) bool { return held.LaneBits == 0 })
		return quorum.Count(c.own, grounds(h)) >= shard.Capacity/3 && (split || len(c.own) > shard.Capacity*3/4)
	}
	beside := c.lanesBeside(h.Range)
	return h.Range.Start <= latest && h.LaneBits <= max(beside, firstLaneBits) && (beside > 0 || c.flareIn(h.Range, coolRate/2))
}

// allow reports whether these contents leave it possible that an honest replica made a hand-over. Two liars cannot be told from the
// survivors of a true quorum, so only what cannot be true may be refused. Unless the hand-over was witnessed, lanes may have taken its grounds away.
func (c contents) allow(h shard.Handover, latest uint64, witnessed bool) bool {
	if h.LaneBits > 0 {
		first := h.LaneBits <= firstLaneBits && (!witnessed || c.flareIn(h.Range, coolRate/5))
		return h.Range.Start <= latest && (first || c.lanesBeside(h.Range) > 0)
	}
	// Only lanes take away the newer half that a shard keeps when it splits.
	later := grounds(h)
	kept := quorum.Count(c.own, later) + quorum.Count(c.handed, func(id posting.ID) bool { return later(c.shard.OrderOf(id)) })
	return kept >= shard.Capacity/3 ||
		!witnessed && slices.ContainsFunc(c.handovers, func(held shard.Handover) bool { return held.LaneBits > 0 && later(held.Range.Start) })
}

// couldHave reports whether a hand-over is worth asking its children about. More lanes than a home first gives follow others.
func (c contents) couldHave(h shard.Handover, latest uint64) bool {
	return h.LaneBits == 0 || c.allow(h, latest, false)
}

// withChildrenBearOut judges a hand-over whose children hold some records, which may be those that called for it. If it is needed,
// one is enough, since it may be a saved post. Otherwise a liar must pay for it with as many posts as would get it made in earnest.
func (c contents) withChildrenBearOut(h shard.Handover, moved int, latest uint64, needed bool) bool {
	switch {
	case moved == 0 || !c.couldHave(h, latest):
		return false
	case needed || c.bearOut(h, latest):
		return true
	case h.LaneBits > firstLaneBits:
		return moved >= fillOf(h)
	case h.LaneBits > 0:
		return moved >= surge/2
	}
	beforeTies := slices.ContainsFunc(c.handovers, func(held shard.Handover) bool { return held.IsTie() && held.Range.Start > h.Range.Last() })
	return moved >= shard.LeastTies || beforeTies || c.allow(h, latest, false)
}

// grounds returns a test for the orders of the records that call for a split. A shard that splits keeps its newer half, so
// nobody can send its coming posts away like this. Only a single order may take more than half along, and nothing else.
func grounds(h shard.Handover) func(order uint64) bool {
	return func(order uint64) bool { return order > h.Range.Last() || h.Range == shard.RangeAt(order, 64) }
}

// lanesBeside returns the most lane bits that a range, or the one before it, has been given.
func (c contents) lanesBeside(r shard.Range) (bits uint8) {
	for _, held := range c.handovers {
		if held.Range == r || held.Range.Last()+1 == r.Start {
			bits = max(bits, held.LaneBits)
		}
	}
	return bits
}

// flareIn reports whether posts came at some rate a second for as long as a surge takes at the cool rate, in a range or just before it.
func (c contents) flareIn(r shard.Range, rate int) bool {
	const within = uint64(surge * time.Second / coolRate / time.Microsecond)
	for i, posts := 0, rate*surge/coolRate; i+posts < len(c.own); i++ {
		if first, last := c.own[i], c.own[i+posts]; last-first <= within && r.Overlaps(first, last+uint64(remembered.Microseconds())) {
			return true
		}
	}
	return false
}

// fill reports whether there are enough records in the range of some lanes to call for that many.
func (c contents) fill(h shard.Handover) bool {
	return h.LaneBits > 0 && quorum.Count(c.own, h.Range.Contains) >= fillOf(h)
}

func fillOf(lanes shard.Handover) int { return shard.LaneRate << lanes.LaneBits / 8 }
