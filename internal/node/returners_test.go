package node_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
)

// Two of eight peers are off while seven new machines replace the other six. They may be seated again before they learn of their eviction.
func TestTwoReturnersToNewMachinesStoreAgain(t *testing.T) {
	overDays(t, 8, 0, func(t *testing.T, c *calendar) {
		two, old, off := c.peers[:2], c.peers[2:8], absence{switchedOff: true, together: true}
		joinBy := func(seed *peer) {
			c.tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{seed.host.Addr()} }
		}
		c.closeAll(two, off)
		joinBy(old[0])
		c.grow(7)
		time.Sleep(time.Minute)
		for pair := range slices.Chunk(old, 2) {
			c.closeAll(pair, off)
		}
		joinBy(c.peers[8])
		c.openAll(two, off)
		time.Sleep(3 * time.Minute)
		for _, p := range two {
			if must(p.Status(c.ctx)).Role != api.Storing {
				t.Error("a peer does not store three minutes after its return, though every member answers")
			}
		}
	})
}
