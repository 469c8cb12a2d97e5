package overlay

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
)

func joined(peers []*peer) error {
	for _, p := range peers {
		if !p.Joined() {
			return fmt.Errorf("%v has not joined", p.peer())
		}
	}
	return nil
}

func storeNothing(peers []*peer) error {
	for _, p := range peers {
		if _, stores := p.Self(); stores || p.IsMember() || len(p.View().Members) > 0 {
			return fmt.Errorf("%v stores", p.peer())
		}
	}
	return joined(peers)
}

func TestLoneFounderIsWhole(t *testing.T) {
	simulate(t, 1, func(w *world) {
		founder := w.grow(1, false)[0]
		w.hold("a founder stands", time.Minute, func() error {
			return errors.Join(joined(w.peers), stand(w.peers, standing.Whole), agreeFully(w.peers))
		})
		for _, paths := range []int{0, 3} {
			routes := founder.routes(7, RouteOptions{Paths: paths})
			if len(routes) != 1 || !routes[0].Local || !slices.Equal(routes[0].Peers, peersOf(membersOf(founder.View()))) {
				t.Errorf("routes with %d paths = %v", paths, routes)
			}
		}
	})
}

func TestPeersJoinOneByOne(t *testing.T) {
	simulate(t, 2, func(w *world) {
		for range 8 {
			w.grow(1, false)
			w.await("a join", 5*time.Second, func() error {
				return errors.Join(joined(w.peers), agreeFully(w.peers), stand(w.peers, standing.Whole))
			})
		}
	})
}

func (w *world) startTwoHundred() (members, hidden []*peer) {
	w.quiet = true
	members = w.grow(1, false)
	for range 150 {
		members = append(members, w.grow(1, false)...)
		if len(members)%3 == 0 {
			hidden = append(hidden, w.grow(1, true)...)
		}
	}
	return members, hidden
}

// With the usual loss it shows too seldom for a test.
func TestKnownBugTheLastOfManyJoinsAfterEightSeconds(t *testing.T) {
	long.Test(t)
	knownbug.Seldom(t, 50, func(t *testing.T) (bug error) {
		simulate(t, 3, func(w *world) {
			w.startTwoHundred()
			for _, p := range w.peers {
				link := p.host.Link()
				link.Loss = 0.08
				p.host.SetLink(link)
			}
			if took := w.await("all to join", 30*time.Second, func() error { return joined(w.peers) }); took > 8*time.Second {
				bug = fmt.Errorf("the last joined after %v", took)
			}
		})
		return bug
	})
}

func TestManyJoinAtOnce(t *testing.T) {
	long.Test(t)
	simulate(t, 3, func(w *world) {
		members, hidden := w.startTwoHundred()
		w.await("all to join", 15*time.Second, func() error { return joined(w.peers) })
		w.await("the ring to close", 15*time.Second, func() error { return errors.Join(agreeNearby(members), storeNothing(hidden)) })
		w.await("the tables to fill", 30*time.Second, func() error { return errors.Join(agreeFully(members), stand(w.peers, standing.Whole)) })
	})
}

func TestJoinerWaitsForItsSeed(t *testing.T) {
	simulate(t, 4, func(w *world) {
		founder := w.device(false)
		early := w.grow(2, false)
		time.Sleep(time.Minute)
		if early[0].Joined() {
			t.Fatal("joined a network that does not exist")
		}
		founder.start()
		w.await("the joins", 15*time.Second, func() error { return agreeFully(w.peers) })
	})
}

func TestAJoinerGoesOnIfItsOnlySeedDiesJustAfterItsGreeting(t *testing.T) {
	for name, clientOnly := range map[string]bool{"a member": false, "a client": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 4, func(w *world) {
				seed := w.grow(6, false)[0]
				w.await("the joins", time.Minute, func() error { return agreeFully(w.peers) })
				time.Sleep(30 * time.Second)
				joiner := w.device(false)
				joiner.config = func(c *Config) { c.ClientOnly = clientOnly }
				for joiner.start(); joiner.Sizes().Contacts == 0; {
					time.Sleep(time.Millisecond)
				}
				seed.kill()
				w.await("the join", time.Minute, func() error {
					if sizes := joiner.Sizes(); sizes.Contacts < 3 || !clientOnly && !joiner.IsMember() {
						return fmt.Errorf("it has %+v", sizes)
					}
					return nil
				})
			})
		})
	}
}

func TestFirstJoinerBehindNATResigns(t *testing.T) {
	long.Test(t)
	simulate(t, 5, func(w *world) {
		members := w.grow(1, false)
		hidden := w.grow(1, true)
		w.await("the benefit of the doubt", 5*time.Second, func() error { return agreeFully(w.peers) })
		for range 10 {
			members = append(members, w.grow(1, false)...)
			client := w.device(true)
			client.config = func(c *Config) { c.ClientOnly = true }
			client.start()
			time.Sleep(20 * time.Second)
		}
		resigned := func() error { return errors.Join(agreeFully(members), storeNothing(hidden)) }
		time.Sleep(5*time.Minute - w.await("the resignation", time.Minute, resigned))
		if err := resigned(); err != nil {
			w.t.Errorf("five minutes after the rush: %v", err)
		}
	})
}

// Half of the others are behind a NAT too. Soon all have sent to all, so only a knock from a new port can tell.
func TestFirstJoinerBehindNATResignsWhenOthersComeInARush(t *testing.T) {
	simulate(t, 5, func(w *world) {
		var spares atomic.Int64
		join := func(nat bool) *peer {
			p := w.device(nat)
			p.config = func(c *Config) {
				c.SpareSocket = func() (transport.PacketConn, error) {
					host, err := w.net.AddAt(simnet.PrivateAddr(1000+int(spares.Add(1))), simnet.Link{Delay: 10 * time.Millisecond})
					if err != nil {
						return nil, err
					}
					return host.Listen(), nil
				}
			}
			return p.start()
		}
		members := w.grow(1, false) // with a spare port it would not have taken the first on trust
		hidden := w.grow(1, true)
		w.await("the benefit of the doubt", 5*time.Second, func() error { return agreeFully(w.peers) })
		for range 10 {
			members, hidden = append(members, join(false)), append(hidden, join(true))
			time.Sleep(300 * time.Millisecond)
		}
		w.await("the resignation", time.Minute, func() error { return errors.Join(agreeFully(members), storeNothing(hidden)) })
	})
}

func TestEveryPeerRestartsWithoutSeeds(t *testing.T) {
	simulate(t, 6, func(w *world) {
		members, hidden := w.grow(12, false), []*peer(nil)
		w.await("the ring", 10*time.Second, func() error { return agreeFully(members) })
		hidden = w.grow(2, true)
		time.Sleep(6 * time.Second)
		for _, p := range w.peers {
			p.kill()
			p.catchingUp.Lock()
			p.config = func(c *Config) { c.Seeds = nil }
		}
		time.Sleep(time.Minute)
		for _, p := range w.peers {
			p.start()
		}
		w.await("the restart", 5*time.Second, func() error {
			return errors.Join(joined(members), storeNothing(hidden), stand(w.peers, standing.Whole), agreeFully(members))
		})
	})
}

func TestRestartFromAnOldDisk(t *testing.T) {
	simulate(t, 7, func(w *world) {
		w.prepared(12, 0)
		p, old := w.peers[3], (*simdisk.Disk)(nil)
		old = p.disk.Snapshot()
		for range 2 {
			p.kill()
			rest := slices.Delete(slices.Clone(w.peers), 3, 4)
			w.await("the eviction", 20*time.Second, func() error { return agreeFully(rest) })
			p.disk = old.Snapshot()
			p.start()
			w.await("the return", 5*time.Second, func() error { return agreeFully(w.peers) })
		}
	})
}

func TestNewAddressIsALeaveAndAJoin(t *testing.T) {
	for _, public := range []bool{false, true} {
		t.Run(fmt.Sprint("public=", public), func(t *testing.T) {
			simulate(t, 8, func(w *world) {
				w.rules.Public = public
				for i := range 12 {
					w.deviceAt(publicAddr(i, 1), false).start()
				}
				w.await("the ring", 10*time.Second, func() error { return agreeFully(w.peers) })
				time.Sleep(5 * time.Second)
				old := w.peers[5]
				old.kill()
				moved := w.deviceAt(publicAddr(99, 1), false)
				moved.key, moved.disk = old.key, old.disk
				moved.start()
				w.await("the move", 30*time.Second, func() error { return agreeFully(slices.Delete(slices.Clone(w.peers), 5, 6)) })
			})
		})
	}
}

// publicAddr counts as public, and exists only in the simulated network.
func publicAddr(subnet, host int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 20, byte(subnet), byte(host)}), 7000)
}

func TestLowestKeyHoldsASubnet(t *testing.T) {
	simulate(t, 9, func(w *world) {
		w.rules.Public = true
		for i := range 8 {
			w.deviceAt(publicAddr(i, 1), false).start()
		}
		others := slices.Clone(w.peers)
		low, high := w.deviceAt(publicAddr(50, 1), false), w.deviceAt(publicAddr(50, 2), false)
		if a, b := low.peer().ID, high.peer().ID; slices.Compare(a[:], b[:]) > 0 {
			low, high = high, low
		}
		holds := func(p *peer) func() error {
			return func() error { return agreeFully(append(slices.Clone(others), p)) }
		}
		high.start()
		w.await("the first to hold it", 10*time.Second, holds(high))
		low.start()
		w.await("the lower key to take it", 10*time.Second, holds(low))
		time.Sleep(15 * time.Second)
		if high.IsMember() {
			t.Error("the displaced peer takes itself for a member")
		}
		low.kill()
		w.await("the place to pass back", 40*time.Second, holds(high))
	})
}

func TestWrongClockIsCorrected(t *testing.T) {
	simulate(t, 10, func(w *world) {
		w.grow(1, false)
		wrong := w.device(false)
		wrong.skew.Store(int64(-time.Hour))
		wrong.start()
		check := func() error {
			for _, p := range w.peers {
				if off := time.Since(p.clock.Now()).Abs(); p.Joined() && off > time.Second {
					return fmt.Errorf("%v is %v off", p.peer(), off)
				}
			}
			return nil
		}
		w.hold("a pair keeps the founder's time", 10*time.Second, check)
		w.grow(5, false)
		w.await("all to agree", 10*time.Second, func() error { return errors.Join(check(), agreeFully(w.peers)) })
		w.hold("all keep the time", 20*time.Second, check)
	})
}
