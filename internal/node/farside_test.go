package node_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/lab/preload"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/network"
)

// prepare starts a network from written stores, which is far quicker than joining.
func (c *calendar) prepare(size int, rules network.Rules) {
	var devices []preload.Device
	for i := range size {
		link := simnet.Link{Delay: 10 * time.Millisecond}
		p := &peer{host: must(c.net.Add(link)), disk: simdisk.NewDisk()}
		key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i))
		c.peers, devices = append(c.peers, p), append(devices, preload.Device{Key: key, Addr: p.host.Addr(), Storing: true, Delay: link.Delay})
	}
	prepared := must(preload.NewNetwork(rules, devices))
	for i, p := range c.peers {
		st := p.disk.Open()
		must(0, errors.Join(prepared.Prepare(st, i), st.Close()))
		c.start(p)
	}
	c.settle()
}

// Tables reach about 30 places each way, so no member near the word has ever known the three.
// The post is planted, since whether so thin a side can save one depends on the order in which its members start over.
func TestASidesPostsReachARangeOnTheFarSideOfTheRing(t *testing.T) {
	overDays(t, 0, 0, func(t *testing.T, c *calendar) {
		c.prepare(136, network.Rules{Rate: c.rate, Period: time.Minute, Sparse: true})
		c.plantDuringADayAway(c.rankedAt("beacon")[67:70], "beacon")
		if found := c.findAll(c.anyUp(), "beacon", 10); len(found) == 0 {
			t.Error("what the three hold is not found")
		}
	})
}

func TestOneThatReturnsFromASideOfThreeBringsWhatItSaved(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts ", restarts), func(t *testing.T) {
			overDays(t, 14, 0, func(_ *testing.T, c *calendar) {
				author := c.rankedAt("beacon")[13]
				old := c.save(author, api.Draft{Text: "beacon old"})
				three, _, heal := c.goOnAlone("beacon")
				saved := c.save(author, api.Draft{Text: "beacon"})
				must(author.Delete(c.ctx, old.ID, ""))
				c.drain(author)
				c.kill(three[1])
				c.kill(author)
				if time.Sleep(time.Minute); restarts {
					c.kill(three[0])
					c.start(three[0])
				}
				heal()
				time.Sleep(time.Minute)
				c.expect("beacon", saved)
			})
		})
	}
}

// Its companions' word is for one absence. It does not count when the peer leaves again, though they are still lost.
func TestOneThatOnceWasOnASideOfThreeCannotPlantAPostLater(t *testing.T) {
	overDays(t, 14, 0, func(_ *testing.T, c *calendar) {
		three, _, heal := c.goOnAlone("beacon")
		c.kill(three[1])
		c.kill(three[2])
		heal()
		time.Sleep(3 * time.Minute)
		c.plantDuringADayAway(three[:1], "beacon")
		c.expect("beacon")
	})
}

// A stored entry shows no admission, and this may be the last copy of a saved post.
func TestKnownBugAReplicaThatIsBackAfterADayBringsAPostThatWasNeverAdmitted(t *testing.T) {
	overDays(t, 14, 0, func(t *testing.T, c *calendar) {
		c.plantDuringADayAway(c.rankedAt("beacon")[6:7], "beacon")
		knownbug.Always(t, func() error {
			if len(c.findAll(c.anyUp(), "beacon", 10)) > 0 {
				return errors.New("a post that no gate has admitted is found")
			}
			return nil
		})
	})
}
