package cuts_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

var laptopSeeds = flag.Uint64("laptops", 3, "the number of communities of twelve laptops")

// The habits of a laptop, in percent of its days.
const skipsADay, getsANewAddress = 15, 20

// community is laptops that are switched off each night. Each start or stop is followed by 45 s of running,
// and the rest of each hour is skipped.
type community struct {
	*Calendar
	habits *rand.Rand
	saved  []string
	tally
}

type tally struct{ searches, flagged, posts, pending int }

func (c *community) configure(cfg *node.Config) {
	c.SetClock(cfg)
	cfg.SpareSocket = func() (transport.PacketConn, error) { return Must(c.Net.Add(HomeLink)).Listen(), nil }
	cfg.Join = nil // a member who starts a peer knows of one that runs
	if i := slices.IndexFunc(c.Peers, func(p *Peer) bool { return p.Up }); i >= 0 {
		cfg.Join = []netip.AddrPort{c.Peers[i].Host.Addr()}
	}
}

func (c *community) liveADay(day, firstHour int) {
	wakes, sleeps := make([]int, len(c.Peers)), make([]int, len(c.Peers))
	for i := range c.Peers {
		if wakes[i], sleeps[i] = 7+c.habits.IntN(3), 20+c.habits.IntN(4); c.habits.IntN(100) < skipsADay {
			wakes[i] = -1
		}
	}
	var story []string
	for hour := firstHour; hour < 24; hour++ {
		for _, i := range c.habits.Perm(len(c.Peers)) {
			switch p := c.Peers[i]; {
			case hour == wakes[i] && !p.Up:
				if story = append(story, fmt.Sprint("+", i)); c.habits.IntN(100) < getsANewAddress {
					p.Host, story = Must(c.Net.Add(HomeLink)), append(story, "(moved)")
				}
				c.Start(p)
			case hour == sleeps[i] && p.Up:
				story = append(story, fmt.Sprint("-", i))
				c.Kill(p)
			default:
				continue
			}
			time.Sleep(45 * time.Second)
		}
		if hour >= 10 && hour < 20 && hour%2 == 0 {
			time.Sleep(3 * time.Minute)
			c.sample(Numbered(fmt.Sprintf("d%dh%dw", day, hour), 12))
		}
		c.RunFor(time.Hour)
		time.Sleep(30 * time.Second)
	}
	c.T.Logf("day %d: %+v so far, after %v", day, c.tally, story)
}

// sample makes one post, and looks for earlier ones.
func (c *community) sample(words []string) {
	author := c.AnyUp()
	receipt, err := author.Publish(c.Ctx, api.Draft{Text: strings.Join(words, " ")})
	time.Sleep(time.Minute)
	if c.posts++; err != nil || Must(author.Receipt(c.Ctx, receipt.ID)).State != api.Saved {
		c.pending++
	} else {
		c.saved = append(c.saved, words...)
		time.Sleep(Due)
	}
	before := c.flagged
	for range 20 {
		word := c.saved[c.Rand.IntN(len(c.saved))]
		answer, err := c.AnyUp().Search(c.Ctx, api.Request{Query: word})
		if c.searches++; err != nil || answer.Partial {
			c.flagged++
		} else if len(answer.Results) != 1 {
			c.T.Errorf("a whole answer for %s has %d results", word, len(answer.Results))
		}
	}
	if c.flagged > before {
		c.T.Log(words[0], c.flagged-before, Must(author.Status(c.Ctx)).Problems)
	}
}

// The baseline follows them down to the last three to sleep, and the next day needs most of those.
func TestKnownBugTwelveLaptopsThatSleepAtNightAreFlaggedByDay(t *testing.T) {
	Long(t)
	var flagged, searches atomic.Int64
	t.Cleanup(func() {
		if 3*flagged.Load() > 2*searches.Load() {
			t.Errorf("%d of %d answers are flagged, which is twice as many as usual", flagged.Load(), searches.Load())
		}
		knownbug.Always(t, func() error {
			if 100*flagged.Load() >= 5*searches.Load() {
				return fmt.Errorf("%d of %d answers by day are flagged", flagged.Load(), searches.Load())
			}
			return nil
		})
	})
	for seed := range *laptopSeeds {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			OverDays(t, 12, seed+1, func(_ *testing.T, days *Calendar) {
				c := &community{Calendar: days, habits: rand.New(rand.NewPCG(seed+1, 0))}
				c.Tune = c.configure
				for day, firstHour := range []int{18, 0, 0, 0} {
					c.liveADay(day+1, firstHour)
				}
				flagged.Add(int64(c.flagged))
				searches.Add(int64(c.searches))
			})
		})
	}
}
