package disks_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/lease"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The original's two fellows are still whole from before the cut, so only their leases can stop them.
func TestAnOriginalAndItsCopyRenewNoLeasesOnBothSidesOfACut(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			OverDays(t, 5, seed, func(t *testing.T, c *Calendar) {
				original, d := c.Peers[2], returnBeyondACutFromACopy(c)
				serves := func(p *Peer) bool {
					_, ok := p.Serving(0)
					return ok
				}
				var unawareAt time.Time
				for range 250 {
					if !original.Client().Overlay.Standing().Doubled {
						unawareAt = time.Now()
					}
					time.Sleep(100 * time.Millisecond)
					// Its fellows renew with it until it knows, but two make no quorum.
					if serves(original) || serves(d.sides[0][0]) && time.Since(unawareAt) > lease.Term+time.Second {
						t.Fatal("both sides have leases")
					}
				}
				if time.Since(unawareAt) < lease.Term {
					t.Error("the original has not learnt of its copy in time")
				}
			})
		})
	}
}
