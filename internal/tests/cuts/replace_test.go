package cuts_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func TestMachinesAreReplacedOneByOneAsFastAsStatusAllows(t *testing.T) {
	InWorld(t, 5, 1000, func(_ *testing.T, w *World) { replaceByStatus(w, w.Peers, 0) })
}

// The operator waits until each old machine is evicted. The newest peer does not count yet when status is read.
func TestStatusAllowsForANewcomerThatIsNotSeated(t *testing.T) {
	for _, size := range []int{7, 8, 9, 12} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			InWorld(t, size, 1000, func(_ *testing.T, w *World) { replaceByStatus(w, w.Peers[:5], 11*time.Second) })
		})
	}
}

func replaceByStatus(w *World, machines []*Peer, pause time.Duration) {
	saved := w.Save(w.Peers[0], api.Draft{Text: "beacon"})
	time.Sleep(30 * time.Second)
	for _, old := range machines {
		seed := w.Peers[len(w.Peers)-1].Host.Addr()
		w.Tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{seed} }
		w.Grow(1)
		w.Eventually("no peer has a problem", func() bool {
			return !slices.ContainsFunc(w.Peers, func(p *Peer) bool { return p.Up && len(Must(p.Status(w.Ctx)).Problems) > 0 })
		})
		w.Kill(old)
		time.Sleep(pause)
	}
	time.Sleep(time.Minute)
	w.Expect("beacon", saved)
}
