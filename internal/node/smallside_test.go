package node_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/node"
)

// cutOffForADay has a few of fourteen peers start over, none of which holds "beacon".
func (c *calendar) cutOffForADay(n int) (side, rest []*peer, heal func()) {
	ranked := c.rankedAt("beacon")
	side, rest = ranked[10:10+n], slices.Concat(ranked[:10], ranked[10+n:])
	heal = c.part(side, rest)
	time.Sleep(2 * time.Minute)
	c.runFor(25 * time.Hour)
	time.Sleep(3 * time.Minute)
	return side, rest, heal
}

// joinApart adds peers through a seed, and cuts them off from some others.
func (c *calendar) joinApart(n int, seed *peer, from []*peer) (joined []*peer, heal func()) {
	c.tune = func(cfg *node.Config) {
		c.setClock(cfg)
		cfg.Join = []netip.AddrPort{seed.host.Addr()}
	}
	for range n {
		joined = append(joined, c.add())
	}
	heal = c.part(joined, from)
	time.Sleep(3 * time.Minute)
	return joined, heal
}

func TestWhatAFewMembersAndTheirNewcomersSavedIsFoundAfterALongCut(t *testing.T) {
	for _, story := range []struct{ members, newcomers int }{{2, 1}, {1, 2}} {
		t.Run(fmt.Sprint(story), func(t *testing.T) {
			overDays(t, 14, 0, func(_ *testing.T, c *calendar) {
				side, rest, heal := c.cutOffForADay(story.members)
				_, healNewcomers := c.joinApart(story.newcomers, side[0], rest)
				saved := c.save(side[0], api.Draft{Text: "beacon"})
				heal()
				healNewcomers()
				time.Sleep(5 * time.Minute)
				c.expect("beacon", saved)
			})
		})
	}
}

// The newcomers of a network that has started over do not remember who was lost, and would sign for anyone.
func TestOneThatReturnsGetsNoSignaturesFromTheOtherSidesNewcomers(t *testing.T) {
	overDays(t, 16, 0, func(_ *testing.T, c *calendar) {
		ranked := c.rankedAt("beacon")
		planter := ranked[10]
		c.killAll(ranked[9:])
		planter.plant("beacon")
		time.Sleep(2 * time.Minute)
		c.runFor(25 * time.Hour)
		time.Sleep(3 * time.Minute)
		c.joinApart(5, ranked[0], nil)
		c.start(planter)
		time.Sleep(5 * time.Minute)
		if slices.Index(c.rankedAt("beacon"), planter) < 7 {
			t.Fatal("the planter holds the word")
		}
		c.expect("beacon")
	})
}

// To the rest, a newcomer that they have never seen is the same as a spare key of two liars.
func TestKnownBugWhatTwoMembersSavedWithANewcomerThatIsGoneIsNotFoundAfterALongCut(t *testing.T) {
	overDays(t, 14, 0, func(t *testing.T, c *calendar) {
		side, rest, heal := c.cutOffForADay(2)
		newcomers, _ := c.joinApart(1, side[0], rest)
		c.save(side[0], api.Draft{Text: "beacon"})
		c.killAll(newcomers)
		heal()
		time.Sleep(5 * time.Minute)
		knownbug.Sometimes(t, func() error {
			if c.wrongAnswers(rest[0], []string{"beacon"}, 1) > 0 {
				return errors.New("a whole answer lacks a saved post, five minutes after the heal")
			}
			return nil
		})
	})
}
