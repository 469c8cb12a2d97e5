package disks_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// loseARangeLater grows a network to twelve, whose operators accept any loss. A word then loses three replicas,
// and has a page of new posts a day later.
func loseARangeLater(c *Calendar) error {
	c.Grow(12 - len(c.Peers))
	time.Sleep(2 * time.Minute)
	c.AcceptLoss(c.Peers)
	ranked := c.RankedAt("beacon")
	reader, page := ranked[8], api.Request{Query: "beacon", Limit: 1}
	if Must(reader.Search(c.Ctx, page)).Partial {
		c.T.Fatal("the loss is not accepted")
	}
	c.KillAll(ranked[:3])
	time.Sleep(3 * time.Minute)
	c.RunFor(25 * time.Hour)
	time.Sleep(4 * time.Minute)
	for range 2 {
		c.Save(reader, api.Draft{Text: "beacon"})
	}
	if time.Sleep(Due); Must(reader.Search(c.Ctx, page)).Partial {
		return errors.New("a full page of posts from a day after the loss is flagged")
	}
	return nil
}

func TestALossAfterAnAcceptanceLeavesNewerPagesWhole(t *testing.T) {
	Long(t)
	OverDays(t, 5, 0, func(_ *testing.T, c *Calendar) { Must(0, loseARangeLater(c)) })
}

func TestALossAfterAnAcceptedSecondFoundingLeavesNewerPagesWhole(t *testing.T) {
	Long(t)
	OverDays(t, 5, 0, func(_ *testing.T, c *Calendar) {
		refound(c)
		time.Sleep(time.Minute)
		c.KillAll(c.Peers[1:])
		c.Peers = c.Peers[:1]
		Must(0, loseARangeLater(c))
	})
}
