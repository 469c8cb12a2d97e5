package hostile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// addWritersBeyondAHome cuts the upload of the word's home, so that a small crowd is more than it can bear.
func (w *world) addWritersBeyondAHome() []*device {
	for _, d := range w.from(wordShard().Position())[:10] {
		d.upload = 200_000
	}
	return w.addCrowd(crowdSize)
}

// flareIsSaved has a crowd post the word 125 times a second. The home has the first half to spread it.
func (w *world) flareIsSaved(crowd []*device, posts int) error {
	const pause = 8 * time.Millisecond
	pending, ids := make([]bool, posts), make([]string, posts)
	paced(posts, pause, func(i int) {
		by := crowd[i%len(crowd)]
		id := must(by.Publish(w.ctx, api.Draft{Text: word})).ID
		ids[i] = id
		time.Sleep(due)
		// A receipt would add a read of the author's shard to each post.
		pending[i] = slices.ContainsFunc(must(by.Pending(w.ctx)), func(p api.PendingWrite) bool { return p.ID == id })
	})
	if n := quorum.Count(pending[posts/2:], func(is bool) bool { return is }); n > 0 {
		return fmt.Errorf("%d of the last %d posts stayed pending, with %d lanes", n, posts/2, w.mostLanes())
	}
	for i := posts / 2; i < posts; i++ {
		if state := must(crowd[i%len(crowd)].Receipt(w.ctx, ids[i])).State; state != api.Saved {
			return fmt.Errorf("a post has left the outbox, and is %s", state)
		}
	}
	return nil
}

// split cuts off two of every five members, which flags every range.
func (w *world) split() {
	var lost []*device
	for i, d := range w.from(wordShard().Position()) {
		if i%5 >= 3 {
			lost = append(lost, d)
		}
	}
	w.cutOff(lost)
}

func TestFlaggedLanesSaveAHotTermsPosts(t *testing.T) {
	simulate(t, 60, func(w *world) {
		w.rules.Period = time.Minute // a flagged gate admits nothing in the period in which it resumed
		crowd := w.addWritersBeyondAHome()
		w.start()
		w.split()
		time.Sleep(3 * time.Minute)
		if _, partial := w.search(w.reader, word); !partial {
			w.Fatal("the split flags nothing")
		}
		w.check(w.flareIsSaved(crowd, 1200))
	})
}

func TestATermWithTheMostLanesFallsSilentAndFlaresAgain(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		crowd := w.addWritersBeyondAHome()
		sleepInto(0)
		w.plantLanes(time.Now(), []spell{{shard.MaxWidth, 1, 0}})
		w.start()
		time.Sleep(cooledIn)
		w.check(w.flareIsSaved(crowd, 2000))
	})
}

func TestFlaggedLanesSaveAHotTermsPostsJustAfterAPause(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		w.rules.Period = 10 * time.Second
		crowd := w.addWritersBeyondAHome()
		sleepInto(30 * time.Second)
		w.start()
		w.split()
		time.Sleep(40 * time.Second)
		setAll(w.members, simnet.Frozen)
		time.Sleep(20 * time.Second)
		setAll(w.members, simnet.Awake)
		time.Sleep(25 * time.Second)
		if w.check(w.flareIsSaved(crowd, 1200)); w.mostLanes() == 0 {
			w.Error("the term got no lanes")
		}
	})
}
