package cuts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// nap lets peers sleep for long enough that their sets re-form.
func nap(c *Calendar, peers []*Peer) {
	closeAll(c, peers, absence{})
	openAll(c, peers, absence{together: true})
	time.Sleep(time.Minute)
}

func TestALossIsMarkedThoughItsRangeHasReformedSince(t *testing.T) {
	OverDays(t, 20, 0, func(_ *testing.T, c *Calendar) {
		_, others, lost := loseThreeReplicas(c)
		nap(c, others[3:8])
		c.AcceptLoss(others)
		expectGap(c, others[10], beacons, api.GapAccepted, lost)
	})
}

// loseAPostAndItsDevice is loseThreeReplicas where nobody is left to send the post again.
func loseAPostAndItsDevice(c *Calendar) (three, others []*Peer, lost api.Receipt) {
	ranked, phone := c.RankedAt("beacon"), c.Phone()
	three, others = ranked[2:5], slices.Concat(ranked[:2], ranked[5:])
	c.Tune = c.SetClock
	c.Save(phone, api.Draft{Text: "hello"})
	dying := append([]*Peer{phone}, three...)
	heal := c.Part(dying, others[:4])
	lost = c.Save(phone, api.Draft{Text: "beacon"})
	c.KillAll(dying)
	heal()
	time.Sleep(2 * time.Minute)
	return three, others, lost
}

func awaitNextEpoch() {
	time.Sleep(time.Until(posting.FirstAt(shard.EpochAt(posting.OrderAt(time.Now())).Last()).Time()) + time.Second)
}

// rush gives "beacon" lanes for the present epoch.
func rush(c *Calendar, writers []*Peer) (hasLanes bool) {
	among := *c.World
	among.Peers = writers
	posts := among.PublishAround(nil, 400, time.Second/60, func(i int) api.Draft {
		return api.Draft{Text: "beacon" + MarksFor(i)}
	})
	return slices.ContainsFunc(posts, func(post api.Receipt) bool {
		return !slices.Equal(c.ReplicasOf(post, "beacon"), c.ReplicasOf(posts[0], "beacon"))
	})
}

// The lanes take over the epoch of the lost post, and its replicas return beyond the holders.
func TestALostPostIsFoundInARangeThatWasHandedOver(t *testing.T) {
	OverDays(t, 14, 0, func(t *testing.T, c *Calendar) {
		awaitNextEpoch()
		three, others, lost := loseAPostAndItsDevice(c)
		c.AcceptLoss(others)
		if !rush(c, others) {
			t.Fatal("the word has no lanes")
		}
		c.JoinAhead("beacon", three[0], others[5], 8)
		openAll(c, three, absence{together: true})
		time.Sleep(time.Minute)
		older := api.Request{Query: "beacon until:" + lost.Time.Add(time.Minute).Format(time.RFC3339)}
		if found := expectGap(c, others[5], older, "", lost).Results; len(found) != 1 || found[0].ID != lost.ID {
			t.Errorf("a whole answer has %d posts, and lacks the one that was lost", len(found))
		}
	})
}
