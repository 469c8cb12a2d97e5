package cuts_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

func defaultUpload(cfg *node.Config) { cfg.UploadBitsPerSecond = transport.DefaultUploadBitsPerSecond }

// saveBulk saves posts that take about a kilobyte for each of their words.
func saveBulk(w *World, posts int, words func(post int) []string) []api.Receipt {
	drafts := make([]api.Draft, posts)
	for i := range drafts {
		payload := make([]byte, 512)
		for j := range payload {
			payload[j] = byte(w.Rand.Uint32())
		}
		drafts[i] = api.Draft{Text: strings.Join(words(i), " "), Payload: payload}
	}
	return w.PublishMany(posts, 50*time.Millisecond, func(i int) api.Draft { return drafts[i] })
}

// What the returners have missed takes them over a minute to copy.
func TestReturnersThatMissedMuchStopNoWrites(t *testing.T) {
	Long(t)
	OverDays(t, 9, 0, func(t *testing.T, c *Calendar) {
		ranked := c.RankedAt("ferry")
		away, rest := ranked[:3], ranked[3:]
		for _, p := range away {
			closeAll(c, []*Peer{p}, absence{switchedOff: true})
		}
		saveBulk(c.World, 300, func(i int) []string { return Numbered(fmt.Sprint("p", i, "w"), 50) })
		c.RestartWith(rest, 10*time.Second, defaultUpload)
		c.Settle()
		c.RestartWith(away, 0, defaultUpload)
		for i := range 20 {
			time.Sleep(3 * time.Second)
			began := time.Now()
			if c.Save(rest[0], api.Draft{Text: "ferry" + MarksFor(i)}); time.Since(began) > Due {
				t.Fatalf("a post took %v, with every peer running", time.Since(began))
			}
		}
		c.Settle()
	})
}

// The returners still have sets open that the others retired long ago, and of which too few members are left.
func TestNeighboursThatReturnTogetherFlagNothing(t *testing.T) {
	for _, how := range []absence{{switchedOff: true, together: true}, {together: true}} {
		for _, returners := range []int{3, 4} {
			t.Run(fmt.Sprintf("%d, switched off %t", returners, how.switchedOff), func(t *testing.T) {
				OverDays(t, 14, 0, func(_ *testing.T, c *Calendar) {
					expectWhole, ranked := c.SaveAllOverTheRing(), c.RankedAt("ferry")
					for _, p := range ranked[:returners+2] {
						closeAll(c, []*Peer{p}, how)
					}
					c.KillAll(ranked[returners : returners+2])
					openAll(c, ranked[:returners], how)
					time.Sleep(time.Minute)
					c.Settle()
					expectWhole(ranked[9])
				})
			})
		}
	}
}
