package cuts_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// cutOffForADay parts a few of fourteen peers from the rest, none of which holds "beacon".
func cutOffForADay(c *Calendar, n int) (side, rest []*Peer, heal func()) {
	ranked := c.RankedAt("beacon")
	side, rest = ranked[10:10+n], slices.Concat(ranked[:10], ranked[10+n:])
	heal = c.Part(side, rest)
	time.Sleep(2 * time.Minute)
	c.RunFor(25 * time.Hour)
	time.Sleep(3 * time.Minute)
	return side, rest, heal
}

// joinApart adds peers through a seed, and cuts them off from some others.
func joinApart(c *Calendar, n int, seed *Peer, from []*Peer) (joined []*Peer, heal func()) {
	tune := c.Tune
	c.Tune = func(cfg *node.Config) {
		tune(cfg)
		cfg.Join = []netip.AddrPort{seed.Host.Addr()}
	}
	for range n {
		joined = append(joined, c.Add())
	}
	heal = c.Part(joined, from)
	time.Sleep(3 * time.Minute)
	return joined, heal
}

func TestAFewMembersAndTheirNewcomersSaveOnlyAfterALongCutHeals(t *testing.T) {
	for _, story := range []struct{ members, newcomers int }{{2, 1}, {1, 2}} {
		t.Run(fmt.Sprint(story), func(t *testing.T) {
			OverDays(t, 14, 0, func(_ *testing.T, c *Calendar) {
				side, rest, heal := cutOffForADay(c, story.members)
				newcomers, _ := joinApart(c, story.newcomers, side[0], rest)
				post := c.Pend(side[0], api.Draft{Text: "beacon"})
				if time.Sleep(3 * time.Minute); Must(side[0].Receipt(c.Ctx, post.ID)).State != api.Pending {
					c.T.Fatal("a minority has saved a post")
				}
				c.KillAll(newcomers)
				heal()
				time.Sleep(5 * time.Minute)
				c.Expect("beacon", post)
			})
		})
	}
}

// The newcomers of a network that has started over do not remember who was lost.
func TestOneThatReturnsToNewcomersCannotPlantAPostPastTheRate(t *testing.T) {
	expectOnlyLoans(t, 16, func(c *Calendar) {
		ranked := c.RankedAt("beacon")
		planter := ranked[10]
		c.KillAll(ranked[9:])
		plantPosts(planter, "beacon", planted)
		time.Sleep(2 * time.Minute)
		c.Retire(ranked[:9], ranked[9:])
		time.Sleep(time.Minute)
		c.RunFor(25 * time.Hour)
		time.Sleep(3 * time.Minute)
		joinApart(c, 5, ranked[0], nil)
		c.Start(planter)
		time.Sleep(5 * time.Minute)
		if slices.Index(c.RankedAt("beacon"), planter) < 7 {
			t.Fatal("the planter holds the word")
		}
	})
}
