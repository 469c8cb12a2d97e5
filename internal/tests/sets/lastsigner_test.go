package sets_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

// Two stand-ins sign a hand-over with the founder while two members are off, and crash before those return.
func TestAHandoverOutlivesTwoStandInsThatSignedIt(t *testing.T) {
	OverDays(t, 3, 0, func(t *testing.T, c *Calendar) {
		writer, reader := c.AddOutsider(), c.AddOutsider()
		c.Tune = func(cfg *node.Config) {
			c.SetClock(cfg)
			cfg.SpareSocket = func() (transport.PacketConn, error) { return Must(c.Net.Add(HomeLink)).Listen(), nil }
		}
		for _, member := range c.Peers[1:3] {
			c.Kill(member)
			time.Sleep(time.Minute)
			c.Grow(1)
			time.Sleep(time.Minute)
		}
		c.Kill(c.Peers[3]) // whom the second member has met
		time.Sleep(time.Minute)
		c.Grow(1)
		time.Sleep(time.Minute)
		posts := flare(c.World, writer, func() {})
		time.Sleep(drainTime)
		c.KillAll([]*Peer{writer, c.Peers[4], c.Peers[5]})
		time.Sleep(time.Minute)
		c.Start(c.Peers[1])
		c.Start(c.Peers[2])
		time.Sleep(time.Minute)
		c.Retire(c.Peers[:3], c.Peers[3:])
		neverSilentlyShort(c.World, reader, "flare", len(posts), 3*time.Minute)
		t.Log(holdersOfHandovers(c.World, shard.Word("flare").Shard), "of three have the lanes")
		c.RunFor(25 * time.Hour)
		neverSilentlyShort(c.World, c.Peers[1], "flare", len(posts), 3*time.Minute)
		c.AcceptLoss(c.Peers[:3])
		c.ExpectTied("flare", posts, 100)
	})
}
