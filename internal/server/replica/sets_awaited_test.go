package replica

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
)

func TestAShardIsAwaitedWhileThreeMembersRestoreIt(t *testing.T) {
	set, gap, third := span{Lo: 0, Hi: 9}, spans{{Lo: 5, Hi: 5}}, peerid.ID{3}
	for name, end := range map[string]func(*awaited){
		"the gap is filled": func(a *awaited) { a.compared(third, set, nil) },
		"one is done, and a comparison ends late": func(a *awaited) {
			a.hear(third, false)
			a.compared(third, set, gap)
		},
		"they stop visiting": func(*awaited) { time.Sleep(gapsKept + time.Second) },
	} {
		synctest.Test(t, func(t *testing.T) {
			a := &awaited{by: map[peerid.ID]promise{}}
			for _, member := range []peerid.ID{{1}, {1}, {2}, third} {
				if a.at(5) {
					t.Fatal("under three members flag a shard")
				}
				a.hear(member, true)
				a.amend(member, func(p *promise) { p.heeded = true })
				a.compared(member, set, gap)
			}
			if !a.at(5) || a.at(6) {
				t.Fatal("the flag is not on the shard alone")
			}
			if end(a); a.at(5) {
				t.Errorf("%s: the flag stays", name)
			}
		})
	}
}

func TestRestorersOfOneSubnetCountOnce(t *testing.T) {
	a := &awaited{by: map[peerid.ID]promise{}, placeOf: network.Rules{Public: true}.Position}
	for i, addr := range []string{"8.1.1.1:1", "8.1.1.1:2", "8.1.1.2:1", "8.1.2.1:1", "8.1.3.1:1"} {
		if a.at(5) {
			t.Fatal("under three subnets flag a shard")
		}
		a.hearOfHome(peerid.ID{byte(i)}, 5, true, nil)
		a.amend(peerid.ID{byte(i)}, func(p *promise) { p.heeded, p.Addr = true, netip.MustParseAddrPort(addr) })
	}
	if !a.at(5) {
		t.Error("three subnets do not")
	}
}
