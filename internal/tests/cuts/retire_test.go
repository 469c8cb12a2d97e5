package cuts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// restartAs keeps a peer's seed, which a client needs.
func restartAs(c *Calendar, p *Peer, client bool) {
	c.Kill(p)
	c.Tune = func(cfg *node.Config) { c.SetClock(cfg); cfg.ClientOnly = client }
	c.Start(p)
	c.Tune = c.SetClock
}

func TestAMemberThatBecomesAClientDropsWhatItsReplicasHold(t *testing.T) {
	withoutLoans(t, 7, func(c *Calendar) {
		t := c.T
		ranked := c.RankedAt("beacon")
		leaver, author := ranked[0], ranked[6]
		kept, deleted := c.Save(author, api.Draft{Text: "beacon"}), c.Save(author, api.Draft{Text: "beacon secret"})
		time.Sleep(Due)
		c.Kill(leaver)
		plant(leaver, "lonely")
		restartAs(c, leaver, true)
		Must(author.Delete(c.Ctx, deleted.ID, ""))
		time.Sleep(4 * time.Minute)
		if left, only := Must(leaver.Status(c.Ctx)).Postings, entriesOf(leaver, "lonely"); left != 1 || only != 1 {
			t.Fatalf("it has %d entries, and %d of the one that the replicas lack", left, only)
		}
		c.Expect("beacon", kept)

		restartAs(c, leaver, false)
		c.Settle()
		if entriesOf(leaver, "beacon") == 0 {
			t.Error("it stores again without its shards")
		}
	})
}

func TestAClientThatHasDroppedARangeNoLongerVouchesForIt(t *testing.T) {
	OverDays(t, 7, 0, func(t *testing.T, c *Calendar) {
		ranked := c.RankedAt("beacon")
		leaver, asker := ranked[0], ranked[6]
		self, _ := leaver.Client().Overlay.Self()
		c.Save(asker, api.Draft{Text: "beacon"})
		restartAs(c, leaver, true)
		time.Sleep(4 * time.Minute)
		for _, p := range ranked[1:6] {
			c.Kill(p)
		}
		restartAs(c, leaver, false)
		time.Sleep(Due)
		home := shard.Word("beacon").Shard.Position()
		polled := Must(wire.PollMethod.Call(c.Ctx, asker.Client().Endpoint, self.Peer, wire.Poll{Arc: ring.Arc{From: home - 1, To: home}}))
		if slices.ContainsFunc(polled.Stretches, func(s wire.Stretch) bool { return s.History.Rooted }) {
			t.Error("its history still goes back to the founding")
		}
	})
}
