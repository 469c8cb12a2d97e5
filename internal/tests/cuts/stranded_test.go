package cuts_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Ten laptops go to sleep one by one, and all but the last two return.
func TestEarlyBirdsFindPostsWithoutTheLastTwoToSleep(t *testing.T) {
	for name, off := range map[string]bool{"asleep": false, "switched off": true} {
		t.Run(name, func(t *testing.T) {
			knownbug.InOneOf(t, 8, func(t *testing.T) (bug error) {
				OverDays(t, 10, 0, func(t *testing.T, c *Calendar) {
					c.Save(c.Peers[0], api.Draft{Text: "evening"})
					how := absence{switchedOff: off, together: true}
					for i := range c.Peers {
						closeAll(c, c.Peers[i:i+1], how)
					}
					openAll(c, c.Peers[:8], how)
					time.Sleep(2 * time.Minute)
					if len(Must(c.Peers[0].Search(c.Ctx, api.Request{Query: "evening"})).Results) != 1 {
						t.Error("the post is not found")
					}
					morning := Must(c.Peers[0].Publish(c.Ctx, api.Draft{Text: "morning"}))
					time.Sleep(2 * time.Minute)
					saved := func() bool { return Must(c.Peers[0].Receipt(c.Ctx, morning.ID)).State == api.Saved }
					if !saved() {
						bug = errors.New("eight of ten save nothing")
					}
					openAll(c, c.Peers[8:], how)
					c.Eventually("it is saved once all are awake", saved)
				})
				return bug
			})
		})
	}
}

func TestPeersWithoutStandingAnswerWithWhatTheyHave(t *testing.T) {
	OverDays(t, 12, 0, func(t *testing.T, c *Calendar) {
		c.Save(c.Peers[0], api.Draft{Text: "beacon"})
		time.Sleep(Due)
		ranked := c.RankedAt("beacon")
		closeAll(c, ranked[3:], absence{switchedOff: true})
		time.Sleep(time.Minute)
		if answer := Must(ranked[0].Search(c.Ctx, api.Request{Query: "beacon"})); !answer.Partial || len(answer.Results) != 1 {
			t.Errorf("%d results, partial %v", len(answer.Results), answer.Partial)
		}
	})
}
