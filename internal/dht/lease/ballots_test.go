package lease

import (
	"slices"
	"testing"
	"time"
)

// Two of nine die, and then three more. A voter with no copy still lists the first set, of which five are dead.
func TestASetThatWasClosedNeedNotBeClosedAgain(t *testing.T) {
	first, second, third := setOf(span(0, 9)...), setOf(span(2, 11)...), setOf(4, 5, 6, 8, 9, 10, 11, 12, 13)
	for name, c := range map[string]struct {
		heard []int
		left  time.Duration
		want  bool
	}{
		"it had left when five voted": {[]int{2, 3, 5, 6}, now - 2*time.Second, true},
		"it left after that":          {[]int{2, 3, 5, 6}, now, false},
		"only four of them voted":     {[]int{3, 5, 6, 9}, now - 2*time.Second, false},
	} {
		self, later := Self{ID: idOf(4), Wall: noon}, now+Patience
		s, _ := Founded(second).Renew(self, reports(caughtUp, c.heard...), now, 0)
		voter := History{Informed: true, Proven: true, Open: []Set{first, second}}
		voter.Left = []time.Duration{c.left, later - Term}
		s = s.Rename(third, later-Term)
		heard := slices.Concat(reports(s.History, 5, 6), votesOnly(voter, 8, 9, 10), votesOnly(History{Proven: true}, 11, 12))
		for i := range heard {
			heard[i].Asked = later
		}
		if _, ok := s.Renew(self, heard, later, Grace); ok != c.want {
			t.Errorf("%s: renewed %t", name, ok)
		}
	}
}
