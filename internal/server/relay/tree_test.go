package relay

import (
	"testing"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

func TestReadersGetTheirRelaysThoughMembersLieUnevenly(t *testing.T) {
	const members, spacing = 64, 1 << 57 // they all lie on one half of the ring
	view := &overlay.View{Gap: 1.0 / members}
	for i := range ring.Position(members) {
		view.Members = append(view.Members, &overlay.Member{Pos: (i + 1) * spacing})
	}
	for eighth := range ring.Position(8) {
		arc := readersArc(view, eighth<<61+1, hot.MaxReach)
		if n := quorum.Count(view.Members, func(m *overlay.Member) bool { return arc.Contains(m.Pos) }); n != members/2 {
			t.Errorf("a home at %d eighths of the ring has %d relays for readers", eighth, n)
		}
	}
}
