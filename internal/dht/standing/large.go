package standing

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

// Shares exclude each other only among the same electors. Where some tables hold part of the ring, a peer therefore
// saves no writes for a re-formed set: the replicas that it passes over may be Whole on another table.

const (
	// largeFrom is the least network in which a table may hold part of the ring: 85% of the 512 at which they begin to.
	largeFrom = 435
	// exactFrom is far enough above that for every member to have noticed.
	exactFrom = 512
	// largeHours is how long such a table may then last beyond a cut. It is a day, and the hours lost by rounding down.
	largeHours = uint8(LostAfter/time.Hour) + 4
)

// largeFor returns the whole hours of running time for which some table may still hold part of the ring.
func (s *State) largeFor(now Time) uint8 {
	return uint8(max(s.largeUntil-now.Running, 0) / time.Hour)
}

// noteLarge takes in a census's signs of such a table. A few liars cannot give one, and passing one on never prolongs it.
func (s *State) noteLarge(c *Census, now Time) {
	said := []uint8{0}
	for _, v := range c.voters[:c.asked] {
		if v.heard {
			said = append(said, min(v.LargeFor, largeHours))
		}
	}
	slices.Sort(said)
	hours := said[len(said)-1-len(said)*manyShare/100]
	if c.sparse || c.listed >= largeFrom {
		hours = largeHours
	}
	// The next report is rounded down at once, so an hour more than that is no news.
	if hours > s.largeFor(now)+1 {
		s.largeUntil = now.Running + time.Duration(hours)*time.Hour
		s.saveSoon()
	}
	if s.largeUntil != 0 && now.Running > s.largeUntil && s.level == Whole {
		s.largeUntil = 0
		s.saveSoon()
	}
}

// large reports whether some table may hold only part of the ring.
func (s *State) large() bool { return s.largeUntil != 0 || s.arc.From != s.arc.To }

// exact reports whether no side of a cut can be saving writes for a re-formed set.
func (s *State) exact(now time.Duration) bool { return now < s.exactUntil }

// exactFor returns the whole hours for which that will hold.
func (s *State) exactFor(now Time) uint8 { return uint8(max(s.exactUntil-now.Elapsed, 0) / time.Hour) }

// noteExact follows a Whole level. Near largeFrom the other side of a cut may take itself for small. It cannot for a
// day if three in four voters say that they will not, since those are many of any majority.
func (s *State) noteExact(c *Census) {
	bound := c.others(func(v *voter) bool { return time.Duration(v.LargeFor)*time.Hour >= LostAfter })
	s.boundLead = min(max(s.boundLead+bound-againstCost*(c.Answers()-bound), 0), quickSample)
	if (c.sparse || c.counted >= exactFrom) && s.boundLead >= doubtLead {
		s.exactUntil = c.began.Elapsed + LongAway
	}
}

// hearExact takes over what three in four voters know, for a peer that has started or woken since the cut.
func (s *State) hearExact(c *Census) {
	var said []uint8
	for _, v := range c.voters[:c.asked] {
		if v.heard {
			said = append(said, v.ExactFor)
		}
	}
	if slices.Sort(said); len(said) >= doubtLead {
		left := time.Duration(said[len(said)*(100-ampleShare)/100]) * time.Hour
		s.exactUntil = max(s.exactUntil, c.began.Elapsed+min(left, LongAway))
	}
}

// KeepsQuorum reports whether most of a position's replicas in the baseline are still in the table.
// Otherwise its present replicas may know of its past only by one liar's word.
func (s *State) KeepsQuorum(pos ring.Position) bool {
	replicas, live := 0, 0
	for st := range s.within(ring.Arc{From: pos - 1, To: pos - 1}) {
		replicas, live = replicas+btoi(st.counts), live+btoi(st.counts && st.live)
		if replicas == ring.Replicas {
			break
		}
	}
	return live >= ring.Quorum
}
