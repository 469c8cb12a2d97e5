package cuts_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// Two of eight peers are off while seven new machines replace the other six. They may be seated again before they learn of their eviction.
func TestTwoReturnersToNewMachinesStoreAgain(t *testing.T) {
	OverDays(t, 8, 0, func(t *testing.T, c *Calendar) {
		two, old, off := c.Peers[:2], c.Peers[2:8], absence{switchedOff: true, together: true}
		joinBy := func(seed *Peer) {
			c.Tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{seed.Host.Addr()} }
		}
		closeAll(c, two, off)
		joinBy(old[0])
		c.Grow(7)
		time.Sleep(time.Minute)
		for pair := range slices.Chunk(old, 2) {
			closeAll(c, pair, off)
		}
		joinBy(c.Peers[8])
		openAll(c, two, off)
		time.Sleep(3 * time.Minute)
		for _, p := range two {
			if Must(p.Status(c.Ctx)).Role != api.Storing {
				t.Error("a peer does not store three minutes after its return, though every member answers")
			}
		}
	})
}
