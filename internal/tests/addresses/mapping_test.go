package addresses_test

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/portmap"
	"github.com/murmur-search/murmur/internal/node"
)

const outerPort = 8000

// addMappedHome starts a network, and a peer behind a router that gets a new address at some time.
func addMappedHome(w *World, movesAt time.Time) (device *Peer, requests <-chan portmap.Request) {
	for i := range 3 {
		addAt(w, fmt.Sprintf("198.20.%d.1:7707", i), HomeLink)
	}
	routerAt := func(ip string) *simnet.Host {
		return Must(w.Net.AddAt(netip.AddrPortFrom(netip.MustParseAddr(ip), outerPort), HomeLink))
	}
	before, after, asked := routerAt("198.20.8.1"), routerAt("198.20.9.1"), make(chan portmap.Request, 1)
	w.Tune = func(cfg *node.Config) {
		cfg.MapPort = func(_ context.Context, r portmap.Request) { asked <- r }
		newGateway(cfg, func(netip.AddrPort) *simnet.Host {
			if time.Now().Before(movesAt) {
				return before
			}
			return after
		}, before, after)
	}
	device = addAt(w, "192.168.1.2:7707", HomeLink)
	w.Settle()
	return device, asked
}

func TestAPeerAsksForItsOldPortAfterAPowerCutThoughNobodyAnswers(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		device, requests := addMappedHome(w, time.Now().Add(time.Hour))
		<-requests
		for _, p := range w.Peers {
			w.Kill(p)
		}
		w.Start(device)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if r := async.Receive(ctx, requests); r.Inner != 7707 || r.Outer != outerPort {
			t.Errorf("it has asked for port %d to go to %d", r.Outer, r.Inner)
		}
	})
}

func TestAPeerRenewsItsMappingOnceItIsSeenAtANewAddress(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		movesAt := time.Now().Add(3 * time.Minute)
		device, requests := addMappedHome(w, movesAt)
		moved := (<-requests).Moved
		if time.Sleep(time.Until(movesAt)); async.Ready(moved) {
			t.Fatal("it renews early, though nothing has changed")
		}
		o := device.Client().Overlay
		for before := o.SeenFromInternet(); o.SeenFromInternet() == before && time.Since(movesAt) < time.Minute; {
			time.Sleep(100 * time.Millisecond)
		}
		if time.Sleep(time.Second); !async.Ready(moved) {
			t.Error("it waits for the next renewal")
		}
	})
}
