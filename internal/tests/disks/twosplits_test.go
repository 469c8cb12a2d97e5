package disks_test

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// One member votes on both sides, so each has seven of thirteen and saves. No range may answer without a flag there,
// even if it has kept most of its voters.
func TestTwoSplitSidesThatShareASnapshotFlagEveryRange(t *testing.T) {
	Long(t)
	OverDays(t, 13, 0, func(t *testing.T, c *Calendar) {
		var active atomic.Bool
		ranked := c.RankedAt("storm")
		original, near, far := ranked[6], ranked[:6], ranked[7:]
		clone := &Peer{Host: Must(c.Net.Add(HomeLink))}
		c.Peers = append(c.Peers, clone)
		c.Tune = func(cfg *node.Config) {
			c.SetClock(cfg)
			cfg.Join = []netip.AddrPort{far[0].Host.Addr()}
		}
		c.RestartWith(far, 20*time.Second, func(cfg *node.Config) {
			cfg.Conn = rerouted{cfg.Conn, original.Host.Addr(), clone.Host.Addr(), &active}
		})
		time.Sleep(time.Minute)
		sides := [2][]*Peer{append(slices.Clone(near), original), append(slices.Clone(far), clone)}
		c.Part(sides[0], sides[1])
		clone.Disk = original.Disk.Snapshot()
		active.Store(true)
		c.Start(clone)
		if err := c.PostOnBothSides(sides, 4*time.Minute); err != nil {
			t.Error(err)
		}
	})
}
