package node_test

import (
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/node"
)

func TestPeersReturnAtNewAddresses(t *testing.T) {
	for _, c := range []struct {
		block        string // 198.20 counts as public, and exists only in the simulated network
		size, moving int
		seeded       bool
	}{
		{"10.1", 5, 5, true}, {"10.1", 5, 4, false}, {"10.1", 3, 3, true}, {"10.1", 12, 12, true}, {"10.1", 12, 7, false},
		{"198.20", 6, 1, false}, {"198.20", 5, 5, true}, {"198.20", 6, 6, true}, {"198.20", 9, 8, false},
	} {
		t.Run(fmt.Sprintf("%d of %d in %s", c.moving, c.size, c.block), func(t *testing.T) {
			seeded := true
			inEmptyWorld(t, func(cfg *node.Config) {
				if !seeded {
					cfg.Join = nil
				}
			}, func(t *testing.T, w *world) {
				for i := range c.size {
					w.addAt(fmt.Sprintf("%s.%d.1:7707", c.block, i), homeLink)
				}
				w.settle()
				var posts []api.Receipt
				for i := range 10 {
					posts = append(posts, w.save(w.anyUp(), api.Draft{Text: fmt.Sprint("storm word", i)}))
				}
				time.Sleep(30 * time.Second)

				movers := w.peers[:c.moving]
				for i, p := range movers {
					w.kill(p)
					p.host = must(w.net.AddAt(netip.MustParseAddrPort(fmt.Sprintf("%s.%d.1:7707", c.block, 100+i)), homeLink))
				}
				time.Sleep(time.Minute)
				seeded = c.seeded
				began := time.Now()
				for _, p := range movers {
					w.start(p)
					time.Sleep(time.Second)
				}
				// On a public network each has a new place, and they take those one after another.
				limit := time.Minute
				if c.block != "10.1" {
					limit += time.Duration(c.moving) * 20 * time.Second
				}
				w.awaitNewAddresses(limit)
				t.Logf("all store after %v", time.Since(began))

				// A newcomer knows nobody's old address.
				seeded = true
				newcomer := w.addAt(c.block+".200.1:7707", homeLink)
				w.settle()
				time.Sleep(due)
				posts = append(posts, w.save(newcomer, api.Draft{Text: "storm"}))
				time.Sleep(due)
				w.expect("storm", posts...)
				for i := range 10 {
					if found := w.findAll(newcomer, fmt.Sprint("word", i), 20); len(found) != 1 {
						t.Errorf("post %d: %v", i, found)
					}
				}
			})
		})
	}
}

func (w *world) awaitNewAddresses(within time.Duration) {
	w.t.Helper()
	deadline := time.Now().Add(within)
	for _, p := range w.peers {
		for self, _ := p.Client().Overlay.Self(); self.Addr != p.host.Addr(); self, _ = p.Client().Overlay.Self() {
			if time.Sleep(200 * time.Millisecond); time.Now().After(deadline) {
				w.t.Fatalf("the peer at %v takes itself to be at %v", p.host.Addr(), self.Addr)
			}
		}
	}
	for _, p := range w.peers {
		w.comesToShow(time.Until(deadline), p, api.Storing)
	}
}

// roaming is a socket whose address changes under it.
type roaming struct{ current atomic.Pointer[simnet.Conn] }

func (r *roaming) ReadFromUDPAddrPort(buf []byte) (int, netip.AddrPort, error) {
	for {
		conn := r.current.Load()
		if n, from, err := conn.ReadFromUDPAddrPort(buf); err == nil || r.current.Load() == conn {
			return n, from, err
		}
	}
}

func (r *roaming) WriteToUDPAddrPort(buf []byte, to netip.AddrPort) (int, error) {
	return r.current.Load().WriteToUDPAddrPort(buf, to)
}
func (r *roaming) LocalAddr() net.Addr { return r.current.Load().LocalAddr() }
func (r *roaming) Close() error        { return r.current.Load().Close() }

func TestAnAddressChangesUnderARunningPeer(t *testing.T) {
	for _, block := range []string{"10.1", "198.20"} {
		for _, outage := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprint(block, " after ", outage), func(t *testing.T) {
				var last *roaming
				inEmptyWorld(t, func(cfg *node.Config) {
					last = new(roaming)
					last.current.Store(cfg.Conn.(*simnet.Conn))
					cfg.Conn = last
				}, func(_ *testing.T, w *world) {
					for i := range 6 {
						w.addAt(fmt.Sprintf("%s.%d.1:7707", block, i), homeLink)
					}
					w.settle()
					p := w.peers[5]
					post := w.save(p, api.Draft{Text: "storm"})
					p.host.SetState(simnet.Asleep)
					time.Sleep(outage)
					p.host = must(w.net.AddAt(netip.MustParseAddrPort(block+".100.1:7707"), homeLink))
					_ = last.current.Swap(p.host.Listen()).Close() // it cannot fail
					w.awaitNewAddresses(time.Minute)
					time.Sleep(due)
					w.expect("storm", post)
				})
			})
		}
	}
}
