package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

func TestItTakesThreeKeysAtThreePlacesToBearOutAGap(t *testing.T) {
	ws, gap := witnesses{by: map[peerid.ID]witness{}}, span{Lo: 7, Hi: 7}
	for n := range byte(5) {
		ws.show(peerid.ID{1}, []ring.Position{ring.Position(n)}, gap)
		ws.show(peerid.ID{2, n}, []ring.Position{100}, gap)
	}
	if ws.agreeOn(gap) {
		t.Error("one key at many places, and many keys at one, are three")
	}
	if ws.show(peerid.ID{3}, []ring.Position{200}, gap); !ws.agreeOn(gap) || ws.agreeOn(span{Lo: 8, Hi: 8}) {
		t.Error("three do not bear out just the gap that they show")
	}
}

func TestACopyThatIsCutShortStaysFlagged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ws, member := witnesses{by: map[peerid.ID]witness{}}, peerid.ID{1}
		gap, visited := span{Lo: 7, Hi: 7}, span{Hi: 9}
		ws.show(member, []ring.Position{1}, gap)
		if ws.compared(member, visited, nil, true); ws.flags(7) {
			t.Fatal("a member that nobody has borne out raises a flag")
		}
		if ws.compared(member, visited, spans{gap}, true); !ws.flags(7) || ws.flags(8) {
			t.Fatal("not just the gap is flagged")
		}
		if ws.compared(member, visited, nil, false); ws.flags(7) {
			t.Fatal("the flag outlasts a visit that ends")
		}
		ws.compared(member, visited, spans{gap}, true)
		time.Sleep(gapsKept)
		if ws.forgetSilent(); ws.flags(7) {
			t.Error("a member that has gone keeps the flag up")
		}
	})
}
