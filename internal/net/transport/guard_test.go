package transport

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// replay sends again, from socket, what the log shows addr sending.
func replay(log []datagram, addr netip.AddrPort, socket *testSocket) {
	for _, d := range log {
		if d.from == addr {
			_, _ = socket.WriteToUDPAddrPort(d.data, d.to)
		}
	}
	time.Sleep(time.Second)
}

func TestReplayedRequestsRunNothingAndEarnLittle(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b, elsewhere := n.start(1, Config{}), n.start(2, unlimited), n.listen(testAddr(3))
		a.ask(page, b, order{Bytes: 4000})
		a.ask(page, b, order{Bytes: 40_000}) // its request and pulls carry a's token
		recorded := n.takeLog()
		for range 20 {
			replay(recorded, a.peer.Addr, elsewhere)
		}
		if sent, received := traffic(n.takeLog(), elsewhere.addr); received > amplification*sent {
			t.Errorf("%d bytes from an unproven address earned %d", sent, received)
		}
		time.Sleep(time.Hour)
		replay(recorded, a.peer.Addr, a.socket)
		if served := b.Stats().Served; served != 2 {
			t.Errorf("2 requests ran %d times", served)
		}
	})
}

func TestReplayedPullsCannotFloodAProvenAddress(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, unlimited)
		const size = 10_000
		a.ask(write, b, order{Bytes: size})
		recorded := n.takeLog()
		for range 50 {
			replay(recorded, a.peer.Addr, a.socket)
		}
		if sent, received := traffic(n.takeLog(), a.peer.Addr); received > 4*size+amplification*sent {
			t.Errorf("%d replayed bytes drew %d", sent, received)
		}
	})
}

func TestReplayedReplyAnswersNoOtherCall(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, Config{})
		a.ask(ping, b, order{})
		_ = b.Close()
		recorded := n.takeLog()
		var wg sync.WaitGroup
		wg.Go(func() {
			if err := a.try(ping, b, order{}, 5*time.Second); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a dead peer's answer: %v", err)
			}
		})
		synctest.Wait()
		newPrefix := n.takeLog()[0].data[:prefixBytes]
		replay(recorded, b.peer.Addr, b.socket)
		copy(recorded[1].data[2:], newPrefix[2:])
		replay(recorded, b.peer.Addr, b.socket)
		wg.Wait()
		if drops := a.Stats().Drops; drops[DropLate] != 1 || drops[DropUnauthentic] != 1 {
			t.Errorf("drops: %v", drops)
		}
	})
}

func TestOnlyTheNamedPeerOfTheSameNetworkAnswers(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, foreign, other := n.start(1, Config{}), n.start(2, Config{Network: [16]byte{1}}), n.start(3, Config{})
		other.peer.ID = peerid.ID(testKey(4)[32:])
		for _, b := range []*testPeer{foreign, other} {
			err := a.try(ping, b, order{}, time.Second)
			stats := b.Stats()
			if !errors.Is(err, context.DeadlineExceeded) || stats.PacketsSent != 0 || stats.Drops[DropUnauthentic] == 0 {
				t.Errorf("%v, %+v", err, stats)
			}
		}
		n.takeLog()
		for _, unusable := range []peerid.ID{{}, {1}, {2}} { // of order 4, the identity, off the curve
			other.peer.ID = unusable
			if err := a.try(ping, other, order{}, time.Second); err == nil || len(n.takeLog()) != 0 {
				t.Errorf("called %v: %v", unusable, err)
			}
		}
	})
}

func TestEveryAlteredByteIsDropped(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, Config{})
		n.set(faults{loss: 1})
		_ = a.try(ping, b, order{}, time.Millisecond)
		n.set(faults{})
		request := n.takeLog()[0].data
		for i := range request {
			request[i] ^= 0x10
			_, _ = a.socket.WriteToUDPAddrPort(request, b.peer.Addr)
			request[i] ^= 0x10
			time.Sleep(testRTT)
		}
		stats := b.Stats()
		if dropped := stats.Drops[DropMalformed] + stats.Drops[DropUnauthentic]; int(dropped) != len(request) || stats.PacketsSent != 0 {
			t.Errorf("%d altered requests: %+v", len(request), stats)
		}
	})
}

func TestFloodOfNewKeysIsRationed(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		agreements := 0
		b := n.start(2, Config{Agree: func(_, _ peerid.ID, compute func() ([]byte, error)) ([]byte, error) {
			agreements++
			return compute()
		}})
		known := n.start(1, Config{})
		known.ask(ping, b, order{})
		junk := append(appendPrefix(nil, kindKeyed, 1), make([]byte, 100)...)
		flood := func(source func(i int) netip.AddrPort) int {
			before := agreements
			var wg sync.WaitGroup
			wg.Go(func() { wantTrips(t, "a known peer's call", known.ask(page, b, order{Bytes: 4000}), 1) })
			for i := range 10_000 {
				b.socket.deliver(datagram{from: source(i), data: junk})
				time.Sleep(10 * time.Microsecond)
			}
			wg.Wait()
			_ = b.Stats() // orders the count after the reader's writes
			return agreements - before
		}
		if got := flood(func(int) netip.AddrPort { return testAddr(9) }); got > workPerSocket {
			t.Errorf("one socket caused %d agreements", got)
		}
		host := testAddr(9).Addr()
		if got := flood(func(i int) netip.AddrPort { return netip.AddrPortFrom(host, uint16(i)) }); got < 400 || got > workPerAddress {
			t.Errorf("one shared address caused %d agreements", got)
		}
		if got := flood(testAddr); got > workOverall {
			t.Errorf("many addresses caused %d agreements", got)
		}
	})
}

func TestStrangersCannotEvictKnownPeers(t *testing.T) {
	cache := newSessionCache()
	friend := cache.answered(&session{id: peerid.ID{31: 1}, in: direction{hint: hint{3: 1}}}, 1)
	for i := range 3 * maxStrangerSessions {
		cache.use(&session{id: peerid.ID{byte(i), byte(i >> 8)}, in: direction{hint: hint{byte(i), byte(i >> 8)}}})
	}
	if cache.find(friend.id) != friend || cache.byHint[friend.in.hint] != friend || len(cache.byHint) != maxStrangerSessions+1 {
		t.Errorf("friend: %v; %d hints", cache.find(friend.id), len(cache.byHint))
	}
}

func TestHandlersAreSharedFairly(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		b, modest := n.start(0, unlimited), n.start(1, Config{})
		const hogs, each = 8, 100
		var wg sync.WaitGroup
		for i := range hogs {
			hog := n.start(10+i, unlimited)
			for range each {
				wg.Go(func() {
					if err := hog.try(write, b, order{Work: 5 * time.Second}, time.Minute); err != nil && !errors.Is(err, ErrBusy) {
						t.Error(err)
					}
				})
			}
			time.Sleep(100 * time.Millisecond)
		}
		if served := b.Stats().Served; served < crowdedHandlers || served > crowdedHandlers+hogs*fewHandlers {
			t.Errorf("%d handlers are running", served)
		}
		wantTrips(t, "a modest peer's call", modest.ask(write, b, order{}), 1)
		wg.Wait()
	})
}

func TestUnfinishedRequestsAreBoundedAndExpire(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		b := n.start(0, unlimited)
		held := func() int {
			b.mu.Lock()
			defer b.mu.Unlock()
			return b.exchanges.idleBytes
		}
		for sender := 1; sender <= 6; sender++ {
			a := n.start(sender, unlimited)
			for range 12 {
				_ = a.try(bulk, b, order{Cargo: make([]byte, 60_000)}, testRTT/2)
			}
			if held() > min(sender*maxPartialBytesPerSender, maxIdleBytes) {
				t.Errorf("%d senders hold %d bytes", sender, held())
			}
		}
		time.Sleep(2 * exchangeLife)
		n.start(9, Config{}).ask(ping, b, order{})
		if held() > 2*exchangeBytes {
			t.Errorf("%d bytes are still held", held())
		}
	})
}

func TestTokenBindsPeerAddressAndTime(t *testing.T) {
	mint, otherMint := NewMint(testKey(1)), NewMint(testKey(2))
	peer := peerid.Peer{ID: peerid.ID{1}, Addr: testAddr(1)}
	const tokenLife = tokenEpochs * tokenEpoch
	for _, since := range []time.Duration{1, tokenEpoch - 1, 255 * tokenEpoch} {
		issued := time.Unix(0, 0).Add(since)
		tok := NewMint(testKey(1)).Issue(peer, issued)
		if !mint.valid(tok, peer, issued.Add(tokenLife)) {
			t.Errorf("a token of %v expired early", issued)
		}
		for name, valid := range map[string]bool{
			"late":            mint.valid(tok, peer, issued.Add(tokenLife+tokenEpoch)),
			"a wrap later":    mint.valid(tok, peer, issued.Add(256*tokenEpoch)),
			"another key":     mint.valid(tok, peerid.Peer{ID: peerid.ID{2}, Addr: peer.Addr}, issued),
			"another address": mint.valid(tok, peerid.Peer{ID: peer.ID, Addr: testAddr(2)}, issued),
			"another issuer":  otherMint.valid(tok, peer, issued),
		} {
			if valid {
				t.Errorf("a token of %v passed: %s", issued, name)
			}
		}
	}
}

func TestAResendProvesNoOtherAddressThanItsOwn(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b, elsewhere := n.start(1, Config{}), n.start(2, unlimited), n.listen(testAddr(3))
		token := NewMint(testKey(2)).Issue(a.peer, time.Now())
		slow := Method[order, netip.AddrPort]{Code: 60, Class: Search, Prompts: true, Token: &token}
		slow.Handle(b.Endpoint, func(ctx context.Context, from peerid.Peer, _ order) (proven netip.AddrPort, _ error) {
			if time.Sleep(5 * time.Second); Proven(ctx) {
				proven = from.Addr
			}
			return proven, nil
		})
		if proven := must(slow.Call(t.Context(), a.Endpoint, b.peer, order{})); proven != a.peer.Addr {
			t.Fatalf("a token has proven %v", proven)
		}
		n.takeLog()
		n.loseNth(a.peer.Addr, 1)
		var copying sync.WaitGroup
		defer copying.Wait()
		copying.Go(func() {
			time.Sleep(time.Millisecond)
			replay(n.takeLog(), a.peer.Addr, elsewhere)
		})
		if proven := must(slow.Call(t.Context(), a.Endpoint, b.peer, order{})); proven == elsewhere.addr {
			t.Error("the address from which a copy came first counts as proven")
		}
	})
}
