package transport

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/upload"
)

// The share is so deep in debt that no answer could be paid for out of it.
func TestAPeerWhoseUpkeepIsSpentStillAnswersWhatALeaseDependsOn(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const span, polls = 5 * time.Second, 10
		b, fellow, stranger := n.start(0, Config{}), n.start(1, Config{}), n.start(2, Config{})
		poll := Method[order, []byte]{Code: 200, Class: Membership, Leases: true}
		poll.Handle(b.Endpoint, func(_ context.Context, _ peerid.Peer, o order) ([]byte, error) { return o.fill(), nil })
		b.ask(ping, fellow, order{})
		var wg sync.WaitGroup
		b.mu.Lock()
		b.outflow.Call(b.now(), upload.Upkeep, 10*DefaultUploadBitsPerSecond, nil)
		b.mu.Unlock()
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
