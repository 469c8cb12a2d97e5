package standing

import (
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// Only a peer with a level can mend a baseline, or lend to one that has none. So a network in which nobody has a level
// can stay down with every member running. Its members then search: they ask everyone that they know, and everyone that
// those do. If all answer that they are stuck, there is no other side. Each gives up its baseline, and once all have,
// they take each other for a new one. model/revive.pml checks the rule.

// deadlockAfter is how long that must have been so. By then each has taken a census after any holding back.
const deadlockAfter = Term + Term/6

// Stuck reports whether the peer has no level, or only a Split one that no member's return can mend.
func (s *State) Stuck(now time.Duration) bool {
	level, _ := s.At(now)
	return level == CutOff || level == Split && (s.Borrows() || s.missesNobody())
}

// missesNobody reports whether every listed member is in the table, if perhaps at a new place.
func (s *State) missesNobody() bool {
	live := map[peerid.ID]bool{}
	for i := range s.seats {
		st := &s.seats[i]
		live[st.ID] = live[st.ID] || st.live
	}
	return !slices.ContainsFunc(s.seats, func(st seat) bool { return st.listed && !live[st.ID] })
}

// Past is the answer to a search of a former member that is stuck.
type Past struct {
	// From has its present address.
	From peerid.Peer
	// Blank says that it has no baseline, but for one of Adopted seats that a search has given it.
	Blank   bool
	Adopted int
	// Retiring says that it has a baseline, and leaves out members whom it has been told to retire.
	Retiring bool
	Known    []peerid.Peer
}

// HasYetToRetire gives Past.Retiring. A retirement that is over may have left the peer stuck all the same.
func (s *State) HasYetToRetire(named []peerid.ID) bool {
	waits := func(st seat) bool { return st.listed && slices.Contains(named, st.ID) }
	return !s.Borrows() && slices.ContainsFunc(s.seats, waits)
}

// Agrees reports whether two answers of one peer allow the same.
func (p Past) Agrees(other Past) bool {
	return p.From == other.From && p.Blank == other.Blank && p.Adopted == other.Adopted
}

// Pasts are the answers to a search, with the searcher's own.
type Pasts map[peerid.ID]Past

// Unheard returns each address of those who are known to someone and have not answered.
func (found Pasts) Unheard() []peerid.Peer {
	unheard := map[peerid.Peer]bool{}
	for _, past := range found {
		for _, p := range past.Known {
			if _, heard := found[p.ID]; !heard {
				unheard[p] = true
			}
		}
	}
	return slices.Collect(maps.Keys(unheard))
}

func (found Pasts) count(which func(Past) bool) (n int) {
	for _, past := range found {
		n += btoi(which(past))
	}
	return n
}

// allLeadTo reports whether a search by any of those found would find id. They then all find the same peers.
// Otherwise id left before the others, who have forgotten it.
func (found Pasts) allLeadTo(id peerid.ID) bool {
	knowers := map[peerid.ID][]peerid.ID{}
	for knower, past := range found {
		for _, p := range past.Known {
			knowers[p.ID] = append(knowers[p.ID], knower)
		}
	}
	leading := []peerid.ID{id}
	for i := 0; i < len(leading); i++ {
		for _, knower := range knowers[leading[i]] {
			if !slices.Contains(leading, knower) {
				leading = append(leading, knower)
			}
		}
	}
	return len(leading) == len(found)
}

// Revival is what a search calls for.
type Revival uint8

// The steps of a revival.
const (
	// Wait leaves the state as it is.
	Wait Revival = iota
	// Forgo replaces it with Forgone.
	Forgo
	// Adopt replaces it with Revived.
	Adopt
)

// NoDeadlock follows a round without a search, or with one in which somebody was silent or not stuck.
func (s *State) NoDeadlock() { s.deadlockedAt = nil }

// Searched takes a search in which all have answered that they are stuck.
func (s *State) Searched(found Pasts, now Time) Revival {
	if s.deadlockedAt == nil {
		s.deadlockedAt = &now.Running
	}
	// A baseline that is left from an earlier revival is one like any other.
	blank := found.count(func(p Past) bool { return p.Blank && (p.Adopted == 0 || p.Adopted == len(found)) })
	// A retirement gives a level too, and remembers whom it has passed over.
	retiring := blank == 0 && found.count(func(p Past) bool { return p.Retiring }) > 0
	switch own := found[s.self.ID]; {
	case own.Blank && own.Adopted == 0:
		if blank == len(found) && found.allLeadTo(s.self.ID) {
			return Adopt
		}
	case now.Running-*s.deadlockedAt > deadlockAfter && !retiring:
		return Forgo
	}
	return Wait
}

// Forgone returns the state without its baseline.
func (s *State) Forgone(place func(peerid.Peer) ring.Position, now Time) *State {
	blank := Restore(s.self, s.memories(now), place, now)
	blank.deadlockedAt = s.deadlockedAt // it may borrow again from one that has yet to give up
	return blank
}

// memories returns what outlasts a baseline, since roll calls need to know it.
func (s *State) memories(now Time) Saved {
	old, _ := s.Save(now)
	return Saved{
		Seats:   slices.DeleteFunc(old.Seats, func(st SavedSeat) bool { return !st.Dropped }),
		WholeAt: old.WholeAt, StartedOver: old.StartedOver, Lost: old.Lost, LargeFor: old.LargeFor,
		Doubled: old.Doubled, DoubledFor: old.DoubledFor, WasDoubled: old.WasDoubled,
	}
}

// Revived returns the state that the peer would have if those found had just resigned together, during a split.
func (s *State) Revived(found Pasts, place func(peerid.Peer) ring.Position, now Time) *State {
	saved := s.memories(now)
	saved.WholeAt, saved.Enrolled, saved.Split = max(saved.WholeAt, 1), now.Unix, true
	saved.Seats = slices.DeleteFunc(saved.Seats, func(st SavedSeat) bool {
		_, back := found[st.Peer.ID]
		return back
	})
	for _, past := range found {
		saved.Seats = append(saved.Seats, SavedSeat{Peer: past.From, LeftAt: now.Unix})
	}
	return Restore(s.self, saved, place, now)
}

// allAnswered reports whether every voter has, at one of its places.
func (c *Census) allAnswered() bool {
	heard := map[peerid.ID]bool{}
	for _, p := range c.Heard() {
		heard[p.ID] = true
	}
	return !slices.ContainsFunc(c.voters, func(v voter) bool { return !heard[v.ID] })
}
