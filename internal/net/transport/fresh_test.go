package transport

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func offBy(skew time.Duration) Config {
	return Config{Now: func() time.Time { return time.Now().Add(skew) }}
}

func TestARecordedRequestDoesNotRunAgainAfterARestart(t *testing.T) {
	for _, away := range []time.Duration{0, time.Second, time.Minute, time.Hour} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			a, b := n.start(1, Config{}), n.start(2, Config{})
			a.ask(ping, b, order{})
			a.ask(page, b, order{Bytes: pageBytes})
			a.ask(page, b, order{Bytes: pageBytes, Cargo: make([]byte, 2*pieceBytes-10)}) // with a token
			a.ask(write, b, order{Cargo: make([]byte, 3*pieceBytes)})
			recorded := n.takeLog()
			_, _ = a.Close(), b.Close()
			time.Sleep(away)
			b = n.start(2, Config{})
			replay(recorded, a.peer.Addr, n.listen(testAddr(3)))
			replay(recorded, a.peer.Addr, n.listen(a.peer.Addr))
			if served := b.Stats().Served; served > 0 {
				t.Errorf("%d requests of %v ago have run again", served, away)
			}
		})
	}
}

func TestARequestFromAFastClockDoesNotRunAgainAfterAQuickRestart(t *testing.T) {
	for _, ahead := range []time.Duration{time.Second, 2 * time.Second, maxAhead} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			a, b := n.start(1, offBy(ahead)), n.start(2, Config{})
			a.ask(ping, b, order{})
			recorded := n.takeLog()
			_, _ = a.Close(), b.Close()
			b = n.start(2, Config{Restarted: true})
			for range 5 {
				replay(recorded, a.peer.Addr, n.listen(testAddr(3)))
				time.Sleep(time.Second)
			}
			if b.Stats().Served > 0 {
				t.Errorf("a request that was dated %v ahead has run again", ahead)
			}
		})
	}
}

func TestARestartCostsItsFirstCallersOneRoundTrip(t *testing.T) {
	for after, trips := range map[time.Duration]int{0: 2, maxAhead - time.Second: 2, maxAhead: 1} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			a, b := n.start(1, Config{}), n.start(2, Config{Restarted: true})
			time.Sleep(after)
			wantTrips(t, "a call", a.ask(ping, b, order{}), trips)
			wantTrips(t, "the next", a.ask(ping, b, order{}), 1)
		})
	}
}

func TestARecordedRequestDoesNotRunAgainOnceItsSenderIsForgotten(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, 0, maxAhead} {
		for _, after := range []time.Duration{0, exchangeLife, time.Minute, 10 * time.Minute} {
			inNetwork(t, func(t *testing.T, n *testNetwork) {
				a, b, c := n.start(1, offBy(skew)), n.start(2, unlimited), n.start(3, unlimited)
				a.ask(page, b, order{Bytes: pageBytes})
				a.ask(page, b, order{Bytes: pageBytes}) // with a token
				a.ask(ping, b, order{})
				recorded := n.takeLog()
				time.Sleep(after)
				var crowd sync.WaitGroup // its replies leave no room for the exchanges above
				for range maxIdleBytes/60_000 + 1 {
					crowd.Go(func() { c.ask(write, b, order{Bytes: 60_000}) })
				}
				crowd.Wait()
				b.mu.Lock()
				b.sessions.forget(a.peer.ID)
				b.mu.Unlock()
				before := b.Stats().Served
				if replay(recorded, a.peer.Addr, a.socket); b.Stats().Served > before {
					t.Errorf("with a clock off by %v, a request has run again after %v", skew, after)
				}
			})
		}
	}
}

func TestAWrongClockCostsOneRoundTrip(t *testing.T) {
	for skew, trips := range map[time.Duration]int{-24 * time.Hour: 2, -2 * time.Second: 1, 0: 1, 2 * time.Second: 1, 24 * time.Hour: 2} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			a, b := n.start(1, offBy(skew)), n.start(2, Config{})
			time.Sleep(time.Minute)
			wantTrips(t, "a call", a.ask(ping, b, order{}), trips)
			wantTrips(t, "the next", a.ask(ping, b, order{}), 1)
			a = n.start(3, offBy(skew))
			wantTrips(t, "a long one", a.ask(write, b, order{Cargo: make([]byte, 3*pieceBytes)}), trips)
			if served := b.Stats().Served; served != 3 {
				t.Errorf("three calls ran %d times", served)
			}
		})
	}
}

func TestARequestFromAVeryFastClockDoesNotRunAgainWhenItsDateComes(t *testing.T) {
	for _, ahead := range []time.Duration{maxAhead + time.Second, time.Minute, 24 * time.Hour} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			a, b := n.start(1, offBy(ahead)), n.start(2, Config{})
			var calls sync.WaitGroup
			for range 3 {
				calls.Go(func() { a.ask(ping, b, order{}) })
			}
			calls.Wait()
			recorded := n.takeLog()
			time.Sleep(ahead)
			if replay(recorded, a.peer.Addr, n.listen(testAddr(3))); b.Stats().Served != 3 {
				t.Errorf("three requests that were dated %v ahead ran %d times", ahead, b.Stats().Served)
			}
			wantTrips(t, "a new call", a.ask(ping, b, order{}), 1)
		})
	}
}

func TestOneSenderCannotCrowdOutAnothersEarlyCalls(t *testing.T) {
	var early earlyCalls
	honest, hostile := exchangeKey{sender: peerid.ID{1}}, exchangeKey{sender: peerid.ID{2}}
	early.add(honest)
	for hostile.call = range 2 * maxEarlySenders * maxEarlyCalls {
		early.add(hostile)
	}
	if kept, _ := early.bySender.Peek(hostile.sender); !early.has(honest) || len(kept) > maxEarlyCalls {
		t.Errorf("the flooder has %d calls kept, and the other's is kept: %t", len(kept), early.has(honest))
	}
}

func ranAgain(server *Endpoint, served uint64) func() error {
	return func() error {
		if server.Stats().Served > served {
			return errors.New("the request has run again")
		}
		return nil
	}
}

func TestKnownBugARequestFromAVeryFastClockRunsAgainAfterARestart(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, offBy(time.Minute)), n.start(2, Config{})
		a.ask(ping, b, order{})
		recorded := n.takeLog()
		_ = b.Close()
		b = n.start(2, Config{Restarted: true})
		time.Sleep(time.Minute)
		replay(recorded, a.peer.Addr, n.listen(testAddr(3)))
		knownbug.Always(t, ranAgain(b.Endpoint, 0))
	})
}

func TestKnownBugARequestRunsAgainOnceItsServersClockIsSetBack(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		var back atomic.Int64
		wall := func() time.Time { return time.Now().Add(-time.Duration(back.Load())) }
		a, b := n.start(1, Config{}), n.start(2, Config{Now: wall})
		a.ask(ping, b, order{})
		recorded := n.takeLog()
		time.Sleep(time.Minute)
		back.Store(int64(time.Minute))
		replay(recorded, a.peer.Addr, n.listen(testAddr(3)))
		knownbug.Always(t, ranAgain(b.Endpoint, 1))
	})
}
