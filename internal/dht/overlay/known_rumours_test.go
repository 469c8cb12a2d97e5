package overlay

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/net/transport"
)

func TestKnownBugThreeNeighboursMakeAStartedMemberLeaveOnce(t *testing.T) {
	simulate(t, 37, func(w *world) {
		var eviction atomic.Pointer[Fact]
		w.intercept = func(*peer) transport.Interceptor { return addingToExchanges(&eviction) }
		w.prepared(10, maxVotes)
		victim := w.peers[0]
		for _, liar := range w.peers[1:4] {
			eviction.Store(new(w.votes(victim, w.peers[10:]...)))
			if _, err := victim.syncNear(w.t.Context(), liar.peer()); err != nil {
				w.t.Fatal(err)
			}
		}
		knownbug.Always(w.t, func() error {
			victim.mu.Lock()
			defer victim.mu.Unlock()
			if len(victim.own.drops) > 0 {
				return errors.New("it left the ring on votes by keys that never were members")
			}
			return nil
		})
	})
}
