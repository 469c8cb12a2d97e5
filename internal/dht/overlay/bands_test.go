package overlay

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

func TestAPullGoesOnPastSilentPartners(t *testing.T) {
	simulate(t, 23, func(w *world) {
		w.quiet = true
		w.prepared(20, 0)
		p := w.peers[0]
		p.mu.Lock()
		b := slices.MaxFunc(p.bands(), func(a, b band) int { return len(a.spares) - len(b.spares) })
		p.mu.Unlock()
		if len(b.spares) != sparePartners || slices.Contains(b.spares, b.partner) {
			t.Fatalf("%v has the spares %v", b.partner, b.spares)
		}

		var pulled atomic.Bool
		for _, q := range w.peers {
			if q.peer() == b.partner || slices.Contains(b.spares, q.peer()) {
				q.kill()
			}
			if q.peer() == b.spares[sparePartners-1] {
				q.intercept = func(_ context.Context, _ uint8, _ peerid.Peer, req any, next func() (any, error)) (any, error) {
					if d, ok := req.(Digest); ok && d.Span == b.span {
						pulled.Store(true)
					}
					return next()
				}
				q.start()
			}
		}
		if _, err := p.digest(b, nil); answered(err) {
			t.Error("a census would count the silent partner as heard")
		}
		w.await("the last spare to be asked", 20*time.Second, func() error {
			if !pulled.Load() {
				return errors.New("it was not")
			}
			return nil
		})
	})
}
