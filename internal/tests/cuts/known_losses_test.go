package cuts_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// crash kills the last peers of a settled network together, and waits for three times as long as flags may last.
func crash(w *World, n int) (left []*Peer) {
	time.Sleep(time.Minute)
	left = w.Peers[:len(w.Peers)-n]
	for _, p := range w.Peers[len(left):] {
		w.Kill(p)
	}
	time.Sleep(3 * time.Minute)
	return left
}

func flagsEveryAnswer(w *World, reader *Peer) error {
	for _, word := range Numbered("word", 20) {
		if !Must(reader.Search(w.Ctx, api.Request{Query: word})).Partial {
			return nil
		}
	}
	return errors.New("20 of 20 answers are flagged, three minutes after the loss")
}

func TestKnownBugLosingFiveOfTwelveAtOnceFlagsEveryAnswer(t *testing.T) {
	InWorld(t, 12, 1000, func(t *testing.T, w *World) {
		left := crash(w, 5)
		knownbug.Always(t, func() error { return flagsEveryAnswer(w, left[0]) })
	})
}

func TestKnownBugLosingTwoThirdsAtOnceStopsWrites(t *testing.T) {
	InWorld(t, 15, 1000, func(t *testing.T, w *World) {
		left := crash(w, 10)
		post := Must(left[0].Publish(w.Ctx, api.Draft{Text: "storm"}))
		time.Sleep(2 * time.Minute)
		knownbug.Always(t, func() error {
			if Must(left[0].Receipt(w.Ctx, post.ID)).State == api.Pending {
				return errors.New("five peers cannot save a post, five minutes after the other ten crashed")
			}
			return nil
		})
	})
}

// These stops look like the first of the whole network's, so the last three do not wait to be replaced.
func TestKnownBugStoppingTwoThirdsFlagsSomeAnswers(t *testing.T) {
	InWorld(t, 15, 1000, func(t *testing.T, w *World) {
		time.Sleep(time.Minute)
		shutDown(w, w.Peers[5:], false)
		time.Sleep(3 * time.Minute)
		flagged := func(word string) bool { return Must(w.Peers[0].Search(w.Ctx, api.Request{Query: word})).Partial }
		knownbug.Always(t, func() error {
			if slices.ContainsFunc(Numbered("word", 40), flagged) {
				return errors.New("an answer is flagged, three minutes after the stops")
			}
			return nil
		})
	})
}

// The operator goes by the peers' roles, and ends each old peer at once, as Close, a kill or the second release does.
func TestKnownBugReplacingMachinesQuicklyFlagsEveryAnswer(t *testing.T) {
	knownbug.Seldom(t, 300, func(t *testing.T) (bug error) {
		InWorld(t, 5, 1000, func(_ *testing.T, w *World) {
			time.Sleep(30 * time.Second)
			for _, old := range w.Peers {
				seed := w.Peers[len(w.Peers)-1].Host.Addr()
				w.Tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{seed} }
				added := w.Add()
				for waited := 0; waited < 150 && Must(added.Status(w.Ctx)).Role != api.Storing; waited++ {
					time.Sleep(200 * time.Millisecond)
				}
				Must(0, old.Close())
				old.Up = false
			}
			time.Sleep(3 * time.Minute)
			bug = flagsEveryAnswer(w, w.AnyUp())

			w.Retire(w.Peers[5:], w.Peers[:5])
			w.Settle()
			w.Save(w.AnyUp(), api.Draft{Text: "storm"})
		})
		return bug
	})
}
