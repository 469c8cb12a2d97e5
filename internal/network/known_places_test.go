package network

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/ring"
)

func TestKnownBugOneIPv6AllocationBuysEveryReplicaOfAWord(t *testing.T) {
	const members = 1000
	rules, home := Rules{Public: true}, ring.Place("word", []byte("storm"))
	distance := func(format string, parts ...any) ring.Position {
		return rules.Position(peerid.Peer{Addr: netip.MustParseAddrPort(fmt.Sprintf(format, parts...))}) - home
	}
	nearest := ^ring.Position(0)
	for i := range members {
		nearest = min(nearest, distance("[3fff:%x::1]:7", i))
	}
	knownbug.Always(t, func() error {
		ahead := 0
		for subnet := range 1 << 16 {
			if distance("[2001:db8:%x::1]:7", subnet) < nearest {
				ahead++
			}
		}
		if ahead >= ring.Replicas {
			return fmt.Errorf("one /32 has %d places ahead of all %d members", ahead, members)
		}
		return nil
	})
}
