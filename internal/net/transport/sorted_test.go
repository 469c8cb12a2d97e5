package transport

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/upload"
)

func TestAFloodOfReadersKeepsNoRelayOut(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const span, readersBytes, relaysBytes = 3 * time.Second, 200, 900
		b, sorted := n.start(0, Config{}), page
		sorted.Sort = func(_ peerid.Peer, o *order) upload.Work {
			if o.Bytes == relaysBytes {
				return upload.Work{Share: upload.Relaying}
			}
			return upload.Work{Share: upload.Pages}
		}
		sorted.Handle(b.Endpoint, func(_ context.Context, _ peerid.Peer, o order) ([]byte, error) {
			return o.fill(), nil
		})
		var wg sync.WaitGroup
		var readers, relays outcomes
		for i := range 200 {
			readers.offer(&wg, n.start(10+i, unlimited), b, sorted, readersBytes, 100*time.Millisecond, span)
			time.Sleep(time.Millisecond)
		}
		relays.offer(&wg, n.start(1, unlimited), b, sorted, relaysBytes, 40*time.Millisecond, span)
		wg.Wait()
		if failed := relays.busy.Load() + relays.silent.Load(); failed > 0 || readers.busy.Load() == 0 {
			t.Errorf("%d of a relay's requests failed, and %d of the readers' were refused", failed, readers.busy.Load())
		}
	})
}
