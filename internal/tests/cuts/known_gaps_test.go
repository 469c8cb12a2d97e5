package cuts_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Only two of the range's seven holders are among those who are told.
func TestKnownBugALossThatMostPeersAcceptStaysFlagged(t *testing.T) {
	OverDays(t, 16, 0, func(t *testing.T, c *Calendar) {
		others, lost := markALoss(c)
		c.AcceptLoss(others[5:])
		time.Sleep(3 * time.Minute)
		knownbug.Always(t, func() error {
			if inDoubt(c, others[7]) {
				return errors.New("8 of 13 peers have accepted the loss, and answers are partial")
			}
			return nil
		})
		c.AcceptLoss(others)
		expectGap(c, others[7], beacons, api.GapAccepted, lost)
	})
}

func TestKnownBugAGapIsDatedTooEarlyWhileMostClocksAreSlow(t *testing.T) {
	OverDays(t, 10, 0, func(t *testing.T, c *Calendar) {
		left, since, _ := loseAPostAndBootSlow(c)
		knownbug.Always(t, func() error {
			if answer := Must(left[4].Search(c.Ctx, since)); answer.Partial || len(answer.Results) > 0 {
				return nil
			}
			return errors.New("a whole answer lacks a post that is newer than the survivors' clocks")
		})
	})
}
