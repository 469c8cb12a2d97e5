package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
)

// Fifteen peers are switched off, and all but three return. No replica set has two of those.
func TestKnownBugAWeekendOffWithoutThreeFlagsADay(t *testing.T) {
	overDays(t, 15, 0, func(t *testing.T, c *calendar) {
		c.save(c.peers[0], api.Draft{Text: "beacon"})
		time.Sleep(due)
		ranked := c.rankedAt("beacon")
		back, off := slices.Concat(ranked[:4], ranked[5:9], ranked[10:14]), absence{switchedOff: true, together: true}
		c.closeAll(c.peers, off)
		c.suspendFor(40 * time.Hour)
		c.openAll(back, off)
		time.Sleep(3 * time.Minute)

		answer := must(back[0].Search(c.ctx, api.Request{Query: "beacon"}))
		if len(answer.Results) != 1 {
			t.Error("the post is not found")
		}
		problems := must(back[0].Status(c.ctx)).Problems
		namesCause := func(p api.Problem) bool { return strings.Contains(p.Message, "off for a day") }
		if answer.Partial && !slices.ContainsFunc(problems, namesCause) {
			t.Errorf("the status does not name the cause: %v", problems)
		}
		knownbug.Always(t, func() error {
			if answer.Partial {
				return errors.New("an answer is flagged three minutes after twelve of fifteen have returned")
			}
			return nil
		})

		c.runFor(25 * time.Hour)
		c.eventually("the flag ends with the day", func() bool { return !c.inDoubt(back[0]) })
	})
}
