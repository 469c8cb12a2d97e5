package addresses_test

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// joining has the peers that start from now on join through one address.
func joining(w *World, seed netip.AddrPort, clientOnly bool) {
	before := w.Tune
	w.Tune = func(cfg *node.Config) {
		before(cfg)
		cfg.Join, cfg.ClientOnly = []netip.AddrPort{seed}, clientOnly
	}
}

// Each mover's new place comes after its old one on the ring, so the dead address is the first that the client meets.
func TestAClientFollowsMembersToNewSubnets(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		foundIn(w, "198.20", 5)
		members := slices.SortedFunc(slices.Values(w.Peers), func(a, b *Peer) int {
			return cmp.Compare(a.PlaceFrom(0), b.PlaceFrom(0))
		})
		seed, subnet := members[4], 10
		joining(w, seed.Host.Addr(), true)
		client := w.Add()
		joining(w, seed.Host.Addr(), false)
		time.Sleep(time.Minute)
		for _, mover := range members[:3] {
			var to peerid.Peer
			for !to.Addr.IsValid() || seed.Rules().Position(to) < mover.PlaceFrom(0) {
				subnet++
				to.Addr = netip.MustParseAddrPort(fmt.Sprintf("198.20.%d.1:7707", subnet))
			}
			restartAt(w, mover, to.Addr.String(), 0, seed)
			time.Sleep(80 * time.Second)
		}
		if err := w.Recovers(client); err != nil {
			t.Error(err)
		}
	})
}

func TestAKilledClientRemembersTheMachinesThatReplacedAllOthers(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		w.Grow(5)
		old, seed := w.Peers, w.Peers[4]
		joining(w, seed.Host.Addr(), true)
		client := w.Add()
		time.Sleep(185 * time.Second) // from now on its routine saves are many minutes apart
		for _, p := range old {
			joining(w, seed.Host.Addr(), false)
			seed = w.Add()
			w.ComesToShow(time.Minute, seed, api.Storing)
			w.Kill(p)
			time.Sleep(time.Minute)
		}
		w.Kill(client)
		joining(w, old[4].Host.Addr(), true)
		w.Start(client)
		if err := w.Recovers(client); err != nil {
			t.Error(err)
		}
	})
}
