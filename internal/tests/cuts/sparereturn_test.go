package cuts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// A member is pushed out of a range and leaves with its spare copy. Then all of the range's holders die.
func TestWhatAMemberRestoresAfterADayAwayIsFlagged(t *testing.T) {
	Long(t)
	OverDays(t, 14, 0, func(t *testing.T, c *Calendar) {
		ranked, writer := c.RankedAt("beacon"), c.AddOutsider()
		spare, reader := ranked[overlay.RoutePeers-1], ranked[13]
		post := c.Save(writer, api.Draft{Text: "beacon"})
		time.Sleep(Due)
		c.Kill(writer)
		c.Peers = slices.DeleteFunc(c.Peers, func(p *Peer) bool { return p == writer })
		c.JoinAhead("beacon", spare, reader, overlay.RoutePeers+1)
		time.Sleep(time.Minute)
		c.Kill(spare)
		time.Sleep(time.Minute)
		holders := c.RankedAt("beacon")[:overlay.RoutePeers]
		c.KillAll(holders)
		time.Sleep(2 * time.Minute)
		c.RunFor(25 * time.Hour)
		time.Sleep(3 * time.Minute)

		openAll(c, []*Peer{spare}, absence{together: true})
		time.Sleep(3 * Due)
		for began := time.Now(); time.Since(began) < 4*time.Minute; time.Sleep(2 * time.Second) {
			if c.WrongAnswers(reader, []string{"beacon"}, 1) > 0 {
				t.Fatalf("after %v a whole answer lacks the post", time.Since(began))
			}
		}
		// The dead may have held more than the spare copy, so the mark stays.
		if found := expectGap(c, reader, beacons, api.GapLost, post).Results; len(found) != 1 || found[0].ID != post.ID {
			t.Errorf("%d posts are found", len(found))
		}
	})
}
