package cuts_test

import (
	"context"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The rest might be alive beyond a cut, and need these copies.
func TestKnownBugTheLastHoldersDoNotStopAfterMostMembersHaveCrashed(t *testing.T) {
	OverDays(t, 16, 0, func(t *testing.T, c *Calendar) {
		const patience = 3 * time.Minute
		ranked := c.RankedAt("ferry")
		c.Save(ranked[15], api.Draft{Text: "ferry"})
		time.Sleep(30 * time.Second)
		c.KillAll(ranked[7:])
		time.Sleep(time.Minute)
		ctx, secondSignal := context.WithTimeout(c.Ctx, patience)
		defer secondSignal()
		for _, p := range ranked[:7] {
			p.Up = false
			_ = p.Shutdown(ctx) // the last may say that it takes the last copy
		}
		knownbug.Always(t, ctx.Err)
	})
}
