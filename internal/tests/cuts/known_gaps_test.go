package cuts_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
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

// crowdNamesTheGap has some peers search ten times a second, and fails if a tenth of the answers name no gap.
func crowdNamesTheGap(c *Calendar, readers []*Peer) error {
	const each = 60
	var unnamed atomic.Int64
	var searches sync.WaitGroup
	for range each {
		for _, p := range readers {
			searches.Go(func() {
				answer := Must(p.Search(c.Ctx, beacons))
				if _, kind := answer.Gap(); kind == "" {
					unnamed.Add(1)
				}
			})
			time.Sleep(100 * time.Millisecond / time.Duration(len(readers)))
		}
	}
	searches.Wait()
	if all := each * len(readers); 10*int(unnamed.Load()) > all {
		return fmt.Errorf("%d of %d answers name no gap", unnamed.Load(), all)
	}
	return nil
}

func TestKnownBugAHotQuerysAnswersNameNoLoss(t *testing.T) {
	Long(t)
	OverDays(t, 42, 0, func(t *testing.T, c *Calendar) {
		others, lost := markALoss(c)
		saveBeacons(c, others[9], 3)
		knownbug.Always(t, func() error { return crowdNamesTheGap(c, others) })
		c.AcceptLoss(others)
		expectGap(c, others[9], beacons, api.GapAccepted, lost)
		knownbug.Always(t, func() error { return crowdNamesTheGap(c, others) })
	})
}
