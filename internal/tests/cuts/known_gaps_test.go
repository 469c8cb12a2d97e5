package cuts_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// markALoss loses the only post of "beacon" with three replicas, and waits until the range is marked.
// It returns the other peers in ring order.
func markALoss(c *Calendar) (others []*Peer, lost api.Receipt) {
	ranked := c.RankedAt("beacon")
	three, others := ranked[2:5], slices.Concat(ranked[:2], ranked[5:])
	heal := c.Part(three, others[:4])
	lost = c.Save(three[0], api.Draft{Text: "beacon"})
	c.KillAll(three)
	heal()
	time.Sleep(3 * time.Minute)
	passADay(c)
	expectGap(c, others[7], beacons, api.GapLost, lost)
	return others, lost
}

func hidesTheLoss(c *Calendar, reader *Peer) error {
	if c.WrongAnswers(reader, []string{"beacon"}, 1) > 0 {
		return errors.New("a whole answer lacks the lost post")
	}
	return nil
}

func TestKnownBugAnOrThatJustFillsItsPageHidesALoss(t *testing.T) {
	OverDays(t, 14, 0, func(t *testing.T, c *Calendar) {
		others, lost := markALoss(c)
		c.Save(others[5], api.Draft{Text: "beacon"})
		c.Save(others[5], api.Draft{Text: "ferry"})
		time.Sleep(Due)
		expectGap(c, others[6], api.Request{Query: "beacon OR ferry", Limit: 3}, api.GapLost, lost)
		knownbug.Always(t, func() error {
			answer := Must(others[6].Search(c.Ctx, api.Request{Query: "beacon OR ferry", Limit: 2}))
			if !answer.Partial && answer.Next == nil {
				return errors.New("a whole last page lacks the lost post")
			}
			return nil
		})
	})
}

// The stand-ins never hear of the first loss. Their own mark is later, and misses only those who return.
func TestKnownBugALossThatIsFoundErasesAnEarlierOne(t *testing.T) {
	Long(t)
	OverDays(t, 24, 0, func(t *testing.T, c *Calendar) {
		others, _ := markALoss(c)
		holders := others[:7]
		c.KillAll(holders)
		time.Sleep(3 * time.Minute)
		passADay(c)
		for _, p := range holders {
			c.Start(p)
			time.Sleep(time.Minute)
		}
		knownbug.Always(t, func() error { return hidesTheLoss(c, others[7]) })
	})
}

func TestKnownBugASnapshotThatWasNoticedEndsALossHoursLater(t *testing.T) {
	OverDays(t, 14, 0, func(t *testing.T, c *Calendar) {
		time.Sleep(time.Minute)
		returner := c.RankedAt("beacon")[3]
		snapshot := returner.Disk.Snapshot()
		time.Sleep(time.Minute)
		others, lost := markALoss(c)
		returner.Disk = snapshot
		c.Start(returner)
		time.Sleep(4 * time.Minute)
		expectGap(c, others[7], beacons, api.GapLost, lost)
		c.RunFor(4 * time.Hour)
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error { return hidesTheLoss(c, others[7]) })
	})
}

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
