package addresses_test

import (
	"cmp"
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/quorum"
)

// routers are those in front of each peer.
type routers struct {
	w  *World
	mu sync.Mutex
	// mapped has each one's open port. One that has none gives each partner another port, in a new subnet.
	mapped []*simnet.Host
}

func newSubnet(router, port int) netip.AddrPort {
	return netip.MustParseAddrPort(fmt.Sprintf("198.20.%d.1:%d", 100+router, port))
}

func (r *routers) add(cfg *node.Config) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i, ports := len(r.mapped), map[netip.AddrPort]*simnet.Host{}
	r.mapped = append(r.mapped, cfg.Conn.(*simnet.Conn).Host())
	newGateway(cfg, func(to netip.AddrPort) *simnet.Host {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.mapped[i] == nil && ports[to] == nil {
			ports[to] = Must(r.w.Net.AddAt(newSubnet(i, 20000+len(ports)), simnet.Link{Delay: HomeLink.Delay, NAT: true}))
		}
		return cmp.Or(r.mapped[i], ports[to])
	}, r.mapped[i])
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
		r.mapped[i] = Must(r.w.Net.AddAt(newSubnet(i, 7707), HomeLink))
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
			InEmptyWorld(t, r.add, func(t *testing.T, w *World) {
				r.w = w
				foundIn(w, "198.20", c.size)
				posts := w.SavePosts(5)
				r.restart(c.movers, c.later)
				began := time.Now()
				for _, p := range w.Peers {
					for !w.NeverWrong(time.Second, []*Peer{p}, posts) || !w.Shows(p, api.Storing) {
						if time.Since(began) > 5*time.Minute {
							t.Fatalf("with every member running, a peer has %v", Must(p.Status(w.Ctx)).Problems)
						}
					}
				}
				t.Log("back after", time.Since(began))
				w.Expect("storm", append(posts, w.SavePosts(1)...)...)
			})
		})
	}
}
