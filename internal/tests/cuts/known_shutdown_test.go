package cuts_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// endingInOpposites orders ten peers so that the last two are five places apart, and so share no set.
func endingInOpposites(c *Calendar) []*Peer {
	ring := c.RankedAt("storm")
	return slices.Concat(ring[1:5], ring[6:], []*Peer{ring[0], ring[5]})
}

// flagsAfterAShutdown stops ten peers and starts all but the last two. It reports a flag that outlasts the promised minute.
func flagsAfterAShutdown(c *Calendar, together bool) error {
	c.SaveAllOverTheRing()
	order := endingInOpposites(c)
	shutDown(c.World, order, together)
	openAll(c, order[:8], absence{together: true})
	time.Sleep(100 * time.Second)
	for _, word := range Numbered("word", 40) {
		if Must(order[0].Search(c.Ctx, api.Request{Query: word})).Partial {
			return fmt.Errorf("%s is flagged, 100 s after eight of ten peers have returned", word)
		}
	}
	return nil
}

func TestAShutdownOfAllAtOnceBearsTheLossOfEveryFifth(t *testing.T) {
	OverDays(t, 10, 0, func(t *testing.T, c *Calendar) {
		if err := flagsAfterAShutdown(c, true); err != nil {
			t.Error(err)
		}
	})
}

// The third to stop waits until the first two are dropped, and among eight any two share a set.
func TestKnownBugAShutdownInTurnFlagsTheLossOfEveryFifth(t *testing.T) {
	OverDays(t, 10, 0, func(t *testing.T, c *Calendar) {
		knownbug.Always(t, func() error { return flagsAfterAShutdown(c, false) })
	})
}
