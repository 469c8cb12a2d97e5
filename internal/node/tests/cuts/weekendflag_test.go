package cuts_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Fifteen peers are switched off, and all but three return. No replica set has two of those.
func TestKnownBugAWeekendOffWithoutThreeFlagsADay(t *testing.T) {
	OverDays(t, 15, 0, func(t *testing.T, c *Calendar) {
		c.Save(c.Peers[0], api.Draft{Text: "beacon"})
		time.Sleep(Due)
		ranked := c.RankedAt("beacon")
		back, off := slices.Concat(ranked[:4], ranked[5:9], ranked[10:14]), absence{switchedOff: true, together: true}
		closeAll(c, c.Peers, off)
		c.SuspendFor(40 * time.Hour)
		openAll(c, back, off)
		time.Sleep(3 * time.Minute)

		answer := Must(back[0].Search(c.Ctx, api.Request{Query: "beacon"}))
		if len(answer.Results) != 1 {
			t.Error("the post is not found")
		}
		problems := Must(back[0].Status(c.Ctx)).Problems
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

		c.RunFor(25 * time.Hour)
		c.Eventually("the flag ends with the day", func() bool { return !inDoubt(c, back[0]) })
	})
}
