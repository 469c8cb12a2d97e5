package overlay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

func TestAKnockCountsOnlyDuringItsTest(t *testing.T) {
	simulate(t, 1, func(w *world) {
		w.prepared(3, 0)
		p, stranger := w.peers[0], peerid.Peer{Addr: netip.MustParseAddrPort("10.9.9.9:7000")}
		for delay, want := range map[time.Duration]KnockResult{0: KnockProved, time.Minute: KnockFamiliar} {
			p.mu.Lock()
			p.reach.test = &reachTest{Reach: Reach{Nonce: 7}, expires: p.clock.Elapsed() + time.Second}
			p.mu.Unlock()
			time.Sleep(delay)
			if got, err := p.serveKnock(stranger, Knock{Addr: p.host.Addr(), Nonce: 7, Disguised: true}); err != nil || got != want {
				t.Errorf("a knock after %v: %v, %v", delay, got, err)
			}
		}
	})
}
