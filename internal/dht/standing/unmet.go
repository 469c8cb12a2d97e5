package standing

import (
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// A member is seated once a Whole share has met it, so every majority has heard of it. If those who met it are
// retired, a majority of the rest may not have, and could go on beside a side that counts it.

// expected returns the Expects of the peer's Word. Without a level of its own, its table may be of any age.
func (s *State) expected(now Time) (members []Motion) {
	if s.arc.From != s.arc.To {
		return nil
	}
	level, _ := s.At(now.Elapsed)
	current := level != CutOff && !s.Borrows()
	for i := range s.seats {
		if st := &s.seats[i]; st.listed && !st.forGood && (st.isActive(now) || current && !st.struck) {
			members = append(members, move(enter, st.Pos))
		}
	}
	return members
}

// mayLackASeat reports whether voters expect a member that this peer does not list, and are a Whole share with the
// silent.
func (s *State) mayLackASeat(words map[peerid.ID]Word) bool {
	listed, expecting, silent := map[Motion]bool{move(enter, s.self.Pos): true}, map[Motion]int{}, 0
	for m := range s.Voters() {
		listed[move(enter, m.Pos)] = true
	}
	for m := range s.Voters() {
		word, heard := words[m.ID]
		counts := s.find(m).counts
		silent += btoi(counts && !heard)
		for _, member := range slices.Compact(slices.Sorted(slices.Values(word.Expects))) {
			if !listed[member] {
				expecting[member] += btoi(counts)
			}
		}
	}
	total, _ := s.size()
	for _, voters := range expecting {
		if judge(voters+silent, total) == Whole {
			return true
		}
	}
	return false
}
