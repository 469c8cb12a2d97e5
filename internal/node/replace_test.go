package node_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
)

func TestMachinesAreReplacedOneByOneAsFastAsStatusAllows(t *testing.T) {
	inWorld(t, 5, 1000, func(_ *testing.T, w *world) { w.replaceByStatus(w.peers, 0) })
}

// The operator waits until each old machine is evicted. The newest peer does not count yet when status is read.
func TestStatusAllowsForANewcomerThatIsNotSeated(t *testing.T) {
	for _, size := range []int{7, 8, 9, 12} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			inWorld(t, size, 1000, func(_ *testing.T, w *world) { w.replaceByStatus(w.peers[:5], 11*time.Second) })
		})
	}
}

func (w *world) replaceByStatus(machines []*peer, pause time.Duration) {
	saved := w.save(w.peers[0], api.Draft{Text: "beacon"})
	time.Sleep(30 * time.Second)
	for _, old := range machines {
		seed := w.peers[len(w.peers)-1].host.Addr()
		w.tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{seed} }
		w.grow(1)
		w.eventually("no peer has a problem", func() bool {
			return !slices.ContainsFunc(w.peers, func(p *peer) bool { return p.up && len(must(p.Status(w.ctx)).Problems) > 0 })
		})
		w.kill(old)
		time.Sleep(pause)
	}
	time.Sleep(time.Minute)
	w.expect("beacon", saved)
}
