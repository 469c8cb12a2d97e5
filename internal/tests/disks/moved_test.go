package disks_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func moveInTurn(c *Calendar, peers []*Peer) {
	for _, p := range peers {
		c.Kill(p)
		copyFolders(p)()
		c.Start(p)
		c.Eventually("the moved peer stores", func() bool { return c.Shows(p, api.Storing) })
	}
}

// The restart passes through a split, whose break dates from the standing that was last saved.
func TestMovesBeforeASlowRestartLeaveNoFlag(t *testing.T) {
	for _, story := range []struct {
		peers, moved int
		calm         time.Duration
	}{{6, 3, 100 * time.Second}, {6, 6, 10 * time.Second}, {16, 3, 20 * time.Second}} {
		t.Run(fmt.Sprint(story), func(t *testing.T) {
			OverDays(t, story.peers, 0, func(_ *testing.T, c *Calendar) {
				expectWhole := c.SaveAllOverTheRing()
				moveInTurn(c, c.Peers[:story.moved])
				time.Sleep(story.calm)
				c.KillAll(c.Peers)
				startAll(c, c.Peers[:story.peers/2])
				time.Sleep(time.Minute)
				startAll(c, c.Peers[story.peers/2:])
				time.Sleep(90 * time.Second)
				expectWhole(c.Peers[0])
			})
		})
	}
}

// The moved peers still have stretches that they have been pushed out of, and those never catch up.
func TestMovesJustAfterGrowthOutlastARestartOfAll(t *testing.T) {
	OverDays(t, 5, 0, func(_ *testing.T, c *Calendar) {
		expectWhole := c.SaveAllOverTheRing()
		c.Grow(5)
		time.Sleep(15 * time.Second)
		moveInTurn(c, c.Peers)
		time.Sleep(30 * time.Second)
		c.KillAll(c.Peers)
		startAll(c, c.Peers)
		time.Sleep(90 * time.Second)
		expectWhole(c.Peers[0])
	})
}

func TestFoldersThatWereMovedInTurnOutlastARestartOfAll(t *testing.T) {
	for _, size := range []int{3, 5, 8} {
		t.Run(fmt.Sprint(size, " peers"), func(t *testing.T) {
			OverDays(t, size, 0, func(_ *testing.T, c *Calendar) {
				expectWhole := c.SaveAllOverTheRing()
				moveInTurn(c, c.Peers)
				c.KillAll(c.Peers)
				startAll(c, c.Peers)
				time.Sleep(time.Minute)
				expectWhole(c.Peers[0])
			})
		})
	}
}

// By the time the second half is back, the first shows only its present runs. That must not pass for old disks.
func TestAVerySlowRestartLeavesNoFlag(t *testing.T) {
	OverDays(t, 8, 0, func(_ *testing.T, c *Calendar) {
		expectWhole := c.SaveAllOverTheRing()
		c.KillAll(c.Peers)
		startAll(c, c.Peers[:5])
		time.Sleep(5 * time.Minute)
		startAll(c, c.Peers[5:])
		time.Sleep(time.Minute)
		expectWhole(c.Peers[0])
	})
}
