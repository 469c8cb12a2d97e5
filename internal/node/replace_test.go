package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
)

func TestMachinesAreReplacedOneByOneAsFastAsStatusAllows(t *testing.T) {
	inWorld(t, 5, 1000, func(_ *testing.T, w *world) {
		saved := w.save(w.peers[0], api.Draft{Text: "beacon"})
		time.Sleep(30 * time.Second)
		for _, old := range w.peers {
			seed := w.peers[len(w.peers)-1].host.Addr()
			w.tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{seed} }
			w.grow(1)
			w.eventually("no peer has a problem", func() bool {
				return !slices.ContainsFunc(w.peers, func(p *peer) bool { return p.up && len(must(p.Status(w.ctx)).Problems) > 0 })
			})
			w.kill(old)
		}
		time.Sleep(time.Minute)
		w.expect("beacon", saved)
	})
}
