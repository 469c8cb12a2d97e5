package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
)

// endingInOpposites orders ten peers so that the last two are five places apart, and so share no set.
func (c *calendar) endingInOpposites() []*peer {
	ring := c.rankedAt("storm")
	return slices.Concat(ring[1:5], ring[6:], []*peer{ring[0], ring[5]})
}

// flagsAfterAShutdown stops ten peers and starts all but the last two. It reports a flag that outlasts the promised minute.
func (c *calendar) flagsAfterAShutdown(together bool) error {
	c.saveAllOverTheRing()
	order := c.endingInOpposites()
	c.shutDown(order, together)
	c.openAll(order[:8], absence{together: true})
	time.Sleep(100 * time.Second)
	for _, word := range numbered("word", 40) {
		if must(order[0].Search(c.ctx, api.Request{Query: word})).Partial {
			return fmt.Errorf("%s is flagged, 100 s after eight of ten peers have returned", word)
		}
	}
	return nil
}

func TestAShutdownOfAllAtOnceBearsTheLossOfEveryFifth(t *testing.T) {
	overDays(t, 10, 0, func(t *testing.T, c *calendar) {
		if err := c.flagsAfterAShutdown(true); err != nil {
			t.Error(err)
		}
	})
}

// The third to stop waits until the first two are dropped, and among eight any two share a set.
func TestKnownBugAShutdownInTurnFlagsTheLossOfEveryFifth(t *testing.T) {
	overDays(t, 10, 0, func(t *testing.T, c *calendar) {
		knownbug.Always(t, func() error { return c.flagsAfterAShutdown(false) })
	})
}
