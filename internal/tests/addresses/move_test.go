package addresses_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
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
			InEmptyWorld(t, func(cfg *node.Config) {
				if !seeded {
					cfg.Join = nil
				}
			}, func(t *testing.T, w *World) {
				for i := range c.size {
					addAt(w, fmt.Sprintf("%s.%d.1:7707", c.block, i), HomeLink)
				}
				w.Settle()
				var posts []api.Receipt
				for i := range 10 {
					posts = append(posts, w.Save(w.AnyUp(), api.Draft{Text: fmt.Sprint("storm word", i)}))
				}
				time.Sleep(30 * time.Second)

				movers := w.Peers[:c.moving]
				for i, p := range movers {
					w.Kill(p)
					p.Host = Must(w.Net.AddAt(netip.MustParseAddrPort(fmt.Sprintf("%s.%d.1:7707", c.block, 100+i)), HomeLink))
				}
				time.Sleep(time.Minute)
				seeded = c.seeded
				began := time.Now()
				for _, p := range movers {
					w.Start(p)
					time.Sleep(time.Second)
				}
				// On a public network each has a new place, and they take those one after another.
				limit := time.Minute
				if c.block != "10.1" {
					limit += time.Duration(c.moving) * 20 * time.Second
				}
				awaitNewAddresses(w, limit)
				t.Logf("all store after %v", time.Since(began))

				// A newcomer knows nobody's old address.
				seeded = true
				newcomer := addAt(w, c.block+".200.1:7707", HomeLink)
				w.Settle()
				time.Sleep(Due)
				posts = append(posts, w.Save(newcomer, api.Draft{Text: "storm"}))
				time.Sleep(Due)
				w.Expect("storm", posts...)
				for i := range 10 {
					if found := w.FindAll(newcomer, fmt.Sprint("word", i), 20); len(found) != 1 {
						t.Errorf("post %d: %v", i, found)
					}
				}
			})
		})
	}
}

func awaitNewAddresses(w *World, within time.Duration) {
	w.T.Helper()
	deadline := time.Now().Add(within)
	for _, p := range w.Peers {
		for self, _ := p.Client().Overlay.Self(); self.Addr != p.Host.Addr(); self, _ = p.Client().Overlay.Self() {
			if time.Sleep(200 * time.Millisecond); time.Now().After(deadline) {
				w.T.Fatalf("the peer at %v takes itself to be at %v", p.Host.Addr(), self.Addr)
			}
		}
	}
	for _, p := range w.Peers {
		w.ComesToShow(time.Until(deadline), p, api.Storing)
	}
}

func TestAnAddressChangesUnderARunningPeer(t *testing.T) {
	for _, block := range []string{"10.1", "198.20"} {
		for _, outage := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprint(block, " after ", outage), func(t *testing.T) {
				var last *Roaming
				InEmptyWorld(t, func(cfg *node.Config) {
					last = new(Roaming)
					last.Current.Store(cfg.Conn.(*simnet.Conn))
					cfg.Conn = last
				}, func(_ *testing.T, w *World) {
					for i := range 6 {
						addAt(w, fmt.Sprintf("%s.%d.1:7707", block, i), HomeLink)
					}
					w.Settle()
					p := w.Peers[5]
					post := w.Save(p, api.Draft{Text: "storm"})
					p.Host.SetState(simnet.Asleep)
					time.Sleep(outage)
					p.Host = Must(w.Net.AddAt(netip.MustParseAddrPort(block+".100.1:7707"), HomeLink))
					_ = last.Current.Swap(p.Host.Listen()).Close() // it cannot fail
					awaitNewAddresses(w, time.Minute)
					time.Sleep(Due)
					w.Expect("storm", post)
				})
			})
		}
	}
}
