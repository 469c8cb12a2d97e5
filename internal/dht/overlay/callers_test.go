package overlay

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// On a public network an address gives a place, and the place of this one is another member's.
func TestACallerIsKnownByItsKeyFromAnotherSubnet(t *testing.T) {
	simulate(t, 38, func(w *world) {
		w.rules.Public = true
		for i := range 3 {
			w.deviceAt(publicAddr(i, 1), false).start()
		}
		w.await("the members to agree", time.Minute, func() error { return agreeFully(w.peers) })
		member, stranger := w.peers[1].peer(), peerid.Peer{ID: peerid.ID{1}, Addr: publicAddr(2, 1)}
		for _, want := range []peerid.Peer{member, stranger} {
			if got := w.peers[0].Caller(peerid.Peer{ID: want.ID, Addr: stranger.Addr}); got != want {
				w.t.Errorf("%v is taken for %v", want, got)
			}
		}
	})
}
