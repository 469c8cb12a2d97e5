package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

// restartAs keeps a peer's seed, which a client needs.
func (c *calendar) restartAs(p *peer, client bool) {
	c.kill(p)
	c.tune = func(cfg *node.Config) { c.setClock(cfg); cfg.ClientOnly = client }
	c.start(p)
	c.tune = c.setClock
}

func TestAMemberThatBecomesAClientDropsWhatItsReplicasHold(t *testing.T) {
	overDays(t, 7, 0, func(t *testing.T, c *calendar) {
		ranked := c.rankedAt("beacon")
		leaver, author := ranked[0], ranked[6]
		kept, deleted := c.save(author, api.Draft{Text: "beacon"}), c.save(author, api.Draft{Text: "beacon secret"})
		time.Sleep(due)
		c.kill(leaver)
		leaver.plant("lonely")
		c.restartAs(leaver, true)
		must(author.Delete(c.ctx, deleted.ID, ""))
		time.Sleep(4 * time.Minute)
		if left, only := must(leaver.Status(c.ctx)).Postings, leaver.entriesOf("lonely"); left != 1 || only != 1 {
			t.Fatalf("it has %d entries, and %d of the one that the replicas lack", left, only)
		}
		c.expect("beacon", kept)

		c.restartAs(leaver, false)
		c.settle()
		if leaver.entriesOf("beacon") == 0 {
			t.Error("it stores again without its shards")
		}
	})
}

func TestAClientThatHasDroppedARangeNoLongerVouchesForIt(t *testing.T) {
	overDays(t, 7, 0, func(t *testing.T, c *calendar) {
		ranked := c.rankedAt("beacon")
		leaver, asker := ranked[0], ranked[6]
		self, _ := leaver.Client().Overlay.Self()
		c.save(asker, api.Draft{Text: "beacon"})
		c.restartAs(leaver, true)
		time.Sleep(4 * time.Minute)
		for _, p := range ranked[1:6] {
			c.kill(p)
		}
		c.restartAs(leaver, false)
		time.Sleep(due)
		home := shard.Word("beacon").Shard.Position()
		polled := must(wire.PollMethod.Call(c.ctx, asker.Client().Endpoint, self.Peer, wire.Poll{Arc: ring.Arc{From: home - 1, To: home}}))
		if slices.ContainsFunc(polled.Stretches, func(s wire.Stretch) bool { return s.History.Rooted }) {
			t.Error("its history still goes back to the founding")
		}
	})
}
