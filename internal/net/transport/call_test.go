package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

func TestFirstContactTakesOneRoundTrip(t *testing.T) {
	for _, size := range []int{0, 150, 700, 1200, 2500, pageBytes, 6500} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			a, b := n.start(1, Config{}), n.start(2, Config{})
			m := page
			m.ReplyBytes = size + 3
			wantTrips(t, fmt.Sprint("a reply of ", size), a.ask(m, b, order{Bytes: size}), 1)
			if rtt, ok := a.RTT(b.ID()); !ok || rtt < testRTT || rtt > testRTT+5*time.Millisecond {
				t.Errorf("RTT = %v, %v", rtt, ok)
			}
			time.Sleep(time.Second)
			sent, received := traffic(n.takeLog(), a.peer.Addr)
			if received > amplification*sent {
				t.Errorf("%d bytes earned %d", sent, received)
			}
			if got, want := a.Stats().BytesSent, [NumClasses]uint64{Search: uint64(sent)}; got != want {
				t.Errorf("caller counted %v, want %v", got, want)
			}
			if got, want := b.Stats().BytesSent, [NumClasses]uint64{Search: uint64(received)}; got != want {
				t.Errorf("server counted %v, want %v", got, want)
			}
		})
	}
}

func TestTokenReplacesPaddingUntilItExpires(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, Config{})
		for _, step := range []struct {
			pause  time.Duration
			padded bool
		}{{0, true}, {time.Second, false}, {5 * time.Hour, false}, {5 * time.Hour, false}, {6 * time.Hour, true}} {
			time.Sleep(step.pause)
			wantTrips(t, "a page", a.ask(page, b, order{Bytes: 4000}), 1)
			if sent, _ := traffic(n.takeLog(), a.peer.Addr); sent > 200 != step.padded {
				t.Errorf("after %v the request took %d bytes", step.pause, sent)
			}
		}
	})
}

func TestUnearnedReplyIsPulled(t *testing.T) {
	for _, size := range []int{1000, 9000} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			a, b := n.start(1, Config{}), n.start(2, Config{})
			wantTrips(t, "an unpadded request", a.ask(write, b, order{Bytes: size}), 2)
			wantTrips(t, "a request padded too little", n.start(3, Config{}).ask(page, b, order{Bytes: size + 6000}), 2)
		})
	}
}

func TestHeartbeatsAreSmall(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, Config{})
		beat := order{Bytes: 24, Cargo: make([]byte, 20)}
		a.ask(ping, b, beat)
		n.takeLog()
		a.ask(ping, b, beat)
		sent, received := traffic(n.takeLog(), a.peer.Addr)
		bitsPerSecond := float64(8*(sent+received)) * 8 / 3.5
		t.Logf("request %d bytes, reply %d: %.0f bit/s for 16 packets every 3.5 s", sent, received, bitsPerSecond)
		if bitsPerSecond > 3700 {
			t.Error("heartbeats cost too much")
		}
	})
}

// A search carries its key, and its token outlasts the restart.
func TestRestartCostsOneRoundTripAtMost(t *testing.T) {
	for extra, m := range []Method[order, []byte]{page, ping} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			a, b := n.start(1, Config{}), n.start(2, Config{})
			o := order{Bytes: m.ReplyBytes}
			a.ask(m, b, o)
			_ = b.Close()
			b = n.start(2, Config{})
			wantTrips(t, "calling a restarted server", a.ask(m, b, o), 1+extra)
			wantTrips(t, "calling it again", a.ask(m, b, o), 1)

			time.Sleep(time.Minute)
			_ = a.Close()
			wantTrips(t, "a restarted caller's call", n.start(1, Config{}).ask(m, b, o), 1)
		})
	}
}

func TestRecoveryFromChosenLosses(t *testing.T) {
	for _, c := range []struct {
		name           string
		request, reply []int // datagrams to lose
		cargo, trips   int
	}{
		{name: "one piece of a page", reply: []int{2}, trips: 1},
		{name: "the last piece of a page", reply: []int{4}, trips: 1},
		{name: "two pieces", reply: []int{1, 3}, trips: 2},
		{name: "the tail", reply: []int{3, 4, 5}, trips: 2},
		{name: "the first padded datagram", request: []int{1}, trips: 2},
		{name: "the second", request: []int{2}, trips: 2},
		{name: "a piece of a long request", request: []int{2}, cargo: 5000, trips: 2},
	} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			a, b := n.start(1, Config{}), n.start(2, Config{})
			n.loseNth(b.peer.Addr, c.reply...)
			if c.request != nil {
				n.loseNth(a.peer.Addr, c.request...)
			}
			wantTrips(t, "losing "+c.name, a.ask(page, b, order{Bytes: pageBytes - 3, Cargo: make([]byte, c.cargo)}), c.trips)
		})
	}
}

func TestAnyMessageSurvivesABadNetworkAndRunsOnce(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		n.set(faults{loss: 0.05, duplicates: 0.2, jitter: 30 * time.Millisecond})
		const pairs, calls = 8, 40
		var wg sync.WaitGroup
		for i := range pairs {
			a, b := n.start(2*i, unlimited), n.start(2*i+1, unlimited)
			wg.Go(func() {
				random := rand.New(rand.NewPCG(uint64(i), 3))
				size := func() int { return random.IntN(65000) >> random.IntN(10) }
				for range calls {
					m := []Method[order, []byte]{ping, page, bulk, write}[random.IntN(4)]
					cargo := order{Bytes: size(), Cargo: []byte{byte(i)}}.fill()
					a.ask(m, b, order{Bytes: size(), Cargo: cargo, Work: time.Duration(random.IntN(2)) * time.Second})
				}
				if served := b.Stats().Served; served != calls {
					t.Errorf("%d calls ran %d handlers", calls, served)
				}
			})
		}
		wg.Wait()
	})
}

func TestSlowHandlerRunsOnceAndItsLostReplyIsFetched(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, Config{})
		start, work := time.Now(), 20*time.Second
		n.set(faults{lose: func(d datagram) bool {
			return d.from == b.peer.Addr && time.Since(start).Truncate(100*time.Millisecond) == work
		}})
		took := a.ask(page, b, order{Bytes: 4000, Work: work})
		if took < work+2*testRTT || took > work+maxPollDelay+3*testRTT || b.Stats().Served != 1 {
			t.Errorf("took %v and %d runs", took, b.Stats().Served)
		}
		if rtt, ok := a.RTT(b.ID()); ok {
			t.Errorf("the handler's time was taken for a round trip of %v", rtt)
		}
	})
}

func TestResendsBackOff(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, Config{})
		n.set(faults{loss: 1})
		if err := a.try(page, b, order{}, 10*time.Second); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		if sent, _ := traffic(n.takeLog(), a.peer.Addr); a.Stats().Resends != 6 || sent > 3000 {
			t.Errorf("%d resends and %d bytes to a silent peer", a.Stats().Resends, sent)
		}
	})
}

func TestCallOutlastsACutThatLaterCallsCrossed(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, Config{})
		start := time.Now()
		n.set(faults{lose: func(d datagram) bool { return len(d.data) > 300 && time.Since(start) < 20*time.Second }})
		var wg sync.WaitGroup
		wg.Go(func() { a.ask(write, b, order{Cargo: make([]byte, 600)}) })
		time.Sleep(time.Second)
		a.ask(ping, b, order{})
		wg.Wait()
		if stats := b.Stats(); stats.Served != 2 || stats.Drops[DropReplay] != 1 {
			t.Errorf("want the old call id refused and a new one served, got %+v", stats)
		}
	})
}

func TestBulkBacksOffOnANarrowLink(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, unlimited), n.start(2, unlimited)
		const linkBits, calls, size = 400_000, 30, 30_000
		b.socket.setLink(testRTT/4, linkBits) // its queue holds four pieces
		var took time.Duration
		for range calls {
			took += a.ask(bulk, b, order{Bytes: size})
		}
		overhead := float64(b.Stats().BytesSent[Repair]) / (calls * size)
		used := calls * size * 8 / took.Seconds() / linkBits
		t.Logf("sent %.2f times the data, using %.0f%% of the link", overhead, 100*used)
		if overhead > 1.35 || used < 0.3 {
			t.Error("bulk transfer neither backs off nor keeps going")
		}
	})
}

func forgetUnless(warm bool) Cold {
	return func(id peerid.ID, forget func(peerid.ID)) {
		if !warm {
			forget(id)
		}
	}
}

func TestColdCallsAgreeAKeyAtBothEnds(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		agreements := 0
		cold := Config{
			Cold: forgetUnless(false),
			Agree: func(_, _ peerid.ID, compute func() ([]byte, error)) ([]byte, error) {
				agreements++
				return compute()
			},
		}
		a, b := n.start(1, cold), n.start(2, cold)
		for range 3 {
			a.ask(page, b, order{Bytes: 4000})
		}
		if stats := a.Stats(); agreements != 2*3 || stats.FirstContacts[Search] != 3 || stats.BytesSent[Search] < 3*1500 {
			t.Errorf("%d agreements, %+v", agreements, stats)
		}
	})
}

func TestTypicalRTTIgnoresOutliers(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, near, far := n.start(1, Config{}), n.start(2, Config{}), n.start(3, Config{})
		far.socket.setLink(time.Second, 5_000_000)
		for i := range 100 {
			a.ask(ping, []*testPeer{far, near, near, near, near}[i%5], order{})
		}
		if got := a.TypicalRTT(); (got - testRTT).Abs() > testRTT/10 {
			t.Errorf("TypicalRTT = %v", got)
		}
	})
}

func TestUpkeepKeepsItsBackoffUntilASilentPeerSendsAnything(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, Config{})
		upkeep := page
		upkeep.Class, upkeep.ReplyBytes = Membership, 0
		a.ask(upkeep, b, order{})
		sentInVain := func() int {
			n.set(faults{loss: 1})
			defer n.set(faults{})
			before := a.Stats().PacketsSent
			if a.try(upkeep, b, order{}, 15*testRTT) == nil {
				t.Fatal("a call crossed a dead link")
			}
			return int(a.Stats().PacketsSent - before)
		}
		first, second := sentInVain(), sentInVain()
		b.ask(page, a, order{})
		if third := sentInVain(); second < 2 || second > first/2 || third != first {
			t.Errorf("three calls took %d, %d and %d packets", first, second, third)
		}
	})
}
