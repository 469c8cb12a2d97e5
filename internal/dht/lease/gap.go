package lease

import (
	"slices"
	"time"
)

// A peer in doubt holds every write that its own set has saved. It can lack only what other sets saved before they
// stopped, and no post is dated much later than it is saved. So a doubt has a date, and newer posts are complete.

const (
	// Overhang is how far past a set's closing the posts that it knew of can be dated. Its last lease must run out,
	// and a hand-over that it signed by then can open lanes for the next minute.
	Overhang = 100 * time.Second
	// gapGrain is how often a date moves while other sets may still be saving. Each move costs a sync.
	gapGrain = 20 * time.Second
)

// Gaps are the Unix times of the newest posts that can be missing for a doubt, and for a break. 0 is not known.
type Gaps struct{ Doubt, Broken int64 }

// openGap returns the date of a gap that other sets may be widening now.
func openGap(wall time.Time) int64 { return wall.Add(Overhang + gapGrain).Truncate(gapGrain).Unix() }

// GapUntil returns the date of the newest post that a partial history can lack as of its lease, or 0 if none is known.
func (h *History) GapUntil() int64 {
	if h.DoubtUntil != 0 && h.Gaps.Doubt == 0 || h.BrokenUntil != 0 && h.Gaps.Broken == 0 {
		return 0
	}
	return max(h.Gaps.Doubt, h.Gaps.Broken)
}

// Redated moves the dates on by a step of the network's time. The clocks that set them may have been slow by as much.
func (h History) Redated(step time.Duration) History {
	if step < gapGrain {
		return h
	}
	by := int64((step + gapGrain).Truncate(gapGrain) / time.Second)
	h.Gaps.Doubt += by * int64(btoi(h.Gaps.Doubt != 0))
	h.Gaps.Broken += by * int64(btoi(h.Gaps.Broken != 0))
	h.Loss.Until += by * int64(btoi(h.Loss.Stands()))
	return h
}

// dateGaps follows a renewal from an earlier state through a group. Dates travel with debts and breaks, and move up
// to the present if a set is passed over now, or may be going on. A liar can only make a date later, up to the present.
func (s *State) dateGaps(before *State, d demand, group []Report, self Self, now time.Duration) {
	present, stayedAlone := openGap(self.Wall), self.Alone && before.Fresh(now)
	if d.heldTo = 0; before.Rooted && before.Gaps.Doubt != 0 {
		d.heldTo = before.AsOf
	}
	date := func(known int64, widening bool) int64 {
		if known == 0 || widening {
			return present
		}
		return min(known, present)
	}
	var gaps Gaps
	for _, r := range append(slices.Clip(group), Report{History: before.History}) {
		if r.DoubtUntil != 0 {
			gaps.Doubt = max(gaps.Doubt, date(r.Gaps.Doubt, r.MayLackSets() && !stayedAlone))
		}
		if len(d.uncopiedBy(group)(&History{Open: r.Open, Left: r.Left})) > 0 {
			gaps.Doubt = present
		}
		if r.BrokenUntil != 0 {
			gaps.Broken = max(gaps.Broken, date(r.Gaps.Broken, !stayedAlone))
		}
	}
	s.Gaps = Gaps{}
	if s.DoubtUntil != 0 {
		s.Gaps.Doubt = max(before.Gaps.Doubt, date(gaps.Doubt, !d.hasReplicas(group)))
	}
	if s.BrokenUntil != 0 {
		s.Gaps.Broken = max(before.Gaps.Broken, date(gaps.Broken, false))
	}
}
