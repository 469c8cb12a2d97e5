package sets_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// A member is retired while another is away. That one is back only at the end of a split, in which two more have died.
func TestAReturningPeersOldTableFlagsNoRangeThatItDoesNotHold(t *testing.T) {
	for _, sleeps := range []bool{false, true} {
		t.Run(fmt.Sprint("sleeps ", sleeps), func(t *testing.T) {
			OverDays(t, 14, 0, func(_ *testing.T, c *Calendar) {
				ranked := c.RankedAt("beacon")
				away, retired, rest := ranked[13], ranked[12], ranked[:12]
				saved := c.Save(rest[1], api.Draft{Text: "beacon"})
				time.Sleep(3 * time.Minute) // they forget the ranges that they held while the network grew
				if Offline(away, true); !sleeps {
					c.Kill(away)
				}
				time.Sleep(5 * time.Second)
				c.Kill(retired)
				time.Sleep(85 * time.Second)

				var sides [2][]*Peer
				for i, p := range rest {
					sides[i%2] = append(sides[i%2], p)
				}
				heal := c.Part(sides[0], sides[1])
				time.Sleep(40 * time.Second)
				c.KillAll([]*Peer{rest[0], rest[5]})
				if Offline(away, false); !sleeps {
					c.Start(away)
				}
				heal()
				time.Sleep(3 * time.Minute) // a restart counts for two minutes in ranges that it held for a moment
				c.Expect("beacon", saved)
			})
		})
	}
}
