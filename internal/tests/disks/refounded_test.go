package disks_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAFounderThatRestartsBeforeTheCallsMarksTheLoss(t *testing.T) {
	for name, down := range map[string]time.Duration{"at once": 0, "after its first ten minutes": 20 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
				founder := refound(c)
				time.Sleep(2 * time.Second)
				c.Kill(founder)
				time.Sleep(down)
				c.Start(founder)
				time.Sleep(time.Minute)
				c.Grow(2)
				time.Sleep(5 * time.Minute)
				if c.WrongAnswers(c.Peers[6], []string{"fete"}, 1) > 0 {
					t.Fatal("a whole answer lacks a post of the first network")
				}

				c.AcceptLoss([]*Peer{founder, c.Peers[5], c.Peers[6]})
				c.Restart(founder)
				time.Sleep(2 * time.Minute)
				if Must(founder.Search(c.Ctx, api.Request{Query: "fete"})).Partial {
					t.Error("a restart has undone the acceptance of the loss")
				}
			})
		})
	}
}

func TestAFoundersMarkCoversWhatTheFirstNetworkSavesLater(t *testing.T) {
	OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
		founder := refound(c)
		time.Sleep(time.Minute)
		c.Grow(2)
		time.Sleep(5 * time.Minute)
		post := c.Save(c.Peers[1], api.Draft{Text: "ferry"})
		time.Sleep(Due)
		request := api.Request{Query: "ferry since:" + post.Time.UTC().Format(time.RFC3339)}
		if !Must(c.Peers[6].Search(c.Ctx, request)).Partial {
			t.Fatal("a whole answer lacks a later post of the first network")
		}
		c.AcceptLoss([]*Peer{founder, c.Peers[5], c.Peers[6]})
		if time.Sleep(Due); Must(c.Peers[6].Search(c.Ctx, request)).Partial {
			t.Error("the flag outlasts the acceptance of the loss")
		}
	})
}
