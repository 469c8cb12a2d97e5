package disks_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestKnownBugAFounderThatRestartsBeforeTheCallsMarksNoLoss(t *testing.T) {
	OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
		founder := refound(c)
		time.Sleep(2 * time.Second)
		c.Restart(founder)
		time.Sleep(time.Minute)
		c.Grow(2)
		time.Sleep(5 * time.Minute)
		knownbug.Always(t, func() error {
			if c.WrongAnswers(c.Peers[6], []string{"fete"}, 1) > 0 {
				return errors.New("a whole answer lacks a post of the first network")
			}
			return nil
		})
	})
}
