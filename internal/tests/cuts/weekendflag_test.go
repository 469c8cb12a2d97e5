package cuts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAWeekendOffWithoutThreeLeavesNoFlag(t *testing.T) {
	OverDays(t, 15, 0, func(_ *testing.T, c *Calendar) {
		saved := c.Save(c.Peers[0], api.Draft{Text: "beacon"})
		time.Sleep(Due)
		ranked := c.RankedAt("beacon")
		back, off := slices.Concat(ranked[:4], ranked[5:9], ranked[10:14]), absence{switchedOff: true, together: true}
		closeAll(c, c.Peers, off)
		c.SuspendFor(40 * time.Hour)
		openAll(c, back, off)
		time.Sleep(3 * time.Minute)

		c.Expect("beacon", saved)
	})
}
