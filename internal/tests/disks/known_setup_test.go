package disks_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func TestKnownBugAFoundersSecondNetworkIsWholeUntilOldMembersCall(t *testing.T) {
	OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
		founder := refound(c)
		c.Part([]*Peer{founder}, c.Peers[1:]) // so that no old member calls
		c.Grow(2)
		time.Sleep(Due)
		knownbug.Always(t, func() error {
			if c.WrongAnswers(founder, []string{"fete"}, 1) > 0 {
				return errors.New("a whole answer lacks a post of the first network")
			}
			return nil
		})
	})
}

// TestCallsFromAnotherNetworkDoNotStopATrueFounder has one socket.
func TestKnownBugAStrangerWithTwoSocketsFlagsANewNetwork(t *testing.T) {
	InWorld(t, 1, 1000, func(t *testing.T, w *World) {
		founder, _ := w.Peers[0].Client().Overlay.Self()
		w.Tune = func(cfg *node.Config) { cfg.Join = nil }
		for range 2 {
			stranger := w.Add().Client().Endpoint
			go func() { _, _ = overlay.PingMethod.Call(w.Ctx, stranger, founder.Peer, overlay.Empty{}) }()
		}
		time.Sleep(Due)
		w.Kill(w.Peers[1])
		w.Kill(w.Peers[2])
		w.Tune = nil
		w.Grow(4)
		w.Save(w.Peers[0], api.Draft{Text: "fete"})
		time.Sleep(5 * time.Minute)
		knownbug.Always(t, func() error {
			if answer := Must(w.Peers[0].Search(w.Ctx, api.Request{Query: "fete"})); answer.Lost {
				return errors.New("an answer is flagged for a loss that never was")
			}
			return nil
		})
	})
}

// On a private network a place follows from the key alone, so nothing keeps a word's holders apart.
func TestKnownBugOneMachineHasEveryCopyOfASavedPost(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		shareMachine(w, 10)
		other := w.Add()
		w.Settle()
		time.Sleep(time.Minute)
		words := Numbered("beacon", 1000)
		i := slices.IndexFunc(words, func(word string) bool {
			return !slices.Contains(w.HoldersOf(shard.Word(word).Shard), other)
		})
		if i < 0 {
			t.Fatal("the other machine holds every word")
		}
		post := Must(w.Peers[0].Publish(w.Ctx, api.Draft{Text: words[i]}))
		time.Sleep(Due)
		knownbug.Always(t, func() error {
			post = Must(w.Peers[0].Receipt(w.Ctx, post.ID))
			if post.State == api.Saved && !slices.Contains(w.ReplicasOf(post, words[i]), other) {
				return errors.New("a post is saved on one machine alone, though the network has two")
			}
			return nil
		})
	})
}
