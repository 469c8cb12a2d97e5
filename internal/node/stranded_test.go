package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
)

// Ten laptops go to sleep one by one, and all but the last two return.
func TestEarlyBirdsFindPostsWithoutTheLastTwoToSleep(t *testing.T) {
	for name, off := range map[string]bool{"asleep": false, "switched off": true} {
		t.Run(name, func(t *testing.T) {
			overDays(t, 10, 0, func(t *testing.T, c *calendar) {
				c.save(c.peers[0], api.Draft{Text: "evening"})
				how := absence{switchedOff: off, together: true}
				for i := range c.peers {
					c.closeAll(c.peers[i:i+1], how)
				}
				c.openAll(c.peers[:8], how)
				time.Sleep(2 * time.Minute)
				if len(must(c.peers[0].Search(c.ctx, api.Request{Query: "evening"})).Results) != 1 {
					t.Error("the post is not found")
				}
				morning := must(c.peers[0].Publish(c.ctx, api.Draft{Text: "morning"}))
				time.Sleep(2 * time.Minute)
				knownbug.Sometimes(t, func() error {
					if must(c.peers[0].Receipt(c.ctx, morning.ID)).State != api.Saved {
						return errors.New("eight of ten save nothing")
					}
					return nil
				})
			})
		})
	}
}

func TestPeersWithoutStandingAnswerWithWhatTheyHave(t *testing.T) {
	overDays(t, 12, 0, func(t *testing.T, c *calendar) {
		c.save(c.peers[0], api.Draft{Text: "beacon"})
		time.Sleep(due)
		ranked := c.rankedAt("beacon")
		c.closeAll(ranked[3:], absence{switchedOff: true})
		time.Sleep(time.Minute)
		if answer := must(ranked[0].Search(c.ctx, api.Request{Query: "beacon"})); !answer.Partial || len(answer.Results) != 1 {
			t.Errorf("%d results, partial %v", len(answer.Results), answer.Partial)
		}
	})
}
