package sets_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The four have passed through different sets while they retired the rest, and so know different members of those.
func TestFourThatRetireTheRestSaveAllOverTheRing(t *testing.T) {
	Long(t)
	OverDays(t, 20, 0, func(t *testing.T, c *Calendar) {
		ranked := c.RankedAt("word" + string(rune('a'+c.Rand.IntN(26))))
		side, rest := ranked[16:], ranked[:16]
		c.Part(side, rest)
		time.Sleep(2 * time.Minute)
		c.Retire(side, rest)
		time.Sleep(3 * time.Minute)
		for range 10 {
			for part := range ring.Position(256) {
				savers := 0
				for _, p := range side {
					if _, _, writes := p.Duty(part << 56); writes {
						savers++
					}
				}
				if savers < ring.Quorum {
					t.Fatalf("%d members save at %d/256: %s", savers, part, side[0].Excuse(part<<56))
				}
			}
			time.Sleep(5 * time.Second)
		}
	})
}
