package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// testRTT is the round trip between two sockets of a testNetwork, unless a test sets their delays.
const testRTT = 80 * time.Millisecond

type datagram struct {
	from, to netip.AddrPort
	data     []byte
}

// testNetwork delivers datagrams in virtual time.
type testNetwork struct {
	t *testing.T

	mu      sync.Mutex
	rand    *rand.Rand
	sockets map[netip.AddrPort]*testSocket
	faults  faults
	log     []datagram // everything sent, lost or not
}

type faults struct {
	loss, duplicates float64
	jitter           time.Duration
	lose             func(datagram) bool
}

// inNetwork runs test in a synctest bubble.
func inNetwork(t *testing.T, test func(*testing.T, *testNetwork)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		test(t, &testNetwork{t: t, rand: rand.New(rand.NewPCG(1, 2)), sockets: map[netip.AddrPort]*testSocket{}})
	})
}

func (n *testNetwork) set(f faults) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.faults = f
}

// loseNth loses the given datagrams of those that addr sends from now on, counting from 1.
func (n *testNetwork) loseNth(addr netip.AddrPort, ordinals ...int) {
	seen := 0
	n.set(faults{lose: func(d datagram) bool {
		if d.from != addr {
			return false
		}
		seen++
		return slices.Contains(ordinals, seen)
	}})
}

// takeLog returns what was sent since it was last called.
func (n *testNetwork) takeLog() []datagram {
	n.mu.Lock()
	defer n.mu.Unlock()
	log := n.log
	n.log = nil
	return log
}

// traffic totals the datagrams that addr sent and was sent, with their headers.
func traffic(log []datagram, addr netip.AddrPort) (sent, received int) {
	for _, d := range log {
		if d.from == addr {
			sent += wireBytes(len(d.data), d.to)
		}
		if d.to == addr {
			received += wireBytes(len(d.data), d.to)
		}
	}
	return sent, received
}

type testSocket struct {
	network *testNetwork
	addr    netip.AddrPort
	inbox   chan datagram
	closed  chan struct{}
	close   func()

	// Guarded by network.mu.
	delay         time.Duration // one way, to the middle of the network
	bitsPerSecond int           // of upload
	busyUntil     time.Time
}

// maxQueueDelay is how much a socket's uplink queues before it drops.
const maxQueueDelay = 100 * time.Millisecond

func testAddr(host int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(host >> 8), byte(host)}), 4000)
}

func (n *testNetwork) listen(addr netip.AddrPort) *testSocket {
	s := &testSocket{
		network: n, addr: addr, inbox: make(chan datagram, 256), closed: make(chan struct{}),
		delay: testRTT / 4, bitsPerSecond: 5_000_000,
	}
	s.close = sync.OnceFunc(func() { close(s.closed) })
	n.t.Cleanup(s.close)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sockets[addr] = s
	return s
}

func (s *testSocket) setLink(delay time.Duration, bitsPerSecond int) {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	s.delay, s.bitsPerSecond = delay, bitsPerSecond
}

func (s *testSocket) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	n := s.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(b)+ipv6Headers > 1280 {
		n.t.Errorf("a datagram of %d bytes does not fit every path", len(b))
	}
	d := datagram{from: s.addr, to: to, data: bytes.Clone(b)}
	n.log = append(n.log, d)
	queued := max(time.Until(s.busyUntil), 0)
	if queued > maxQueueDelay {
		return len(b), nil
	}
	queued += time.Duration(wireBytes(len(b), to)) * 8 * time.Second / time.Duration(s.bitsPerSecond)
	s.busyUntil = time.Now().Add(queued)
	receiver := n.sockets[to]
	if receiver == nil || n.faults.lose != nil && n.faults.lose(d) || n.rand.Float64() < n.faults.loss {
		return len(b), nil
	}
	for again := true; again; again = n.rand.Float64() < n.faults.duplicates {
		jitter := time.Duration(n.rand.Int64N(int64(n.faults.jitter) + 1))
		time.AfterFunc(queued+s.delay+receiver.delay+jitter, func() { receiver.deliver(d) })
	}
	return len(b), nil
}

func (s *testSocket) deliver(d datagram) {
	select {
	case s.inbox <- d:
	default:
	}
}

func (s *testSocket) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	select {
	case d := <-s.inbox:
		return copy(b, d.data), d.from, nil
	case <-s.closed:
		return 0, netip.AddrPort{}, net.ErrClosed
	}
}

func (s *testSocket) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(s.addr) }

func (s *testSocket) Close() error {
	s.close()
	return nil
}

func testKey(host int) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(testAddr(host).String()))
	return ed25519.NewKeyFromSeed(seed[:])
}

// order asks a test peer for a reply of some size, after some work.
type order struct {
	_     struct{} `cbor:",toarray"`
	Bytes int
	Work  time.Duration
	Cargo []byte
}

// fill returns the reply to o. It depends on every byte of the request, and no two pieces are alike.
func (o order) fill() []byte {
	reply := make([]byte, o.Bytes)
	_, _ = rand.NewChaCha8(sha256.Sum256(o.Cargo)).Read(reply)
	return reply
}

const pageBytes = 4500

var (
	ping  = Method[order, []byte]{Code: 1, Class: Membership}
	page  = Method[order, []byte]{Code: 2, Class: Search, ReplyBytes: pageBytes}
	bulk  = Method[order, []byte]{Code: 3, Class: Repair}
	write = Method[order, []byte]{Code: 4, Class: Publish, Stores: true}
	quick = Method[order, []byte]{Code: 50, Class: Search, Quick: true}
)

func serveOrders(e *Endpoint) {
	for _, m := range []Method[order, []byte]{ping, page, bulk, write, quick} {
		m.Handle(e, func(ctx context.Context, _ peerid.Peer, o order) ([]byte, error) {
			if o.Work > 0 {
				select {
				case <-time.After(o.Work):
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			return o.fill(), nil
		})
	}
}

type testPeer struct {
	*Endpoint
	peer   peerid.Peer
	socket *testSocket
	t      *testing.T
}

var unlimited = Config{UploadBitsPerSecond: -1}

// start runs a peer that serves orders. Starting the same host again is a restart.
func (n *testNetwork) start(host int, cfg Config) *testPeer {
	socket := n.listen(testAddr(host))
	cfg.Conn, cfg.Key = socket, testKey(host)
	e := must(New(cfg))
	n.t.Cleanup(func() { _ = e.Close() })
	serveOrders(e)
	return &testPeer{Endpoint: e, peer: peerid.Peer{ID: e.ID(), Addr: socket.addr}, socket: socket, t: n.t}
}

// try makes a call and checks any reply.
func (p *testPeer) try(m Method[order, []byte], to *testPeer, o order, patience time.Duration) error {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), patience)
	defer cancel()
	reply, err := m.Call(ctx, p.Endpoint, to.peer, o)
	if err == nil && !bytes.Equal(reply, o.fill()) {
		p.t.Errorf("wrong reply of %d bytes to a request of %d", o.Bytes, len(o.Cargo))
	}
	return err
}

// ask makes a call that must succeed, and returns the virtual time it took.
func (p *testPeer) ask(m Method[order, []byte], to *testPeer, o order) time.Duration {
	p.t.Helper()
	start := time.Now()
	if err := p.try(m, to, o, 5*time.Minute); err != nil {
		p.t.Errorf("%v call for %d bytes with %d: %v", m.Class, o.Bytes, len(o.Cargo), err)
	}
	return time.Since(start)
}

// wantTrips checks that a wait was so many round trips, and less than one more.
func wantTrips(t *testing.T, what string, took time.Duration, trips int) {
	t.Helper()
	if int(took/testRTT) != trips {
		t.Errorf("%s took %v, want %d round trips of %v", what, took, trips, testRTT)
	}
}
