package overlay

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/clock"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// world is a network of overlays in virtual time, on links like those of members' devices.
type world struct {
	t     *testing.T
	net   *simnet.Network
	rng   *rand.Rand
	rules network.Rules
	peers []*peer
	quiet bool // no heartbeats
	// intercept is given to each new device.
	intercept func(*peer) transport.Interceptor

	verified sync.Map
}

// peer is one device. Besides the overlay it runs what the overlay expects of its user:
// heartbeats, and Announce.
type peer struct {
	*Overlay
	w          *world
	host       *simnet.Host
	disk       *simdisk.Disk
	key        ed25519.PrivateKey
	endpoint   *transport.Endpoint
	config     func(*Config)
	intercept  transport.Interceptor
	skew       atomic.Int64 // of the wall clock
	catchingUp sync.Mutex   // held by a test to keep the peer from announcing itself
	stop       func()
}

var (
	logPeers  = flag.Bool("log-peers", false, "print the simulated peers' logs")
	seedShift = flag.Uint64("seed", 0, "added to every simulation's seed")
)

var heartbeat = transport.Method[Empty, Empty]{Code: 16, Class: transport.Repair}

func simulate(t *testing.T, seed uint64, story func(*world)) {
	t.Parallel()
	seed += *seedShift
	synctest.Test(t, func(t *testing.T) {
		w := &world{
			t: t, net: simnet.New(seed), rng: rand.New(rand.NewPCG(seed, 1)),
			rules: network.Rules{Rate: network.DefaultRate, Period: network.DefaultPeriod, Sparse: true},
		}
		defer func() {
			for _, p := range w.peers {
				p.kill()
			}
			w.net.Close()
		}()
		story(w)
	})
}

func (w *world) link(nat bool) simnet.Link {
	return simnet.Link{
		Delay: simnet.LogNormalDelay(w.rng, 20*time.Millisecond, 0.5), Loss: 0.01, NAT: nat,
		UpBitsPerSecond: 5e6, DownBitsPerSecond: 20e6,
	}
}

func (w *world) device(nat bool) *peer {
	return w.deviceAt(simnet.PrivateAddr(len(w.peers)), nat)
}

func (w *world) deviceAt(addr netip.AddrPort, nat bool) *peer {
	host, err := w.net.AddAt(addr, w.link(nat))
	if err != nil {
		w.t.Fatal(err)
	}
	p := &peer{w: w, host: host, disk: simdisk.NewDisk(), key: testKey(w.rng)}
	if w.intercept != nil {
		p.intercept = w.intercept(p)
	}
	w.peers = append(w.peers, p)
	return p
}

func testKey(rng *rand.Rand) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, rng.Uint64()))
	return ed25519.NewKeyFromSeed(seed[:])
}

// grow founds a network if there is none, and starts n more peers at once.
func (w *world) grow(n int, nat bool) (added []*peer) {
	for range n {
		added = append(added, w.device(nat).start())
	}
	return added
}

// prepared starts members and peers behind NAT from prepared disks.
func (w *world) prepared(members, behindNAT int) {
	var enrolled []Enrolled
	delays := map[peerid.ID]time.Duration{}
	for i := range members + behindNAT {
		p := w.device(i >= members)
		delays[p.peer().ID] = p.host.Link().Delay
		if i < members {
			enrolled = append(enrolled, Enrolled{p.key, p.host.Addr()})
		}
	}
	roster, err := NewRoster(w.rules, enrolled)
	if err != nil {
		w.t.Fatal(err)
	}
	for _, p := range w.peers {
		rtt := func(to peerid.Peer) time.Duration { return 2 * (p.host.Link().Delay + delays[to.ID]) }
		st := p.disk.Open()
		if err := st.Update(func(sw store.Writer) error { return Prepare(sw, roster, p.peer(), w.rng, rtt) }); err != nil {
			w.t.Fatal(err)
		}
		st.Close()
		p.config = func(c *Config) { c.Seeds, c.Founder = nil, false }
	}
	for _, p := range w.peers {
		p.start()
	}
	w.await("the prepared network to stand", 10*time.Second, func() error { return stand(w.peers, standing.Whole) })
}

func (w *world) verify(pub, msg, sig []byte) bool {
	key := sha256.Sum256(slices.Concat(pub, msg, sig))
	ok, known := w.verified.Load(key)
	if !known {
		ok = network.Verify(pub, msg, sig)
		w.verified.Store(key, ok)
	}
	return ok.(bool)
}

// agree stands in for X25519, which would take most of the tests' time.
func agree(a, b peerid.ID, _ func() ([]byte, error)) ([]byte, error) {
	for i := range a {
		a[i] ^= b[i]
	}
	return a[:], nil
}

func (p *peer) peer() peerid.Peer {
	return peerid.Peer{ID: peerid.ID(p.key.Public().(ed25519.PublicKey)), Addr: p.host.Addr()}
}

func (p *peer) start() *peer {
	w := p.w
	ep, err := transport.New(transport.Config{
		Conn: p.host.Listen(), Key: p.key, Network: w.rules.ID(), Agree: agree, Intercept: p.intercept,
	})
	if err != nil {
		w.t.Fatal(err)
	}
	cfg := Config{
		Endpoint: ep, Key: p.key, Rules: w.rules, Store: p.disk.Open(), Verify: w.verify,
		Clock: clock.New(func() time.Time { return time.Now().Add(time.Duration(p.skew.Load())) }),
		Rand:  rand.New(rand.NewPCG(w.rng.Uint64(), 0)), Founder: p == w.peers[0],
	}
	if *logPeers {
		cfg.Log = slog.New(slog.NewTextHandler(w.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("self", p.peer())
	}
	if !cfg.Founder {
		cfg.Seeds = []netip.AddrPort{w.peers[0].host.Addr()}
	}
	if p.config != nil {
		p.config(&cfg)
	}
	if p.Overlay, err = New(cfg); err != nil {
		w.t.Fatal(err)
	}
	p.endpoint = ep
	heartbeat.Handle(ep, func(context.Context, peerid.Peer, Empty) (Empty, error) { return Empty{}, nil })

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { p.announce(ctx) })
	if phase := time.Duration(w.rng.Int64N(int64(3500 * time.Millisecond))); !w.quiet {
		running.Go(func() { p.beat(ctx, phase, &running) })
	}
	p.stop = func() {
		cancel()
		ep.Close()
		running.Wait()
		p.disk.PowerLoss()
		_ = p.Close() // cannot save, as in a crash
		cfg.Store.Close()
	}
	return p
}

func (p *peer) kill() {
	if p.stop != nil {
		p.stop()
		p.stop = nil
	}
}

func (p *peer) announce(ctx context.Context) {
	for {
		if _, stores := p.Self(); stores && p.catchingUp.TryLock() {
			p.Announce()
			p.catchingUp.Unlock()
		}
		select {
		case <-p.Changed():
		case <-ctx.Done():
			return
		}
	}
}

func (p *peer) beat(ctx context.Context, phase time.Duration, running *sync.WaitGroup) {
	for wait := phase; async.Sleep(ctx, wait); wait = 3500 * time.Millisecond {
		self, _ := p.Self()
		if view := p.View(); p.IsMember() {
			for _, m := range append(view.Successors(self.Pos+1, 6), view.Predecessors(self.Pos, 6)...) {
				running.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
					defer cancel()
					if _, err := heartbeat.Call(ctx, p.endpoint, m.Peer, Empty{}); err != nil {
						p.Suspect(m.Peer)
					}
				})
			}
		}
	}
}

// await fails the test unless check passes within limit, and returns how long that took.
func (w *world) await(what string, limit time.Duration, check func() error) time.Duration {
	w.t.Helper()
	for began := time.Now(); ; time.Sleep(max(limit/100, 50*time.Millisecond)) {
		err := check()
		if err == nil {
			w.t.Logf("%s: %v", what, time.Since(began))
			return time.Since(began)
		}
		if time.Since(began) >= limit {
			w.t.Fatalf("waited %v for %s: %v", limit, what, err)
		}
	}
}

// hold fails the test unless check passes all through d.
func (w *world) hold(what string, d time.Duration, check func() error) {
	w.t.Helper()
	for began := time.Now(); time.Since(began) < d; time.Sleep(250 * time.Millisecond) {
		if err := check(); err != nil {
			w.t.Fatalf("%s, but after %v: %v", what, time.Since(began), err)
		}
	}
}

func (w *world) cut(a, b []*peer) (heal func()) {
	addrs := func(peers []*peer) (list []netip.AddrPort) {
		for _, p := range peers {
			list = append(list, p.host.Addr())
		}
		return list
	}
	return w.net.Cut(addrs(a), addrs(b))
}

func (w *world) position() ring.Position { return ring.Position(w.rng.Uint64()) }

func stand(peers []*peer, want standing.Level) error {
	for _, p := range peers {
		if got := p.Standing().Level; got != want {
			return fmt.Errorf("%v is %v, want %v", p.peer(), got, want)
		}
	}
	return nil
}

// ringOf is the view that knows exactly these peers.
func ringOf(peers []*peer) *View {
	v := &View{}
	for _, p := range peers {
		v.Members = append(v.Members, &Member{Peer: p.peer(), Pos: p.w.rules.Position(p.peer())})
	}
	slices.SortFunc(v.Members, func(a, b *Member) int { return btoi(a.Pos > b.Pos) - btoi(a.Pos < b.Pos) })
	return v
}

func membersOf(v *View) (members []Member) {
	for _, m := range v.Members {
		members = append(members, *m)
	}
	return members
}

// agreeNearby checks that the peers are members, and that each names its true neighbours.
func agreeNearby(peers []*peer) error {
	truth := ringOf(peers)
	for _, p := range peers {
		self, _ := p.Self()
		view := p.View()
		if !p.IsMember() {
			return fmt.Errorf("%v is no member (%v)", p.peer(), p.Standing().Level)
		}
		around := func(v *View) []Member {
			return slices.Concat(v.Predecessors(self.Pos, RoutePeers), v.Successors(self.Pos, RoutePeers))
		}
		if got, want := around(view), around(truth); !slices.Equal(got, want) {
			return fmt.Errorf("%v (%v) has the neighbours %v, want %v", p.peer(), p.Standing().Level, peersOf(got), peersOf(want))
		}
	}
	return nil
}

// agreeFully checks that each table holds exactly the peers on its arc.
func agreeFully(peers []*peer) error {
	truth := ringOf(peers)
	for _, p := range peers {
		view := p.View()
		want := slices.DeleteFunc(membersOf(truth), func(m Member) bool { return !view.Arc.Contains(m.Pos) })
		if !slices.Equal(membersOf(view), want) {
			return fmt.Errorf("%v holds %d members, want %d others", p.peer(), len(view.Members), len(want))
		}
	}
	return agreeNearby(peers)
}

func (p *peer) routes(pos ring.Position, opts RouteOptions) (routes []Route) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	for r := range p.Route(ctx, pos, opts) {
		routes = append(routes, r)
	}
	return routes
}

func peersOf(members []Member) (peers []peerid.Peer) {
	for _, m := range members {
		peers = append(peers, m.Peer)
	}
	return peers
}
