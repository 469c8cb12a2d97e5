package lease

import "testing"

// A newcomer from beyond a cut may never have heard of the members right after its range, and nobody on its roll comes before them.
func TestARollCallAsksThoseRightAfterTheRangeWhomOnlyOtherTablesHave(t *testing.T) {
	unknown := []int{1, 2, 3}
	for _, namers := range [][]int{{4}, {4, 5}} {
		roll := rollOf(100).without(unknown, 0).with(namers, func(p *Present) { p.Before = setOf(unknown...) })
		if s, progress := broken.Call(roll, noon); s.Partial() != (len(namers) > 1) || len(progress.Ask) != len(unknown)*(len(namers)-1) {
			t.Errorf("named by %v: partial %t, %+v", namers, s.Partial(), progress)
		}
	}
}
