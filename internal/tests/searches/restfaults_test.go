package searches_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestARestingFeedFollowsAnAuthorWhoIsUnmuted(t *testing.T) {
	InWorld(t, 8, 10000, func(_ *testing.T, w *World) {
		author, phone := w.Peers[0], phoneBehindNAT(w)
		key := speak(w, author)
		Must(0, phone.SetMuted(w.Ctx, key, true))
		s := w.Watch(phone, fmt.Sprintf("from:%s from:%064x", key, 1))
		time.Sleep(time.Minute)
		Must(0, phone.SetMuted(w.Ctx, key, false))
		comesToShow(w, s, w.Save(author, api.Draft{Text: "storm"}), true, Due)
	})
}

// keepInTouch has the phone search for something else, so that it has no reason to doubt its link.
func keepInTouch(r resting) (stop func()) {
	ctx, cancel := context.WithCancel(r.Ctx)
	var searching sync.WaitGroup
	searching.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second / 2) {
			_, _ = r.phone.Search(ctx, api.Request{Query: "calm"})
		}
	})
	return func() {
		cancel()
		searching.Wait()
	}
}

func TestAHolderThatWithholdsTipsDoesNotCoverForTwoSilentOnes(t *testing.T) {
	whileResting(t, 1, func(_ *testing.T, r resting, _ *sync.Map) {
		defer keepInTouch(r)()
		r.Part([]*Peer{r.phone}, r.holders[1:3])
		comesToShow(r.World, r.Stream, r.Save(r.author, api.Draft{Text: "storm"}), true, 30*time.Second)
	})
}

func TestThreeHoldersThatWithholdTipsHoldBackNoNews(t *testing.T) {
	whileResting(t, 3, func(_ *testing.T, r resting, _ *sync.Map) {
		comesToShow(r.World, r.Stream, r.Save(r.author, api.Draft{Text: "storm"}), true, Due)
	})
}

func TestTwoHoldersThatWithholdTipsBesideASilentOneHoldBackNoNews(t *testing.T) {
	whileResting(t, 2, func(_ *testing.T, r resting, _ *sync.Map) {
		defer keepInTouch(r)()
		r.Part([]*Peer{r.phone}, r.holders[2:3])
		comesToShow(r.World, r.Stream, r.Save(r.author, api.Draft{Text: "storm"}), true, Due)
	})
}
