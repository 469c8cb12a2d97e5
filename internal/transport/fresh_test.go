package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
)

func offBy(skew time.Duration) Config {
	return Config{Now: func() time.Time { return time.Now().Add(skew) }}
}

func TestARecordedRequestDoesNotRunAgainAfterARestart(t *testing.T) {
	for _, away := range []time.Duration{time.Second, time.Minute, time.Hour} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			a, b := n.start(1, Config{}), n.start(2, Config{})
			a.ask(ping, b, order{})
			a.ask(page, b, order{Bytes: pageBytes})
			a.ask(page, b, order{Bytes: pageBytes, Cargo: make([]byte, 2*pieceBytes-10)}) // its token leaves no room for the time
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

func TestKnownBugARecordedRequestRunsAgainAfterARestartWithinItsSecond(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, Config{})
		a.ask(ping, b, order{})
		recorded := n.takeLog()
		_, _ = a.Close(), b.Close()
		b = n.start(2, Config{})
		replay(recorded, a.peer.Addr, n.listen(testAddr(3)))
		knownbug.Always(t, func() error {
			if b.Stats().Served > 0 {
				return errors.New("the request has run again")
			}
			return nil
		})
	})
}

func TestARecordedRequestDoesNotRunAgainOnceItsSenderIsForgotten(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, Config{})
		a.ask(ping, b, order{})
		recorded := n.takeLog()
		time.Sleep(time.Minute)
		b.mu.Lock()
		b.sessions.forget(a.peer.ID)
		b.mu.Unlock()
		if replay(recorded, a.peer.Addr, a.socket); b.Stats().Served > 1 {
			t.Error("the request has run again")
		}
	})
}

func TestAWrongClockCostsOneRoundTrip(t *testing.T) {
	for skew, trips := range map[time.Duration]int{-24 * time.Hour: 2, -2 * time.Second: 1, 0: 1, 2 * time.Second: 1, 24 * time.Hour: 2} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			a, b := n.start(1, offBy(skew)), n.start(2, Config{})
			time.Sleep(time.Minute)
			wantTrips(t, "a call", a.ask(ping, b, order{}), trips)
			wantTrips(t, "a long one", a.ask(write, b, order{Cargo: make([]byte, 3*pieceBytes)}), trips)
			if served := b.Stats().Served; served != 2 {
				t.Errorf("two calls ran %d times", served)
			}
		})
	}
}

// The time of 1970 is sent as none at all.
func TestARequestWithoutATimeIsServed(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{Now: func() time.Time { return time.Unix(0, 0) }}), n.start(2, Config{})
		wantTrips(t, "a padded call", a.ask(page, b, order{Bytes: pageBytes}), 1)
		wantTrips(t, "a plain one", a.ask(ping, b, order{}), 1)
	})
}
