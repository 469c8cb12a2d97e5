package transport

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/peerid"
)

// Its own calls take all that a share gains, so no answer would ever be paid for out of that.
func TestAPeerWhoseUpkeepIsSpentStillAnswersWhatALeaseDependsOn(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const span, polls = 5 * time.Second, 10
		b, fellow, stranger, other := n.start(0, Config{}), n.start(1, Config{}), n.start(2, Config{}), n.start(3, unlimited)
		poll := Method[order, []byte]{Code: 200, Class: Membership, Leases: true}
		poll.Handle(b.Endpoint, func(_ context.Context, _ peerid.Peer, o order) ([]byte, error) { return o.fill(), nil })
		b.ask(ping, fellow, order{})
		var wg sync.WaitGroup
		wg.Go(func() {
			for range (span + 2*time.Second) / (5 * time.Millisecond) {
				wg.Go(func() { _ = b.try(ping, other, order{Cargo: make([]byte, 1000)}, time.Second) })
				time.Sleep(5 * time.Millisecond)
			}
		})
		time.Sleep(2 * time.Second)
		var known, unknown outcomes
		known.offer(&wg, fellow, b, poll, 400, span/polls, span)
		unknown.offer(&wg, stranger, b, poll, 400, span/polls, span)
		wg.Wait()
		if known.served.Load() != polls || unknown.served.Load() == polls {
			t.Errorf("of %d polls each, a fellow had %d answered and a stranger %d", polls, known.served.Load(), unknown.served.Load())
		}
	})
}
