package overlay

import (
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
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

func TestAmongDrawsEveryMemberOfAnArcEquallyOften(t *testing.T) {
	simulate(t, 29, func(w *world) {
		const draws, n, onArc = 3000, 4, 20
		w.quiet = true
		w.prepared(40, 0)
		members := w.peers[0].View().Members
		arc, counts := ring.Arc{From: members[29].Pos, To: members[9].Pos}, map[peerid.ID]int{}
		self := w.peers[slices.IndexFunc(w.peers, func(p *peer) bool { return p.peer() == members[20].Peer })]
		for range draws {
			for _, p := range self.Among(arc, n) {
				counts[p.ID]++
			}
		}
		for _, m := range members {
			want := btoi(arc.Contains(m.Pos)) * draws * n / onArc
			if got := counts[m.ID]; got < want*4/5 || got > want*6/5 {
				w.t.Errorf("the member at %x is drawn %d times, want about %d", m.Pos, got, want)
			}
		}
	})
}
