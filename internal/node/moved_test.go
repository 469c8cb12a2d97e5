package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func (c *calendar) moveInTurn(peers []*peer) {
	for _, p := range peers {
		c.kill(p)
		copyFolders(p)()
		c.start(p)
		c.eventually("the moved peer stores", func() bool { return c.shows(p, api.Storing) })
	}
}

// The restart passes through a split, whose break dates from the standing that was last saved.
func TestMovesBeforeASlowRestartLeaveNoFlag(t *testing.T) {
	for _, story := range []struct {
		peers, moved int
		calm         time.Duration
	}{{6, 3, 100 * time.Second}, {6, 6, 10 * time.Second}, {16, 3, 20 * time.Second}} {
		t.Run(fmt.Sprint(story), func(t *testing.T) {
			overDays(t, story.peers, 0, func(_ *testing.T, c *calendar) {
				expectWhole := c.saveAllOverTheRing()
				c.moveInTurn(c.peers[:story.moved])
				time.Sleep(story.calm)
				c.killAll(c.peers)
				c.startAll(c.peers[:story.peers/2])
				time.Sleep(time.Minute)
				c.startAll(c.peers[story.peers/2:])
				time.Sleep(90 * time.Second)
				expectWhole(c.peers[0])
			})
		})
	}
}

// The moved peers still have stretches that they have been pushed out of, and those never catch up.
func TestMovesJustAfterGrowthOutlastARestartOfAll(t *testing.T) {
	overDays(t, 5, 0, func(_ *testing.T, c *calendar) {
		expectWhole := c.saveAllOverTheRing()
		c.grow(5)
		time.Sleep(15 * time.Second)
		c.moveInTurn(c.peers)
		time.Sleep(30 * time.Second)
		c.killAll(c.peers)
		c.startAll(c.peers)
		time.Sleep(90 * time.Second)
		expectWhole(c.peers[0])
	})
}

func TestFoldersThatWereMovedInTurnOutlastARestartOfAll(t *testing.T) {
	for _, size := range []int{3, 5, 8} {
		t.Run(fmt.Sprint(size, " peers"), func(t *testing.T) {
			overDays(t, size, 0, func(_ *testing.T, c *calendar) {
				expectWhole := c.saveAllOverTheRing()
				c.moveInTurn(c.peers)
				c.killAll(c.peers)
				c.startAll(c.peers)
				time.Sleep(time.Minute)
				expectWhole(c.peers[0])
			})
		})
	}
}

// By the time the second half is back, the first shows only its present runs. That must not pass for old disks.
func TestAVerySlowRestartLeavesNoFlag(t *testing.T) {
	overDays(t, 8, 0, func(_ *testing.T, c *calendar) {
		expectWhole := c.saveAllOverTheRing()
		c.killAll(c.peers)
		c.startAll(c.peers[:5])
		time.Sleep(5 * time.Minute)
		c.startAll(c.peers[5:])
		time.Sleep(time.Minute)
		expectWhole(c.peers[0])
	})
}
