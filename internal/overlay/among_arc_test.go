package overlay

import (
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/ring"
)

func TestAViewFindsExactlyTheMembersOnAnArc(t *testing.T) {
	const top = ^ring.Position(0)
	view, ends := &View{}, []ring.Position{0, 1, 4, 5, 6, 9, top - 1, top}
	for _, pos := range []ring.Position{0, 5, 9, top} {
		view.Members = append(view.Members, &Member{Pos: pos})
	}
	for _, from := range ends {
		for _, to := range ends {
			arc := ring.Arc{From: from, To: to}
			want := slices.DeleteFunc(slices.Clone(view.Members), func(m *Member) bool { return !arc.Contains(m.Pos) })
			if got := view.on(arc); !slices.Equal(slices.Concat(got[1], got[0]), want) {
				t.Errorf("%+v has %d members, want %d", arc, len(got[0])+len(got[1]), len(want))
			}
		}
	}
}
