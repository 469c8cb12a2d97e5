package overlay

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

func (w *world) clients(n int, seed *peer) (clients []*peer) {
	for range n {
		c := w.device(true)
		c.config = func(cfg *Config) { cfg.ClientOnly, cfg.Seeds = true, []netip.AddrPort{seed.host.Addr()} }
		clients = append(clients, c.start())
	}
	return clients
}

// knowOneOf checks that each client has a working contact among the members, without making it look for one.
func knowOneOf(clients, members []*peer) (err error) {
	for _, c := range clients {
		c.mu.Lock()
		if !slices.ContainsFunc(members, func(m *peer) bool { return c.contacts.find(c.place(m.peer())) != nil }) {
			err = errors.Join(err, fmt.Errorf("%v knows none of them", c.peer()))
		}
		c.mu.Unlock()
	}
	return err
}

func findRoutes(clients []*peer) error {
	for _, c := range clients {
		if len(c.routes(c.w.position(), RouteOptions{Paths: 2})) == 0 {
			return fmt.Errorf("%v finds no route", c.peer())
		}
	}
	return nil
}

func TestIdleClientsFollowTheReplacementOfEveryMember(t *testing.T) {
	long.Test(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, 50+seed, func(w *world) {
				// Evenly spaced and leaving in order, so that no gap between contacts is wide at first.
				var old []*peer
				for i := range 5 {
					p := w.device(false)
					for w.rules.Position(p.peer())>>59 != ring.Position(6*i) {
						p.key = testKey(w.rng)
					}
					old = append(old, p.start())
				}
				w.await("the ring", 10*time.Second, func() error { return agreeFully(old) })
				clients := w.clients(8, old[0])
				time.Sleep(30 * time.Second)
				var fresh []*peer
				for _, leaver := range old {
					p := w.device(false)
					p.config = func(cfg *Config) { cfg.Seeds = []netip.AddrPort{leaver.host.Addr()} }
					fresh = append(fresh, p.start())
					time.Sleep(2 * time.Second)
					leaver.kill()
					time.Sleep(30 * time.Second)
				}
				if err := knowOneOf(clients, fresh); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestAClientWhoseContactsAreAllGoneGoesByItsSeed(t *testing.T) {
	long.Test(t)
	for _, size := range []int{12, 40} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(size, " members, restarting ", restarts), func(t *testing.T) {
				simulate(t, 60, func(w *world) {
					members := w.grow(size, false)
					w.await("the ring", 30*time.Second, func() error { return agreeFully(members) })
					front, err := w.net.AddAt(simnet.PrivateAddr(1000), w.link(false))
					if err != nil {
						t.Fatal(err)
					}
					clients := w.clients(4, members[0])
					for _, c := range clients {
						c.kill()
						c.config = func(cfg *Config) {
							cfg.ClientOnly, cfg.Seeds = true, []netip.AddrPort{members[0].host.Addr(), front.Addr()}
						}
						c.start()
					}
					time.Sleep(3 * time.Minute)

					for i, p := range members {
						if p.kill(); i == 0 {
							p.host = front
						} else if p.host, err = w.net.AddAt(simnet.PrivateAddr(1000+i), w.link(false)); err != nil {
							t.Fatal(err)
						}
						p.start()
					}
					w.await("the move", 2*time.Minute, func() error { return agreeFully(members) })
					for _, c := range clients {
						if restarts {
							c.kill()
							c.start()
						}
					}
					w.await("the clients", time.Minute, func() error { return findRoutes(clients) })
				})
			})
		}
	}
}
