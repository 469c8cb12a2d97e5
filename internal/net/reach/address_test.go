package reach

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

func TestAPortThatNoRouterMapsAnyMoreIsGivenUp(t *testing.T) {
	mapped, seen := netip.MustParseAddrPort("10.0.0.1:8000"), addrs["away"]
	for verdict, want := range map[Verdict][]netip.AddrPort{Reachable: {mapped, seen}, Unreachable: {{}}} {
		j := Resume(verdict, mapped, 10, 0, 0)
		j.Forward(mapped.Port(), 0)
		j.Observe(peerid.ID{1}, seen, false, 0)
		if !j.Forward(0, 0) {
			t.Errorf("%v: the loss has made no round due", verdict)
		}
		for _, by := range []peerid.ID{{1}, {2}} {
			if j.Observe(by, seen, false, 0); j.Forward(0, 0) {
				t.Errorf("%v: a further failure has made a round due", verdict)
			}
		}
		if got := j.Plan(0, 10).Addrs; !slices.Equal(got, want) {
			t.Errorf("%v: it tests %v", verdict, got)
		}
	}
}
