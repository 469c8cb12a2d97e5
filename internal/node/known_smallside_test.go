package node_test

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/node"
)

// To the rest, the side's newcomer is the same as a spare key of two liars.
func TestKnownBugWhatTwoMembersAndANewcomerSavedIsNotFoundAfterALongCut(t *testing.T) {
	overDays(t, 14, 0, func(t *testing.T, c *calendar) {
		ranked := c.rankedAt("beacon")
		two, rest := ranked[10:12], append(ranked[:10:10], ranked[12:]...)
		heal := c.part(two, rest)
		time.Sleep(2 * time.Minute)
		c.runFor(25 * time.Hour)
		time.Sleep(3 * time.Minute)
		c.tune = func(cfg *node.Config) {
			c.setClock(cfg)
			cfg.Join = []netip.AddrPort{two[0].host.Addr()}
		}
		healNewcomer := c.part([]*peer{c.add()}, rest)
		time.Sleep(3 * time.Minute)
		c.save(two[0], api.Draft{Text: "beacon"})
		heal()
		healNewcomer()
		time.Sleep(5 * time.Minute)
		knownbug.Sometimes(t, func() error {
			if answer := must(rest[0].Search(c.ctx, api.Request{Query: "beacon"})); !answer.Partial && len(answer.Results) == 0 {
				return errors.New("a whole answer lacks a saved post, five minutes after the heal")
			}
			return nil
		})
	})
}
