package node_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/transport"
)

var homeLink = simnet.Link{Delay: 10 * time.Millisecond, Loss: 0.005}

// inEmptyWorld gives the peers spare sockets, as processes have, and then applies tune.
func inEmptyWorld(t *testing.T, tune func(*node.Config), test func(*testing.T, *world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, 1000)
		w.tune = func(cfg *node.Config) {
			cfg.SpareSocket = func() (transport.PacketConn, error) { return must(w.net.Add(homeLink)).Listen(), nil }
			if tune != nil {
				tune(cfg)
			}
		}
		test(t, w)
	})
}

func (w *world) addAt(addr string, link simnet.Link) *peer {
	p := &peer{host: must(w.net.AddAt(netip.MustParseAddrPort(addr), link)), disk: simdisk.NewDisk()}
	w.peers = append(w.peers, p)
	w.start(p)
	return p
}

// shows reports whether a peer has a role and exactly these problems.
func (w *world) shows(p *peer, role api.Role, codes ...string) bool {
	status := must(p.Status(w.ctx))
	return status.Role == role && slices.EqualFunc(status.Problems, codes, func(p api.Problem, code string) bool { return p.Code == code })
}

func (w *world) comesToShow(within time.Duration, p *peer, role api.Role, codes ...string) {
	w.t.Helper()
	for deadline := time.Now().Add(within); !w.shows(p, role, codes...); time.Sleep(time.Second) {
		if status := must(p.Status(w.ctx)); time.Now().After(deadline) {
			w.t.Fatalf("after %v the peer is %s with %+v, want %s with %v", within, status.Role, status.Problems, role, codes)
		}
	}
}

func setNAT(p *peer, on bool) {
	link := p.host.Link()
	link.NAT = on
	p.host.SetLink(link)
}

func TestStallsDuringTestsOfReachabilityLeaveThreePeersWriting(t *testing.T) {
	var stall func(peerid.Peer)
	var mu sync.Mutex
	inEmptyWorld(t, func(cfg *node.Config) {
		cfg.Intercept = func(_ context.Context, code uint8, from peerid.Peer, _ any, next func() (any, error)) (any, error) {
			mu.Lock()
			if code == overlay.ReachMethod.Code && stall != nil {
				stall(from)
			}
			mu.Unlock()
			return next()
		}
	}, func(_ *testing.T, w *world) {
		w.grow(3)
		victim := w.peers[1]
		set := func(f func(peerid.Peer)) {
			mu.Lock()
			defer mu.Unlock()
			stall = f
		}
		// Every knock is lost, and the victim is back in time for the reply.
		set(func(asker peerid.Peer) {
			if asker.Addr != victim.Addr() {
				return // the end of another's stall would let a knock through
			}
			victim.host.SetState(simnet.Asleep)
			time.AfterFunc(2500*time.Millisecond, func() { victim.host.SetState(simnet.Awake) })
		})
		w.comesToShow(15*time.Minute, victim, api.Client, "not_reachable")
		set(nil)
		w.comesToShow(time.Minute, victim, api.Storing)
		w.expect("storm", w.save(w.peers[0], api.Draft{Text: "storm"}))
	})
}

func TestAVerdictFollowsTheFirewallWithNoStrangerLeft(t *testing.T) {
	inEmptyWorld(t, nil, func(t *testing.T, w *world) {
		w.grow(5)
		p := w.peers[3]
		time.Sleep(5 * time.Minute)
		setNAT(p, true)
		w.comesToShow(15*time.Minute, p, api.Client, "not_reachable")
		for range 20 {
			if time.Sleep(30 * time.Second); !w.shows(p, api.Client, "not_reachable") {
				t.Fatal("a peer behind NAT passed")
			}
		}
		setNAT(p, false)
		w.comesToShow(11*time.Minute, p, api.Storing)
	})
}

func TestForwardingThePortAndRestartingIsEnough(t *testing.T) {
	inEmptyWorld(t, nil, func(t *testing.T, w *world) {
		w.grow(3)
		p := w.addAt("10.1.1.1:7707", simnet.Link{Delay: homeLink.Delay, NAT: true})
		w.comesToShow(10*time.Second, p, api.Client, "not_reachable")
		for _, forwarded := range []bool{false, true} {
			time.Sleep(time.Minute)
			w.kill(p)
			setNAT(p, !forwarded)
			w.start(p)
			if time.Sleep(15 * time.Second); w.shows(p, api.Storing) != forwarded {
				t.Fatalf("forwarded %v: %+v", forwarded, must(p.Status(w.ctx)))
			}
		}
	})
}

// nameServer answers for one name.
type nameServer struct {
	mu   sync.Mutex
	addr netip.Addr
}

func (s *nameServer) set(addr netip.Addr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addr = addr
}

func (s *nameServer) lookUp(_ context.Context, _, host string) ([]netip.Addr, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.addr.IsValid() {
		return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
	}
	return []netip.Addr{s.addr}, nil
}

func TestOnlyANewPeerNeedsItsSeedsNameToResolve(t *testing.T) {
	var names nameServer
	byName := func(cfg *node.Config) {
		if cfg.LookupHost = names.lookUp; len(cfg.Join) > 0 {
			cfg.Join, cfg.JoinNames = nil, []node.Name{{Host: "seed.example", Port: cfg.Join[0].Port()}}
		}
	}
	inEmptyWorld(t, byName, func(t *testing.T, w *world) {
		names.set(w.add().host.Addr().Addr())
		w.grow(3)
		time.Sleep(5 * time.Second)
		names.set(netip.Addr{})
		w.kill(w.peers[2])
		w.start(w.peers[2])
		w.settle()

		cfg := node.Config{Store: simdisk.NewDisk().Open(), Conn: must(w.net.Add(homeLink)).Listen(), Join: []netip.AddrPort{w.peers[0].host.Addr()}}
		byName(&cfg)
		if _, err := node.Start(w.ctx, cfg); !errors.Is(err, api.ErrInvalid) {
			t.Errorf("a new peer started with %v", err)
		}
	})
}

func TestAnAdvertisedAddressMayChange(t *testing.T) {
	for name, codes := range map[string][]string{"by name": nil, "by number": {"advertise_unused"}} {
		t.Run(name, func(t *testing.T) {
			var names nameServer
			before, after := netip.MustParseAddrPort("10.1.1.1:7707"), netip.MustParseAddrPort("10.2.2.2:7707")
			names.set(before.Addr())
			inEmptyWorld(t, func(cfg *node.Config) {
				switch local := cfg.Conn.LocalAddr().String(); {
				case local != before.String() && local != after.String():
				case codes == nil:
					cfg.AdvertiseName, cfg.LookupHost = node.Name{Host: "home.example", Port: before.Port()}, names.lookUp
				default:
					cfg.Advertise = before
				}
			}, func(_ *testing.T, w *world) {
				w.grow(5)
				p := w.addAt(before.String(), homeLink)
				w.settle()
				post := w.save(p, api.Draft{Text: "storm"})
				w.kill(p)
				p.host = must(w.net.AddAt(after, homeLink))
				w.start(p)
				time.Sleep(5 * time.Second) // the name lags behind
				names.set(after.Addr())
				w.eventually("the peer has moved", func() bool {
					self, _ := p.Client().Overlay.Self()
					return self.Addr == after && w.shows(p, api.Storing, codes...)
				})
				time.Sleep(due)
				w.expect("storm", post)
			})
		})
	}
}

// These addresses count as public, and exist only in the simulated network.
func TestASecondPeerInASubnetSaysThatItStandsByAndTakesOver(t *testing.T) {
	inEmptyWorld(t, nil, func(_ *testing.T, w *world) {
		for _, addr := range []string{"198.20.1.1", "198.20.2.1", "198.20.3.1", "198.20.4.1", "198.20.5.1", "198.20.5.2"} {
			w.addAt(addr+":7707", homeLink)
		}
		holder, spare := w.peers[4], w.peers[5]
		if spare.id < holder.id {
			holder, spare = spare, holder
		}
		w.comesToShow(time.Minute, holder, api.Storing)
		w.comesToShow(time.Minute, spare, api.Client, "subnet_taken")
		post := w.save(spare, api.Draft{Text: "storm"})
		w.kill(holder)
		w.comesToShow(time.Minute, spare, api.Storing)
		time.Sleep(due)
		w.expect("storm", post)
	})
}
