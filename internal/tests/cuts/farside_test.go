package cuts_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/preload"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// prepare starts a network from written stores, which is far quicker than joining.
func prepare(c *Calendar, size int, rules network.Rules) {
	var devices []preload.Device
	for i := range size {
		link := simnet.Link{Delay: 10 * time.Millisecond}
		p := &Peer{Host: Must(c.Net.Add(link)), Disk: simdisk.NewDisk()}
		key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i))
		c.Peers, devices = append(c.Peers, p), append(devices, preload.Device{Key: key, Addr: p.Host.Addr(), Storing: true, Delay: link.Delay})
	}
	prepared := Must(preload.NewNetwork(rules, devices))
	for i, p := range c.Peers {
		st := p.Disk.Open()
		Must(0, errors.Join(prepared.Prepare(st, i), st.Close()))
		c.Start(p)
	}
	c.Settle()
}

// Tables reach about 30 places each way, so no member near the word has ever known the three.
// The post is planted, since whether so thin a side can save one depends on the order in which its members start over.
func TestASidesPostsReachARangeOnTheFarSideOfTheRing(t *testing.T) {
	Long(t)
	OverDays(t, 0, 0, func(t *testing.T, c *Calendar) {
		prepare(c, 136, network.Rules{Rate: c.Rate, Period: time.Minute, Sparse: true})
		plantDuringADayAway(c, c.RankedAt("beacon")[67:70], "beacon")
		if found := c.FindAll(c.AnyUp(), "beacon", 10); len(found) == 0 {
			t.Error("what the three hold is not found")
		}
	})
}

func TestOneThatOnceWasOnASideOfThreeCannotPlantAPostPastTheRate(t *testing.T) {
	Long(t)
	expectOnlyLoans(t, 14, func(c *Calendar) {
		three, _, heal := goOnAlone(c, "beacon")
		c.Kill(three[1])
		c.Kill(three[2])
		heal()
		time.Sleep(3 * time.Minute)
		plantDuringADayAway(c, three[:1], "beacon")
	})
}

// A stored entry shows no admission, and this may be the last copy of a saved post.
func TestKnownBugAReplicaThatIsBackAfterADayBringsAPostThatWasNeverAdmitted(t *testing.T) {
	OverDays(t, 14, 0, func(t *testing.T, c *Calendar) {
		plantDuringADayAway(c, c.RankedAt("beacon")[6:7], "beacon")
		knownbug.Always(t, func() error {
			if len(c.FindAll(c.AnyUp(), "beacon", 10)) > 0 {
				return errors.New("a post that no gate has admitted is found")
			}
			return nil
		})
	})
}
