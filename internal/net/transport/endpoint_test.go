package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

func listenLoopback(tb testing.TB) (*net.UDPConn, netip.AddrPort) {
	tb.Helper()
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = conn.Close() })
	return conn, netip.MustParseAddrPort(conn.LocalAddr().String())
}

func startOn(tb testing.TB, conn PacketConn, host int, cfg Config) *Endpoint {
	cfg.Conn, cfg.Key = conn, testKey(host)
	e := must(New(cfg))
	tb.Cleanup(func() { _ = e.Close() })
	serveOrders(e)
	return e
}

func TestJoinAndCallOverLoopback(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	serverConn, serverAddr := listenLoopback(t)
	conn, _ := listenLoopback(t)
	_, deaf := listenLoopback(t)
	server := startOn(t, serverConn, 1, Config{Greeting: []byte("rules"), UploadBitsPerSecond: -1})

	// A hello that gives up must leave the socket usable.
	brief, stop := context.WithTimeout(ctx, 10*time.Millisecond)
	defer stop()
	if _, err := Hello(brief, conn, nil, deaf); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
	welcome, err := Hello(ctx, conn, nil, deaf, serverAddr)
	if err != nil || welcome.Peer != (peerid.Peer{ID: server.ID(), Addr: serverAddr}) ||
		string(welcome.Greeting) != "rules" {
		t.Fatalf("%+v, %v", welcome, err)
	}

	client := startOn(t, conn, 2, Config{})
	for _, m := range []Method[order, []byte]{ping, page, bulk, write} {
		for _, size := range []int{0, pieceBytes, 65_000} {
			o := order{Bytes: size, Cargo: order{Bytes: size}.fill()}
			if reply, err := m.Call(ctx, client, welcome.Peer, o); err != nil || !bytes.Equal(reply, o.fill()) {
				t.Errorf("%v call of %d bytes: %v", m.Class, size, err)
			}
		}
	}
}

func TestHelloSurvivesLossAndEarnsItsWelcome(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		greeting := make([]byte, MaxGreetingBytes)
		a, b := n.start(1, Config{}), n.start(2, Config{Greeting: greeting, Network: [16]byte{1}})
		n.loseNth(b.peer.Addr, 1, 2)
		welcome, err := a.Hello(t.Context(), b.peer.Addr)
		if err != nil || welcome.Peer != b.peer || !bytes.Equal(welcome.Greeting, greeting) {
			t.Errorf("%+v, %v", welcome, err)
		}
		if sent, received := traffic(n.takeLog(), a.peer.Addr); received > amplification*sent {
			t.Errorf("%d bytes earned %d", sent, received)
		}
	})
}

func TestAlteredWelcomeIsRejected(t *testing.T) {
	for _, c := range []struct {
		alter func([]byte)
		want  error
	}{
		{func(b []byte) { b[0]++ }, ErrVersion},
		{func(b []byte) { b[len(b)-1]++ }, context.DeadlineExceeded},
	} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			b := n.start(2, Config{Greeting: []byte("rules")})
			n.set(faults{lose: func(d datagram) bool {
				if d.from == b.peer.Addr {
					c.alter(d.data)
				}
				return false
			}})
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if _, err := Hello(ctx, n.listen(testAddr(1)), nil, b.peer.Addr); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestErrorsAreTheSameFromOthersAndFromOneself(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		failures := map[int]error{1: fmt.Errorf("queue: %w", ErrBusy), 2: errors.New("private detail"), 3: ErrSilent}
		b := n.start(2, Config{Intercept: func(_ context.Context, _ uint8, _ peerid.Peer, req any, next func() (any, error)) (any, error) {
			if o, _ := req.(order); failures[o.Bytes] != nil {
				return nil, failures[o.Bytes]
			} else if o.Bytes == 4 {
				return "another type", nil
			}
			return next()
		}})
		for _, a := range []*testPeer{b, n.start(1, Config{})} {
			for size, want := range map[int]error{
				0: nil, 1: ErrBusy, 2: ErrRefused, 3: context.DeadlineExceeded, 4: ErrBadReply, MaxMessageBytes: ErrRefused,
			} {
				if err := a.try(write, b, order{Bytes: size}, testRTT*3/2); !errors.Is(err, want) {
					t.Errorf("case %d: got %v, want %v", size, err, want)
				}
			}
			if err := a.try(Method[order, []byte]{Code: 99}, b, order{}, time.Second); !errors.Is(err, ErrRefused) {
				t.Errorf("unknown method: %v", err)
			}
			if _, err := (Method[string, []byte]{Code: ping.Code}).Call(t.Context(), a.Endpoint, b.peer, "junk"); !errors.Is(err, ErrRefused) {
				t.Errorf("malformed request: %v", err)
			}
			if err := a.try(write, b, order{Cargo: make([]byte, MaxMessageBytes)}, time.Second); !errors.Is(err, ErrTooLarge) {
				t.Errorf("oversized request: %v", err)
			}
			if sent := len(n.takeLog()); a == b && sent != 0 {
				t.Errorf("calling oneself sent %d packets", sent)
			}
		}
	})
}

func TestCloseEndsCallsAndHandlers(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, Config{})
		var wg sync.WaitGroup
		wg.Go(func() { _ = b.try(write, a, order{Work: time.Hour}, time.Minute) })
		wg.Go(func() { _ = a.try(write, a, order{Work: time.Hour}, time.Minute) })
		wg.Go(func() {
			if err := a.try(write, b, order{Work: time.Hour}, time.Minute); !errors.Is(err, ErrClosed) {
				t.Errorf("a call in progress got %v", err)
			}
		})
		time.Sleep(time.Second)
		start := time.Now()
		if err := errors.Join(a.Close(), a.Close()); err != nil || time.Since(start) != 0 {
			t.Errorf("Close took %v: %v", time.Since(start), err)
		}
		for _, to := range []*testPeer{a, b} {
			if err := a.try(ping, to, order{}, time.Second); !errors.Is(err, ErrClosed) {
				t.Errorf("a later call got %v", err)
			}
		}
		wg.Wait()
	})
}

func TestSentToTellsStrangersFromAcquaintances(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, Config{})
		probe := Method[int, bool]{Code: 9, Class: Membership}
		probe.Handle(b.Endpoint, func(_ context.Context, from peerid.Peer, _ int) (bool, error) { return b.SentTo(from.Addr), nil })
		for _, step := range []struct {
			pause time.Duration
			want  bool
		}{{0, false}, {destinationSpan - time.Second, true}, {destinationSpan - time.Second, true}, {2 * destinationSpan, false}} {
			time.Sleep(step.pause)
			if got, err := probe.Call(t.Context(), a.Endpoint, b.peer, 0); err != nil || got != step.want {
				t.Errorf("after %v: %v, %v", step.pause, got, err)
			}
		}
	})
}

// BenchmarkCall counts both sides of a call over loopback.
func BenchmarkCall(b *testing.B) {
	for _, c := range []struct {
		name   string
		method Method[order, []byte]
		size   int
		reuse  bool
	}{{"quick", quick, 24, true}, {"heartbeat", ping, 24, true}, {"page", page, 4096, true}, {"page with a new key", page, 4096, false}} {
		b.Run(c.name, func(b *testing.B) {
			serverConn, addr := listenLoopback(b)
			conn, _ := listenLoopback(b)
			server := peerid.Peer{ID: startOn(b, serverConn, 1, unlimited).ID(), Addr: addr}
			client := startOn(b, conn, 2, Config{UploadBitsPerSecond: -1, Cold: forgetUnless(c.reuse)})
			b.ReportAllocs()
			for b.Loop() {
				if _, err := c.method.Call(b.Context(), client, server, order{Bytes: c.size}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestIdleEndpointsAreSmall(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		heap := func() int {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int(stats.HeapAlloc)
		}
		const count = 500
		var sockets []*testSocket
		for i := range count {
			sockets = append(sockets, n.listen(testAddr(i)))
		}
		before := heap()
		for i, socket := range sockets {
			startOn(t, socket, i, unlimited)
		}
		time.Sleep(time.Second)
		perEndpoint := (heap() - before) / count
		t.Logf("%d bytes of heap for each endpoint", perEndpoint)
		if perEndpoint > 10_000 {
			t.Error("an idle endpoint is too large")
		}
	})
}
