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
	ranked := c.RankedAt("beacon")
	three, others = ranked[2:5], slices.Concat(ranked[:2], ranked[5:])
	lost = loseWith(c, three, others[:4])
	time.Sleep(2 * time.Minute)
	return three, others, lost
}

// loseWith saves a post of "beacon" that only three replicas hear of, and kills those and its device.
func loseWith(c *Calendar, three, otherHolders []*Peer) api.Receipt {
	phone := c.Phone()
	c.Tune = c.SetClock
	c.Save(phone, api.Draft{Text: "hello"})
	dying := append([]*Peer{phone}, three...)
	heal := c.Part(dying, otherHolders)
	lost := c.Save(phone, api.Draft{Text: "beacon"})
	c.KillAll(dying)
	heal()
	return lost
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

// The stand-ins give up on holders that were still waiting for the first three.
func TestALossThatIsFoundLeavesAnEarlierDoubt(t *testing.T) {
	OverDays(t, 24, 0, func(_ *testing.T, c *Calendar) {
		ranked := c.RankedAt("beacon")
		holders, rest := ranked[3:10], ranked[10:]
		lost := loseWith(c, ranked[:3], holders[:4])
		time.Sleep(80 * time.Second)
		c.KillAll(holders)
		time.Sleep(time.Minute)
		c.AcceptLoss(rest)
		for _, p := range holders {
			c.Start(p)
			time.Sleep(12 * time.Second)
		}
		time.Sleep(30 * time.Second)
		answer := Must(rest[5].Search(c.Ctx, beacons))
		if until, _ := answer.Gap(); until.Before(lost.Time) {
			c.T.Errorf("the answer is partial %t, with a gap until %v", answer.Partial, until)
		}
	})
}

// slowAtBoot is how far behind machines with no battery clock start, until a time server sets them.
const slowAtBoot = 20 * time.Minute

// loseAPostAndBootSlow cuts everybody's power. It returns the survivors, and a search that only the lost post matches.
func loseAPostAndBootSlow(c *Calendar) (left []*Peer, since api.Request, lost api.Receipt) {
	c.RunFor(time.Hour)
	ranked, phone := c.RankedAt("beacon"), c.Phone()
	c.Tune = c.SetClock
	c.RestartWith([]*Peer{phone}, Due, ClientOnly)
	c.Save(phone, api.Draft{Text: "hello", Time: time.Now()})
	heal := c.Part(append([]*Peer{phone}, ranked[:3]...), ranked[3:])
	lost = c.Save(phone, api.Draft{Text: "beacon"})
	c.KillAll(c.Peers)
	heal()
	c.SuspendFor(-slowAtBoot)
	c.RestartWith(ranked[3:], 0, nil)
	time.Sleep(75 * time.Second)
	return ranked[3:], api.Request{Query: "beacon since:" + lost.Time.Add(-time.Minute).Format(time.RFC3339)}, lost
}

func TestAGapThatSlowClocksHaveDatedMovesOnWithThem(t *testing.T) {
	OverDays(t, 10, 0, func(_ *testing.T, c *Calendar) {
		left, since, lost := loseAPostAndBootSlow(c)
		c.SuspendFor(slowAtBoot)
		time.Sleep(time.Minute)
		expectGap(c, left[4], since, api.GapUnreachable, lost)
	})
}
