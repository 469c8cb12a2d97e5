package cuts_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// withLostHolders runs a test after the death of all holders of "ferry", whose range takes a thin link minutes to send.
// It must bring one of them back. The peers that are left afterwards must find all of the range.
func withLostHolders(t *testing.T, test func(c *Calendar, holders, others []*Peer)) {
	OverDays(t, 20, 0, func(t *testing.T, c *Calendar) {
		ranked := c.RankedAt("ferry")
		elsewhere := func(word string) bool { return c.RankedAt(word)[0] != ranked[0] }
		words := slices.DeleteFunc(Numbered("w", 4000), elsewhere)[:20]
		posts := saveBulk(c.World, 40, func(int) []string { return words })
		time.Sleep(Due)
		c.KillAll(ranked[:7])
		time.Sleep(2 * time.Minute)

		test(c, ranked[:7], ranked[7:])

		time.Sleep(time.Minute)
		for _, word := range words {
			found := Must(ranked[15].Search(c.Ctx, api.Request{Query: word, Limit: api.MaxLimit})).Results
			if time.Sleep(time.Second); len(found) != len(posts) {
				t.Fatalf("%s finds %d of %d posts", word, len(found), len(posts))
			}
		}
	})
}

// returnAndStop signals a peer on a thin link as soon as it stores.
func returnAndStop(c *Calendar, p *Peer) {
	c.Tune = func(cfg *node.Config) {
		c.SetClock(cfg)
		cfg.UploadBitsPerSecond = 200_000
	}
	c.Start(p)
	c.Eventually("it stores", func() bool { return Must(p.Status(c.Ctx)).Role == api.Storing })
	isShortage := func(p api.Problem) bool { return p.Code == "short_of_copies" }
	if !slices.ContainsFunc(Must(p.Status(c.Ctx)).Problems, isShortage) {
		c.T.Error("its status does not say that others lack its posts")
	}
	shutDown(c.World, []*Peer{p}, false)
}

func TestAReturnerDoesNotStopWithTheLastCopyOfAnAcceptedLoss(t *testing.T) {
	withLostHolders(t, func(c *Calendar, holders, others []*Peer) {
		c.AcceptLoss(others)
		returnAndStop(c, holders[0])
	})
}

func TestAReturnerThatIsNoHolderDoesNotStopWithTheLastCopy(t *testing.T) {
	withLostHolders(t, func(c *Calendar, holders, others []*Peer) {
		c.JoinAhead("ferry", holders[4], others[5], 7)
		returnAndStop(c, holders[4])
	})
}

func TestAClientFailsItsStopUntilItHasRestoredItsLastCopies(t *testing.T) {
	OverDays(t, 14, 0, func(t *testing.T, c *Calendar) {
		three, others, lost := loseAPostAndItsDevice(c)
		c.AcceptLoss(others)
		c.Tune = ClientOnly
		client := three[0]
		c.Start(client)
		time.Sleep(Due)
		err := client.Shutdown(c.Ctx)
		if client.Up = false; !errors.Is(err, node.ErrLastCopy) {
			t.Errorf("no running peer has the post, and the stop gives %v", err)
		}
		c.Start(client)
		time.Sleep(6 * time.Minute)
		shutDown(c.World, []*Peer{client}, false)
		if found := expectGap(c, others[5], beacons, api.GapAccepted, lost).Results; len(found) != 1 {
			t.Errorf("%d posts are found", len(found))
		}
	})
}
