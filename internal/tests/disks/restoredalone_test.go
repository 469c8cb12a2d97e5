package disks_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// backUp returns a function that puts a stopped peer's disk back, as a copy of its folder or as a snapshot.
func backUp(p *Peer, snapshot bool) (putBack func()) {
	if !snapshot {
		return copyFolders(p)
	}
	disk := p.Disk.Snapshot()
	return func() { p.Disk = disk }
}

func TestAPeerThatIsRestoredFromBeforeTwoReplacementsSettles(t *testing.T) {
	for _, snapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("snapshot ", snapshot), func(t *testing.T) {
			OverDays(t, 5, 0, func(_ *testing.T, c *Calendar) {
				expectWhole, p := c.SaveAllOverTheRing(), c.Peers[4]
				putBack := backUp(p, snapshot)
				c.Tune = func(cfg *node.Config) {
					c.SetClock(cfg)
					cfg.Join = []netip.AddrPort{c.Peers[3].Host.Addr()}
				}
				for _, old := range c.Peers[:2] {
					c.Grow(1)
					time.Sleep(time.Minute)
					c.Kill(old)
					time.Sleep(time.Minute)
				}
				c.Kill(p)
				putBack()
				c.Start(p)
				time.Sleep(time.Minute)
				c.ComesToShow(0, p, api.Storing)
				c.KillAll(c.Peers[2:4])
				time.Sleep(time.Minute)
				expectWhole(p)
			})
		})
	}
}

// In a quiet network the fellows would not save for a minute that they have heard the restored peer's new run.
func TestAPeerThatWasRestoredOutlastsARestartOfAllRightAfter(t *testing.T) {
	for _, snapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("snapshot ", snapshot), func(t *testing.T) {
			OverDays(t, 5, 0, func(_ *testing.T, c *Calendar) {
				expectWhole, p := c.SaveAllOverTheRing(), c.Peers[0]
				c.Kill(p)
				putBack := backUp(p, snapshot)
				c.Start(p)
				time.Sleep(110 * time.Second)
				c.Kill(p)
				putBack()
				c.Start(p)
				c.Eventually("the restored peer stores", func() bool { return c.Shows(p, api.Storing) })
				time.Sleep(5 * time.Second)
				c.KillAll(c.Peers)
				startAll(c, c.Peers)
				time.Sleep(time.Minute)
				expectWhole(p)
			})
		})
	}
}

func TestSnapshotsThatWereRestoredInTurnLeaveNoFlagAfterASlowRestart(t *testing.T) {
	OverDays(t, 6, 0, func(_ *testing.T, c *Calendar) {
		var putBack []func()
		for _, p := range c.Peers[:3] {
			putBack = append(putBack, backUp(p, true))
		}
		expectWhole := c.SaveAllOverTheRing()
		for i, p := range c.Peers[:3] {
			c.Kill(p)
			putBack[i]()
			c.Start(p)
			c.Eventually("the restored peer stores", func() bool { return c.Shows(p, api.Storing) })
			time.Sleep(5 * time.Second)
		}
		time.Sleep(70 * time.Second)
		c.KillAll(c.Peers)
		startAll(c, c.Peers[:3])
		time.Sleep(time.Minute)
		startAll(c, c.Peers[3:])
		time.Sleep(90 * time.Second)
		expectWhole(c.Peers[0])
	})
}
