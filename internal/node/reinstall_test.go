package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/overlay"
)

func TestAFounderThatHasLostItsFolderSaysThatTheOldMembersCall(t *testing.T) {
	inWorld(t, 6, 1000, func(_ *testing.T, w *world) {
		founder := w.peers[0]
		post := w.save(w.peers[1], api.Draft{Text: "fete"})
		reinstall := func() {
			w.kill(founder)
			founder.disk = simdisk.NewDisk()
			w.start(founder)
		}
		time.Sleep(time.Minute)
		reinstall()
		w.comesToShow(10*time.Second, founder, api.Storing, "other_network", "too_few_peers")

		time.Sleep(10 * time.Minute) // the old members drop it, and call ever more rarely
		reinstall()
		w.comesToShow(3*time.Minute, founder, api.Storing, "other_network", "too_few_peers")

		w.tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{w.peers[1].host.Addr()} }
		reinstall()
		w.comesToShow(time.Minute, founder, api.Storing)
		w.expect("fete", post)
	})
}

func TestCallsFromAnotherNetworkDoNotStopATrueFounder(t *testing.T) {
	inWorld(t, 1, 1000, func(_ *testing.T, w *world) {
		founder, _ := w.peers[0].Client().Overlay.Self()
		w.tune = func(cfg *node.Config) { cfg.Join = nil }
		stranger := w.add()
		w.tune = nil
		go func() { // it resends until the stranger stops
			_, _ = overlay.PingMethod.Call(w.ctx, stranger.Client().Endpoint, founder.Peer, overlay.Empty{})
		}()
		w.comesToShow(10*time.Second, w.peers[0], api.Storing, "other_network", "too_few_peers")
		w.grow(4)
		post := w.save(w.peers[0], api.Draft{Text: "fete"})
		w.kill(stranger)
		time.Sleep(due)
		w.expect("fete", post)
	})
}
