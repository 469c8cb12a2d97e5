package addresses_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func addAt(w *World, addr string, link simnet.Link) *Peer {
	p := &Peer{Host: Must(w.Net.AddAt(netip.MustParseAddrPort(addr), link)), Disk: simdisk.NewDisk()}
	w.Peers = append(w.Peers, p)
	w.Start(p)
	return p
}

func TestStallsDuringTestsOfReachabilityLeaveThreePeersWriting(t *testing.T) {
	var stall func(peerid.Peer)
	var mu sync.Mutex
	InEmptyWorld(t, func(cfg *node.Config) {
		cfg.Intercept = func(_ context.Context, code uint8, from peerid.Peer, _ any, next func() (any, error)) (any, error) {
			mu.Lock()
			if code == overlay.ReachMethod.Code && stall != nil {
				stall(from)
			}
			mu.Unlock()
			return next()
		}
	}, func(_ *testing.T, w *World) {
		w.Grow(3)
		victim := w.Peers[1]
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
			victim.Host.SetState(simnet.Asleep)
			time.AfterFunc(2500*time.Millisecond, func() { victim.Host.SetState(simnet.Awake) })
		})
		w.ComesToShow(15*time.Minute, victim, api.Client, "not_reachable")
		set(nil)
		w.ComesToShow(time.Minute, victim, api.Storing)
		w.Expect("storm", w.Save(w.Peers[0], api.Draft{Text: "storm"}))
	})
}

func TestAMemberThatHasNoUploadForKnocksGoesOnStoring(t *testing.T) {
	var victim, flooder atomic.Pointer[Peer]
	var tests atomic.Int64
	InEmptyWorld(t, func(cfg *node.Config) {
		cfg.UploadBitsPerSecond = 200_000
		cfg.Intercept = func(ctx context.Context, code uint8, from peerid.Peer, _ any, next func() (any,
			error)) (any, error) {
			if p := victim.Load(); code == overlay.ReachMethod.Code && p != nil && from.Addr == p.Addr() && tests.Add(1) <= 5 {
				defer useUpUpkeep(ctx, p, flooder.Load())()
			}
			return next()
		}
	}, func(t *testing.T, w *World) {
		w.Grow(6)
		p := w.Peers[1]
		flooder.Store(w.AddOutsider())
		victim.Store(p)
		for began := time.Now(); tests.Load() <= 5; time.Sleep(500 * time.Millisecond) {
			if w.Shows(p, api.Client, "not_reachable") {
				t.Fatalf("after %d tests it calls itself unreachable", tests.Load())
			}
			if time.Since(began) > 15*time.Minute {
				t.Fatal("it does not repeat a test that showed nothing")
			}
		}
	})
}

// useUpUpkeep pings a peer far faster than its budget lets it answer.
func useUpUpkeep(ctx context.Context, p, from *Peer) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var pinging sync.WaitGroup
	endpoint, to := from.Client().Endpoint, p.Contact()
	for range 1000 {
		pinging.Go(func() {
			for async.Sleep(ctx, time.Millisecond) {
				_, _ = overlay.PingMethod.Call(ctx, endpoint, to, overlay.Empty{})
			}
		})
	}
	time.Sleep(300 * time.Millisecond)
	return func() {
		cancel()
		pinging.Wait()
	}
}

func TestAVerdictFollowsTheFirewallWithNoStrangerLeft(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		w.Grow(5)
		p := w.Peers[3]
		time.Sleep(5 * time.Minute)
		SetNAT(p, true)
		w.ComesToShow(15*time.Minute, p, api.Client, "not_reachable")
		for range 20 {
			if time.Sleep(30 * time.Second); !w.Shows(p, api.Client, "not_reachable") {
				t.Fatal("a peer behind NAT passed")
			}
		}
		SetNAT(p, false)
		w.ComesToShow(11*time.Minute, p, api.Storing)
	})
}

func TestForwardingThePortAndRestartingIsEnough(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		w.Grow(3)
		p := addAt(w, "10.1.1.1:7707", simnet.Link{Delay: HomeLink.Delay, NAT: true})
		w.ComesToShow(10*time.Second, p, api.Client, "not_reachable")
		for _, forwarded := range []bool{false, true} {
			time.Sleep(time.Minute)
			w.Kill(p)
			SetNAT(p, !forwarded)
			w.Start(p)
			if time.Sleep(15 * time.Second); w.Shows(p, api.Storing) != forwarded {
				t.Fatalf("forwarded %v: %+v", forwarded, Must(p.Status(w.Ctx)))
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
	InEmptyWorld(t, byName, func(t *testing.T, w *World) {
		names.set(w.Add().Host.Addr().Addr())
		w.Grow(3)
		time.Sleep(5 * time.Second)
		names.set(netip.Addr{})
		w.Kill(w.Peers[2])
		w.Start(w.Peers[2])
		w.Settle()

		cfg := node.Config{Store: simdisk.NewDisk().Open(), Conn: Must(w.Net.Add(HomeLink)).Listen(), Join: []netip.AddrPort{w.Peers[0].Host.Addr()}}
		byName(&cfg)
		if _, err := node.Start(w.Ctx, cfg); !errors.Is(err, api.ErrInvalid) {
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
			InEmptyWorld(t, func(cfg *node.Config) {
				switch local := cfg.Conn.LocalAddr().String(); {
				case local != before.String() && local != after.String():
				case codes == nil:
					cfg.AdvertiseName, cfg.LookupHost = node.Name{Host: "home.example", Port: before.Port()}, names.lookUp
				default:
					cfg.Advertise = before
				}
			}, func(_ *testing.T, w *World) {
				w.Grow(5)
				p := addAt(w, before.String(), HomeLink)
				w.Settle()
				post := w.Save(p, api.Draft{Text: "storm"})
				w.Kill(p)
				p.Host = Must(w.Net.AddAt(after, HomeLink))
				w.Start(p)
				time.Sleep(5 * time.Second) // the name lags behind
				names.set(after.Addr())
				w.Eventually("the peer has moved", func() bool {
					self, _ := p.Client().Overlay.Self()
					return self.Addr == after && w.Shows(p, api.Storing, codes...)
				})
				time.Sleep(Due)
				w.Expect("storm", post)
			})
		})
	}
}

// These addresses count as public, and exist only in the simulated network.
func TestASecondPeerInASubnetSaysThatItStandsByAndTakesOver(t *testing.T) {
	InEmptyWorld(t, nil, func(_ *testing.T, w *World) {
		for _, addr := range []string{"198.20.1.1", "198.20.2.1", "198.20.3.1", "198.20.4.1", "198.20.5.1", "198.20.5.2"} {
			addAt(w, addr+":7707", HomeLink)
		}
		holder, spare := w.Peers[4], w.Peers[5]
		if spare.ID < holder.ID {
			holder, spare = spare, holder
		}
		w.ComesToShow(time.Minute, holder, api.Storing)
		w.ComesToShow(time.Minute, spare, api.Client, "subnet_taken")
		post := w.Save(spare, api.Draft{Text: "storm"})
		w.Kill(holder)
		w.ComesToShow(time.Minute, spare, api.Storing)
		time.Sleep(Due)
		w.Expect("storm", post)
	})
}

// Their router has no hairpinning.
func TestASecondPeerThatCannotReachTheFirstSaysThatItStandsBy(t *testing.T) {
	for _, spareIsOlder := range []bool{false, true} {
		t.Run(fmt.Sprint("older ", spareIsOlder), func(t *testing.T) {
			InEmptyWorld(t, nil, func(t *testing.T, w *World) {
				for _, addr := range []string{"198.20.1.1", "198.20.2.1", "198.20.3.1", "198.20.4.1", "198.20.5.1", "198.20.5.2"} {
					addAt(w, addr+":7707", HomeLink)
				}
				holder, spare := w.Peers[4], w.Peers[5]
				if spare.ID < holder.ID {
					holder, spare = spare, holder
				}
				w.Part([]*Peer{holder}, []*Peer{spare})
				if spareIsOlder {
					w.Kill(holder)
					w.ComesToShow(time.Minute, spare, api.Storing)
					w.Start(holder)
				} else {
					w.Restart(spare)
				}
				time.Sleep(2 * time.Minute)
				for range 120 {
					if time.Sleep(time.Second); !w.Shows(spare, api.Client, "subnet_taken") {
						status := Must(spare.Status(w.Ctx))
						t.Fatalf("it is %s, with %v", status.Role, status.Problems)
					}
				}
				w.Kill(holder)
				w.ComesToShow(time.Minute, spare, api.Storing)
			})
		})
	}
}
