package node_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
)

// backUp returns a function that puts a stopped peer's disk back, as a copy of its folder or as a snapshot.
func backUp(p *peer, snapshot bool) (putBack func()) {
	if !snapshot {
		return copyFolders(p)
	}
	disk := p.disk.Snapshot()
	return func() { p.disk = disk }
}

func TestAPeerThatIsRestoredFromBeforeTwoReplacementsSettles(t *testing.T) {
	for _, snapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("snapshot ", snapshot), func(t *testing.T) {
			overDays(t, 5, 0, func(_ *testing.T, c *calendar) {
				expectWhole, p := c.saveAllOverTheRing(), c.peers[4]
				putBack := backUp(p, snapshot)
				c.tune = func(cfg *node.Config) {
					c.setClock(cfg)
					cfg.Join = []netip.AddrPort{c.peers[3].host.Addr()}
				}
				for _, old := range c.peers[:2] {
					c.grow(1)
					time.Sleep(time.Minute)
					c.kill(old)
					time.Sleep(time.Minute)
				}
				c.kill(p)
				putBack()
				c.start(p)
				time.Sleep(time.Minute)
				c.comesToShow(0, p, api.Storing)
				c.killAll(c.peers[2:4])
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
			overDays(t, 5, 0, func(_ *testing.T, c *calendar) {
				expectWhole, p := c.saveAllOverTheRing(), c.peers[0]
				c.kill(p)
				putBack := backUp(p, snapshot)
				c.start(p)
				time.Sleep(110 * time.Second)
				c.kill(p)
				putBack()
				c.start(p)
				c.eventually("the restored peer stores", func() bool { return c.shows(p, api.Storing) })
				time.Sleep(5 * time.Second)
				c.killAll(c.peers)
				c.startAll(c.peers)
				time.Sleep(time.Minute)
				expectWhole(p)
			})
		})
	}
}

func TestSnapshotsThatWereRestoredInTurnLeaveNoFlagAfterASlowRestart(t *testing.T) {
	overDays(t, 6, 0, func(_ *testing.T, c *calendar) {
		var putBack []func()
		for _, p := range c.peers[:3] {
			putBack = append(putBack, backUp(p, true))
		}
		expectWhole := c.saveAllOverTheRing()
		for i, p := range c.peers[:3] {
			c.kill(p)
			putBack[i]()
			c.start(p)
			c.eventually("the restored peer stores", func() bool { return c.shows(p, api.Storing) })
			time.Sleep(5 * time.Second)
		}
		time.Sleep(70 * time.Second)
		c.killAll(c.peers)
		c.startAll(c.peers[:3])
		time.Sleep(time.Minute)
		c.startAll(c.peers[3:])
		time.Sleep(90 * time.Second)
		expectWhole(c.peers[0])
	})
}
