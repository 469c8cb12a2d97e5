package simnet

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/base/quietio"
)

const ms = time.Millisecond

func listen(t testing.TB, n *Network, link Link) *Conn {
	t.Helper()
	h, err := n.Add(link)
	if err != nil {
		t.Fatal(err)
	}
	return h.Listen()
}

// inBubble runs f on two hosts of a fresh network in virtual time.
func inBubble(t *testing.T, linkA, linkB Link, f func(t *testing.T, n *Network, a, b *Conn)) {
	synctest.Test(t, func(t *testing.T) {
		n := New(1)
		defer n.Close()
		f(t, n, listen(t, n, linkA), listen(t, n, linkB))
	})
}

func send(from, to *Conn, count, size int) {
	for i := range count {
		payload := make([]byte, size)
		payload[0] = byte(i)
		_, _ = from.WriteToUDPAddrPort(payload, to.Host().Addr())
	}
}

// drain reads for a second, and returns the packets' first bytes and when the last came.
func drain(c *Conn) (firsts []byte, last time.Duration) {
	start, buf := time.Now(), make([]byte, MTU)
	_ = c.SetReadDeadline(start.Add(time.Second))
	for {
		if _, _, err := c.ReadFromUDPAddrPort(buf); err != nil {
			return firsts, last
		}
		firsts, last = append(firsts, buf[0]), time.Since(start)
	}
}

func expect(t *testing.T, c *Conn, want int, what string) {
	t.Helper()
	if got, _ := drain(c); len(got) != want {
		t.Errorf("%s: %d packets arrived, want %d", what, len(got), want)
	}
}

func TestPathCrossesBothLinksInOrder(t *testing.T) {
	inBubble(t, Link{Delay: 20 * ms}, Link{Delay: 30 * ms}, func(t *testing.T, _ *Network, a, b *Conn) {
		send(a, b, 100, 10)
		if got, last := drain(b); len(got) != 100 || !slices.IsSorted(got) || last != 50*ms {
			t.Errorf("got %v, the last after %v", got, last)
		}
		if got := a.Host().Sent(); got != 100*(10+HeaderBytes) {
			t.Errorf("upload %v", got)
		}
	})
}

func TestTickDelaysTheReaderButNotTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := NewTicking(1, 4*ms)
		defer n.Close()
		// A full packet takes 1 ms, so the tenth arrives after 31 ms.
		a, b := listen(t, n, Link{Delay: 21 * ms}), listen(t, n, Link{DownBitsPerSecond: MTU * 8 * 1000})
		send(a, b, 10, MTU-HeaderBytes)
		if got, last := drain(b); len(got) != 10 || !slices.IsSorted(got) || last != 32*ms {
			t.Errorf("got %v, the last after %v", got, last)
		}
	})
}

func TestLossDuplicationAndReordering(t *testing.T) {
	inBubble(t, Link{Loss: 0.1}, Link{Duplicate: 1, Reorder: 0.5}, func(t *testing.T, _ *Network, a, b *Conn) {
		send(a, b, 10000, 1)
		if got, _ := drain(b); len(got) < 8850 || len(got) > 9150 {
			t.Errorf("%d of 10000 packets survived 10%% loss", len(got))
		}
		send(b, a, 100, 1)
		if got, _ := drain(a); len(got) != 200 || slices.IsSorted(got) {
			t.Errorf("got %v, want each twice and out of order", got)
		}
	})
}

func TestBandwidthAndBoundedQueue(t *testing.T) {
	// A full packet takes 10 ms, so the queue holds 20 behind the one being sent.
	const speed = MTU * 8 * 100
	for _, links := range [][2]Link{{{UpBitsPerSecond: speed}, {}}, {{}, {DownBitsPerSecond: speed}}} {
		inBubble(t, links[0], links[1], func(t *testing.T, _ *Network, a, b *Conn) {
			send(a, b, 50, MTU-HeaderBytes)
			if got, last := drain(b); len(got) != 21 || last != 210*ms {
				t.Errorf("%+v: %d packets, the last after %v", links, len(got), last)
			}
			if sending := b.Host().LastSending(); sending != 210*ms {
				t.Errorf("%+v: the last was being sent for %v", links, sending)
			}
			send(a, b, 1, MTU-HeaderBytes+1)
			expect(t, b, 0, "oversize")
		})
	}
}

func TestNATHearsOnlyWhomItJustSentTo(t *testing.T) {
	inBubble(t, Link{}, Link{NAT: true}, func(t *testing.T, _ *Network, a, b *Conn) {
		send(a, b, 1, 1)
		expect(t, b, 0, "stranger")
		send(b, a, 1, 1)
		send(a, b, 1, 1)
		expect(t, b, 1, "reply")
		time.Sleep(NATMemory)
		send(a, b, 1, 1)
		expect(t, b, 0, "late reply")
	})
}

func TestFrozenHoldsAndAsleepLoses(t *testing.T) {
	for state, want := range map[State]int{Frozen: 3, Asleep: 0} {
		inBubble(t, Link{Delay: ms}, Link{}, func(t *testing.T, _ *Network, a, b *Conn) {
			b.Host().SetState(state)
			go send(b, a, 1, 1)
			send(a, b, 3, 1)
			expect(t, a, 0, "from a paused host")
			b.Host().SetState(Awake)
			expect(t, b, want, "after the pause")
			expect(t, a, 1, "from the resumed host")
		})
	}
}

func TestCuts(t *testing.T) {
	inBubble(t, Link{}, Link{}, func(t *testing.T, n *Network, a, b *Conn) {
		sideA, sideB := []netip.AddrPort{a.Host().Addr()}, []netip.AddrPort{b.Host().Addr()}
		healBoth, healOne := n.Cut(sideA, sideB), n.CutOneWay(sideA, sideB)
		for _, step := range []struct {
			there, back int
			then        func()
		}{{0, 0, healBoth}, {0, 1, healOne}, {1, 1, func() {}}} {
			send(a, b, 1, 1)
			send(b, a, 1, 1)
			expect(t, b, step.there, "there")
			expect(t, a, step.back, "back")
			step.then()
		}
	})
}

func TestCloseFreesEveryReader(t *testing.T) {
	inBubble(t, Link{}, Link{}, func(t *testing.T, _ *Network, a, _ *Conn) {
		errs := make(chan error)
		for range 3 {
			go func() { _, _, err := a.ReadFromUDPAddrPort(nil); errs <- err }()
		}
		synctest.Wait()
		a.Host().Listen()
		for range 3 {
			if err := <-errs; !errors.Is(err, net.ErrClosed) {
				t.Errorf("read: %v", err)
			}
		}
	})
}

func TestSocketsJoinSeparateNetworks(t *testing.T) {
	layout := Layout{Hosts: 2, Deal: EvenDeal(2)}
	var reserved []*socket // held until needed, or the system may give a port twice
	for range 2 {
		s, err := bind(netip.AddrPort{})
		if err != nil {
			t.Fatal(err)
		}
		layout.Machines, reserved = append(layout.Machines, s.addr), append(reserved, s)
	}
	var conns [2]*Conn
	for layout.Machine = range conns {
		_ = reserved[layout.Machine].close()
		n, err := NewSockets(1, layout)
		if err != nil {
			t.Fatal(err)
		}
		defer n.Close()
		h, _ := n.AddAt(PrivateAddr(layout.Machine), Link{Delay: 5 * ms})
		conns[layout.Machine] = h.Listen()
	}
	a, b := conns[0], conns[1]
	start := time.Now()
	send(a, b, 1, 100)
	_ = b.SetReadDeadline(start.Add(time.Minute))
	n, from, err := b.ReadFromUDPAddrPort(make([]byte, MTU))
	if err != nil || n != 100 || from != a.Host().Addr() || time.Since(start) < 10*ms {
		t.Errorf("read %d bytes from %v after %v: %v", n, from, time.Since(start), err)
	}
	_ = b.SetReadDeadline(start)
	if _, _, err := b.ReadFromUDPAddrPort(nil); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read past the deadline: %v", err)
	}
}

func TestRelayShowsProcessesTheirPublicAddresses(t *testing.T) {
	relay := NewRelay(New(1))
	defer relay.Close()
	var hosts [2]*Host
	var processes [2]quietio.PacketConn
	for i := range hosts {
		s, err := bind(netip.AddrPort{})
		if err != nil {
			t.Fatal(err)
		}
		defer s.close()
		if hosts[i], err = relay.Add(Link{Delay: ms}); err != nil {
			t.Fatal(err)
		}
		relay.Attach(hosts[i], s.addr)
		processes[i] = s.udp
	}
	_, _ = processes[0].WriteToUDPAddrPort([]byte("hello"), hosts[1].Addr())
	_ = processes[1].SetReadDeadline(time.Now().Add(time.Minute))
	n, from, err := processes[1].ReadFromUDPAddrPort(make([]byte, MTU))
	if err != nil || n != 5 || from != hosts[0].Addr() || hosts[0].Sent() != 5+HeaderBytes {
		t.Errorf("read %d bytes from %v: %v", n, from, err)
	}

	spare, err := bind(netip.AddrPort{})
	if err != nil {
		t.Fatal(err)
	}
	defer spare.close()
	_, _ = spare.udp.WriteToUDPAddrPort([]byte("knock"), hosts[1].Addr())
	if _, from, err = processes[1].ReadFromUDPAddrPort(make([]byte, MTU)); err != nil || from == hosts[0].Addr() || from == spare.addr {
		t.Fatalf("a further port's packet came from %v: %v", from, err)
	}
	_, _ = processes[1].WriteToUDPAddrPort([]byte("in"), from)
	_ = spare.udp.SetReadDeadline(time.Now().Add(time.Minute))
	if n, from, err = spare.udp.ReadFromUDPAddrPort(make([]byte, MTU)); err != nil || n != 2 || from != hosts[1].Addr() {
		t.Errorf("the further port read %d bytes from %v: %v", n, from, err)
	}
}

// BenchmarkSend is the cost of sending and reading a packet among 20,000 hosts.
func BenchmarkSend(b *testing.B) {
	n := New(1)
	defer n.Close()
	conns := make([]*Conn, 20_000)
	for i := range conns {
		conns[i] = listen(b, n, Link{})
	}
	buf := make([]byte, 300)
	for i := 0; b.Loop(); i++ {
		to := conns[i*7919%len(conns)]
		_, _ = conns[i%len(conns)].WriteToUDPAddrPort(buf, to.Host().Addr())
		_, _, _ = to.ReadFromUDPAddrPort(buf)
	}
}
