package addresses_test

import (
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// routers are those in front of each peer.
type routers struct {
	w  *World
	mu sync.Mutex
	// mapped has each one's open port. One that has none gives each partner another port, in a new subnet.
	mapped []*simnet.Host
	// changesPorts makes all do so for the calls that their own peers make.
	changesPorts bool
	sockets      []*gateway
}

const mappedPort = 7707

func newSubnet(router int) netip.AddrPort {
	return netip.MustParseAddrPort(fmt.Sprintf("198.20.%d.1:%d", 100+router, mappedPort))
}

func (r *routers) add(cfg *node.Config) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i, ports := len(r.mapped), map[netip.AddrPort]*simnet.Host{}
	r.mapped = append(r.mapped, cfg.Conn.(*simnet.Conn).Host())
	newGateway(cfg, func(to netip.AddrPort) *simnet.Host {
		r.mu.Lock()
		defer r.mu.Unlock()
		outer := newSubnet(i).Addr()
		if open := r.mapped[i]; open != nil && (!r.changesPorts || to.Port() != mappedPort) {
			return open
		} else if open != nil {
			outer = open.Addr().Addr()
		}
		if ports[to] == nil {
			addr := netip.AddrPortFrom(outer, uint16(20000+len(ports)))
			ports[to] = Must(r.w.Net.AddAt(addr, simnet.Link{Delay: HomeLink.Delay, NAT: true}))
		}
		return ports[to]
	}, r.mapped[i])
	r.sockets = append(r.sockets, cfg.Conn.(*gateway))
}

// restart moves the last routers to new subnets. Their ports are mapped again some time after their peers have
// resigned, or have had two minutes to. It returns when all have noticed that.
func (r *routers) restart(movers int, later time.Duration) {
	first := len(r.w.Peers) - movers
	unreachable := func() int {
		return quorum.Count(r.w.Peers[first:], func(p *Peer) bool { return p.Client().Overlay.Presence().Unreachable })
	}
	r.mu.Lock()
	for i := first; i < len(r.mapped); i++ {
		r.mapped[i].Unplug()
		r.mapped[i] = nil
	}
	r.mu.Unlock()
	for began := time.Now(); unreachable() < movers && time.Since(began) < 2*time.Minute; {
		time.Sleep(time.Second)
	}
	time.Sleep(later)
	r.mu.Lock()
	for i := first; i < len(r.mapped); i++ {
		r.mapped[i] = Must(r.w.Net.AddAt(newSubnet(i), HomeLink))
	}
	r.mu.Unlock()
	r.w.Eventually("the movers are reachable", func() bool { return unreachable() == 0 })
}

func TestANetworkComesBackAfterRoutersRestartWithNewAddresses(t *testing.T) {
	for _, c := range []struct {
		size, movers int
		later        time.Duration
	}{{3, 2, 0}, {5, 2, 0}, {5, 3, 0}, {5, 4, 0}, {8, 4, 0}, {9, 4, 0}, {5, 3, time.Minute}, {9, 4, time.Minute}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			var r routers
			InEmptyWorld(t, r.add, func(_ *testing.T, w *World) {
				r.w = w
				foundIn(w, "198.20", c.size)
				posts := w.SavePosts(5)
				r.restart(c.movers, c.later)
				awaitWhole(w, posts)
			})
		})
	}
}

// The ports stay open, so the movers take turns. A later one moves while the first is still taking its new seat.
func TestMembersThatChangeSubnetsSecondsApartAllTakeTheirPlaces(t *testing.T) {
	for _, c := range []struct{ size, movers int }{{3, 2}, {5, 3}} {
		for apart := 2 * time.Second; apart < 16*time.Second; apart += 2 * time.Second {
			t.Run(fmt.Sprintf("%+v %v", c, apart), func(t *testing.T) {
				var sockets roamers
				InEmptyWorld(t, sockets.add, func(_ *testing.T, w *World) {
					foundIn(w, "198.20", c.size)
					posts := w.SavePosts(5)
					for i := c.size - c.movers; i < c.size; i++ {
						time.Sleep(apart)
						w.Peers[i].Host = Must(w.Net.AddAt(newSubnet(i), HomeLink))
						_ = sockets[i].Current.Swap(w.Peers[i].Host.Listen()).Close() // it cannot fail
					}
					awaitWhole(w, posts)
				})
			})
		}
	}
}

// awaitWhole waits until every peer stores where it now is, and answers with no flag.
func awaitWhole(w *World, posts []api.Receipt) {
	began := time.Now()
	time.Sleep(20 * time.Second)
	for _, p := range w.Peers {
		for !w.NeverWrong(time.Second, []*Peer{p}, posts) || !w.Shows(p, api.Storing) {
			if time.Since(began) > 5*time.Minute {
				w.T.Fatalf("with every member running, a peer has %v", Must(p.Status(w.Ctx)).Problems)
			}
		}
	}
	w.T.Log("back after", time.Since(began))
	w.Expect("storm", append(posts, w.SavePosts(1)...)...)
}

// Such a NAT sends from the mapped port only to those who have called that. So each member that has not moved
// sees a mover at a port which is of no use to the other movers.
func TestMoversBehindNATsThatChangePortsFindEachOther(t *testing.T) {
	for _, c := range []struct{ size, movers int }{{3, 2}, {5, 3}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			var r routers
			InEmptyWorld(t, r.add, func(_ *testing.T, w *World) {
				r.w = w
				foundIn(w, "198.20", c.size)
				posts := w.SavePosts(5)
				for _, p := range w.Peers {
					p.Client().Overlay.Forwarded(mappedPort)
				}
				r.mu.Lock()
				r.changesPorts = true
				for i := c.size - c.movers; i < c.size; i++ {
					r.mapped[i].Unplug()
					r.mapped[i] = Must(w.Net.AddAt(newSubnet(i), HomeLink))
				}
				r.mu.Unlock()
				for _, socket := range r.sockets {
					socket.connTo(netip.AddrPort{}) // which has it listen at the mapped port
				}
				awaitWhole(w, posts)
			})
		})
	}
}
