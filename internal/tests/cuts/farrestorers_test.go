package cuts_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/overlay"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// No replica of the word has known the three, so none can tell by itself whether they were members.
func TestClientsThatOnlyTheirNeighboursKnowBringTheirPost(t *testing.T) {
	Long(t)
	withoutLoans(t, 14, func(c *Calendar) {
		ranked := c.RankedAt("beacon")
		restorers, reader := ranked[9:12], ranked[13]
		for _, p := range restorers {
			c.Kill(p)
			plant(p, "beacon")
		}
		time.Sleep(2 * time.Minute)
		lendingNothing := c.Tune
		c.JoinAhead("beacon", ranked[0], reader, overlay.RoutePeers)
		c.Tune = lendingNothing
		c.RestartWith(c.Peers[len(ranked):], time.Minute, nil)
		c.RestartWith(restorers, 0, func(cfg *node.Config) {
			cfg.ClientOnly, cfg.Join = true, []netip.AddrPort{reader.Host.Addr()}
		})
		if time.Sleep(90 * time.Second); c.WrongAnswers(reader, []string{"beacon"}, 1) > 0 {
			c.T.Fatal("a whole answer lacks what they restore")
		}
		c.KillAll(restorers)
		if time.Sleep(time.Minute); len(c.FindAll(reader, "beacon", 10)) == 0 {
			c.T.Fatal("they have taken it away")
		}
	})
}
