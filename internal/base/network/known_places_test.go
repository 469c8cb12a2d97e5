package network

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// A network's rules never change, so this is left in those that earlier releases founded.
func TestKnownBugOneIPv6AllocationBuysEveryReplicaOfAWord(t *testing.T) {
	knownbug.Always(t, func() error { return buyAWord(Rules{Public: true}) })
}

func TestOneIPv6AllocationHasFewPlaces(t *testing.T) {
	rules, err := Decode(Rules{Rate: 1, Period: MinPeriod, Public: true, FewPlaces: true}.Encode())
	if err := errors.Join(err, buyAWord(rules)); err != nil {
		t.Error(err)
	}
}

func buyAWord(rules Rules) error {
	const members = 1000
	home := ring.Place("word", []byte("storm"))
	distance := func(format string, parts ...any) ring.Position {
		return rules.Position(peerid.Peer{Addr: netip.MustParseAddrPort(fmt.Sprintf(format, parts...))}) - home
	}
	nearest := ^ring.Position(0)
	for i := range members {
		nearest = min(nearest, distance("[3fff:%x::1]:7", i))
	}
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
}
