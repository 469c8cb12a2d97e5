package cuts_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// A range stops waiting only after a last roll call, which takes longer than the operator does to restart its holders.
func TestARestartDoesNotUndoTheAcceptanceOfALoss(t *testing.T) {
	OverDays(t, 14, 0, func(_ *testing.T, c *Calendar) {
		ranked := c.RankedAt("beacon")
		lost := c.Save(ranked[0], api.Draft{Text: "beacon"})
		c.KillAll(ranked[:3])
		others := ranked[3:]
		c.Eventually("the range has a gap", func() bool {
			answer := Must(others[5].Search(c.Ctx, beacons))
			_, kind := answer.Gap()
			return kind == api.GapUnreachable
		})
		time.Sleep(5 * time.Second) // for every holder to know of it
		for _, p := range others {
			Must(0, p.AcceptLoss(c.Ctx))
		}
		c.RestartWith(others, 0, nil)
		time.Sleep(3 * time.Minute)
		expectGap(c, others[5], beacons, api.GapAccepted, lost)

		c.KillAll(others[:3])
		time.Sleep(2 * time.Minute)
		c.RestartWith(others[3:], 0, nil)
		time.Sleep(3 * time.Minute)
		expectGap(c, others[5], beacons, api.GapUnreachable, lost) // the word is not about a later loss
	})
}

// The word is given in a split, where it can have no effect yet. The cut then moves, and the range goes on beyond it.
func TestAnAcceptanceDoesNotCoverWhatALaterCutLoses(t *testing.T) {
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", restart), func(t *testing.T) {
			OverDays(t, 12, 0, func(_ *testing.T, c *Calendar) {
				ranked := c.RankedAt("beacon")
				holders, standIns, rest := ranked[:5], ranked[5:8], ranked[8:]
				told := slices.Concat(holders, rest[2:])
				heal := c.Part(told, slices.Concat(standIns, rest[:2]))
				time.Sleep(time.Minute)
				if c.AcceptLoss(told); restart {
					c.RestartWith(holders, 0, nil)
					time.Sleep(time.Minute)
				}
				heal()
				heal = c.Part(holders, ranked[5:])
				time.Sleep(150 * time.Second)
				lost := c.Save(standIns[0], api.Draft{Text: "beacon"})
				c.KillAll(standIns)
				heal()
				time.Sleep(2 * time.Minute)
				expectGap(c, holders[0], beacons, api.GapUnreachable, lost)
			})
		})
	}
}
