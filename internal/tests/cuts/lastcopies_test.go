package cuts_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// withALargeRange runs a test among sixteen peers, of which seven hold a range that takes minutes to copy.
// It then checks that the peers which are left find all of that range, with no flag.
func withALargeRange(t *testing.T, test func(c *Calendar, holders []*Peer)) {
	Long(t)
	OverDays(t, 16, 0, func(t *testing.T, c *Calendar) {
		ranked := c.RankedAt("ferry")
		elsewhere := func(word string) bool { return c.RankedAt(word)[0] != ranked[0] }
		words := slices.DeleteFunc(Numbered("w", 4000), elsewhere)[:60]
		posts := saveBulk(c.World, 100, func(int) []string { return words })
		c.RestartWith(c.Peers, 8*time.Second, func(cfg *node.Config) { cfg.UploadBitsPerSecond = 200_000 })
		time.Sleep(30 * time.Second)

		test(c, ranked[:7])

		time.Sleep(time.Minute)
		for _, word := range words {
			answer := Must(ranked[15].Search(c.Ctx, api.Request{Query: word, Limit: 1}))
			if time.Sleep(time.Second); answer.Partial || len(answer.Results) == 0 {
				t.Fatalf("%s finds %d posts, partial %t", word, len(answer.Results), answer.Partial)
			}
		}
		whole := func(p *Peer) bool { return p.Up && Must(p.Status(c.Ctx)).Postings >= len(posts)*len(words) }
		if copies := quorum.Count(c.Peers, whole); copies < ring.Quorum {
			t.Errorf("%d peers have the whole range", copies)
		}
	})
}

func TestStoppingEveryHolderOfALargeRangeLosesNothing(t *testing.T) {
	for _, together := range []bool{false, true} {
		t.Run(fmt.Sprint("together ", together), func(t *testing.T) {
			withALargeRange(t, func(c *Calendar, holders []*Peer) { shutDown(c.World, holders, together) })
		})
	}
}

// A killed peer cannot wait, so status must make its operator do so.
func TestKillingEveryHolderOfALargeRangeAsStatusAllowsLosesNothing(t *testing.T) {
	withALargeRange(t, func(c *Calendar, holders []*Peer) {
		for _, p := range holders {
			c.ComesToShow(20*time.Minute, p, api.Storing)
			c.Kill(p)
			time.Sleep(20 * time.Second)
		}
	})
}

func TestACutDoesNotEndAWaitWithLastCopies(t *testing.T) {
	withALargeRange(t, func(c *Calendar, holders []*Peer) {
		time.AfterFunc(5*time.Second, func() {
			for _, p := range holders {
				Offline(p, true)
				time.AfterFunc(2*time.Minute, func() { Offline(p, false) })
			}
		})
		shutDown(c.World, holders, true)
	})
}

func TestHoldersThatAreStoppedDuringACutWaitForItsEnd(t *testing.T) {
	OverDays(t, 16, 0, func(_ *testing.T, c *Calendar) {
		ranked := c.RankedAt("ferry")
		post := c.Save(ranked[15], api.Draft{Text: "ferry"})
		time.Sleep(30 * time.Second)
		time.AfterFunc(3*time.Minute, c.CutOff(ranked[:7]))
		time.Sleep(time.Minute)
		if took := shutDown(c.World, ranked[:7], false); took < 2*time.Minute {
			c.T.Fatalf("all had stopped after %v", took)
		}
		time.Sleep(time.Minute)
		c.Expect("ferry", post)
	})
}

func TestAPeerThatIsCutOffWithNoLastCopyStopsAtOnce(t *testing.T) {
	for _, size := range []int{3, 12} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			InWorld(t, size, 1000, func(t *testing.T, w *World) {
				time.Sleep(30 * time.Second)
				Offline(w.Peers[1], true)
				time.Sleep(time.Minute)
				if took := shutDown(w, w.Peers[1:2], false); took > 5*time.Second {
					t.Errorf("it took %v to stop", took)
				}
			})
		})
	}
}

func TestAPeerThatIsRestartedOnAFullDiskStops(t *testing.T) {
	InWorld(t, 6, 1000, func(t *testing.T, w *World) {
		p := w.Peers[5]
		w.SaveAllOverTheRing()
		w.Kill(p)
		w.Grow(1)
		time.Sleep(time.Minute)
		p.Disk.SetFull(true)
		w.Start(p)
		time.Sleep(Due)
		ctx, cancel := context.WithTimeout(w.Ctx, 30*time.Second)
		defer cancel()
		_ = p.Shutdown(ctx) // it has no room for its tables
		if p.Up = false; ctx.Err() != nil {
			t.Error("it waits for copies that the others have")
		}
	})
}

func TestTheLastPeerStopsThoughItHasMissedFarewells(t *testing.T) {
	for _, size := range []int{3, 5, 7} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			InWorld(t, size, 1000, func(t *testing.T, w *World) {
				last, most := w.Peers[0], size/2+1
				w.Save(last, api.Draft{Text: "ferry"})
				shutDown(w, w.Peers[most:], false)
				w.Restart(last)
				time.Sleep(40 * time.Second)
				shutDown(w, w.Peers[1:most], false)
				ctx, cancel := context.WithTimeout(w.Ctx, Due)
				defer cancel()
				Must(0, last.Shutdown(ctx))
				if last.Up = false; ctx.Err() != nil {
					t.Error("it takes the network's stop for a cut")
				}
			})
		})
	}
}

func TestHoldersThatAreRestartedAndStoppedDuringACutWaitForItsEnd(t *testing.T) {
	OverDays(t, 16, 0, func(_ *testing.T, c *Calendar) {
		ranked := c.RankedAt("ferry")
		post := c.Save(ranked[15], api.Draft{Text: "ferry"})
		time.Sleep(30 * time.Second)
		c.KillAll(ranked[:5])
		time.AfterFunc(2*time.Minute, c.CutOff(ranked[:5]))
		for _, p := range ranked[:5] {
			c.Start(p)
		}
		if took := shutDown(c.World, ranked[:5], true, node.ErrLastCopy); took < time.Minute {
			c.T.Fatalf("all had stopped after %v", took)
		}
		time.Sleep(time.Minute)
		if found := Must(ranked[15].Search(c.Ctx, api.Request{Query: "ferry"})).Results; len(found) != 1 {
			c.T.Errorf("%s is not found", post.ID)
		}
	})
}

// The peer hears nothing, just as in TestAPeerThatIsCutOffWithNoLastCopyStopsAtOnce, where its fellows run on.
func TestAPeerThatReachesNobodyFailsItsStop(t *testing.T) {
	OverDays(t, 16, 0, func(t *testing.T, c *Calendar) {
		ranked := c.RankedAt("ferry")
		c.Save(ranked[1], api.Draft{Text: "ferry"})
		time.Sleep(Due)
		c.KillAll(ranked[:7])
		Offline(ranked[0], true)
		c.Start(ranked[0])
		err := ranked[0].Shutdown(c.Ctx)
		if ranked[0].Up = false; !errors.Is(err, node.ErrLastCopy) {
			t.Errorf("no running peer has the post, and the stop gives %v", err)
		}
	})
}
