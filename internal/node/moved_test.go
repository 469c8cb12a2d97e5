package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
)

func (c *calendar) moveInTurn(peers []*peer) {
	for _, p := range peers {
		c.kill(p)
		copyFolders(p)()
		c.start(p)
		c.eventually("the moved peer stores", func() bool { return c.shows(p, api.Storing) })
	}
}

func (c *calendar) flagsAWord() error {
	for _, word := range numbered("word", 40) {
		if must(c.peers[0].Search(c.ctx, api.Request{Query: word})).Partial {
			return fmt.Errorf("%s is flagged, though every peer is back", word)
		}
	}
	return nil
}

// The break dates from a standing that was saved before the moves, so the roll call counts three copies.
func TestKnownBugMovesBeforeASlowRestartFlagADay(t *testing.T) {
	overDays(t, 6, 0, func(t *testing.T, c *calendar) {
		c.saveAllOverTheRing()
		c.moveInTurn(c.peers[:3])
		time.Sleep(100 * time.Second)
		c.killAll(c.peers)
		c.startAll(c.peers[:3])
		time.Sleep(time.Minute)
		c.startAll(c.peers[3:])
		time.Sleep(90 * time.Second)
		knownbug.Sometimes(t, c.flagsAWord)
	})
}

// A stretch that a peer has been pushed out of never catches up, so the peer still counts as a copy.
func TestKnownBugMovesJustAfterGrowthFlagARestart(t *testing.T) {
	overDays(t, 5, 0, func(t *testing.T, c *calendar) {
		c.grow(5)
		time.Sleep(15 * time.Second)
		c.moveInTurn(c.peers)
		time.Sleep(30 * time.Second)
		c.killAll(c.peers)
		c.startAll(c.peers)
		time.Sleep(90 * time.Second)
		knownbug.Sometimes(t, c.flagsAWord)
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
