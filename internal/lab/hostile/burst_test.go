package hostile

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// paced begins something n times, a pause apart, and returns when all have ended.
func paced(n int, pause time.Duration, do func(i int)) {
	var all sync.WaitGroup
	defer all.Wait()
	for i := range n {
		all.Go(func() { do(i) })
		time.Sleep(pause)
	}
}

// burst has some devices take turns to publish the word.
func (w *world) burst(by []*device, posts int, pause time.Duration) {
	paced(posts, pause, func(i int) { must(by[i%len(by)].Publish(w.ctx, api.Draft{Text: word})) })
}

// mostLanes returns the widest spread that a replica of the word's home has.
func (w *world) mostLanes() int {
	width := 0
	for _, d := range w.replicas(wordShard()) {
		for _, e := range w.entries(d, wordShard()) {
			width = max(width, e.Handover.Lanes())
		}
	}
	return width
}

// searchLongAfterBurst has one reader search five times a second. Lanes last, so each costs every search a read.
func (w *world) searchLongAfterBurst(posts int) error {
	const searches, pause = 100, 200 * time.Millisecond
	w.start()
	w.burst(w.members, posts, 3*time.Millisecond)
	time.Sleep(80 * time.Second)
	var failed atomic.Int32
	paced(searches, pause, func(int) {
		if answer, err := w.reader.Search(w.ctx, api.Request{Query: word}); err != nil || answer.Partial || len(answer.Results) < api.DefaultLimit {
			failed.Add(1)
		}
	})
	if failed.Load() > 0 {
		return fmt.Errorf("%d of %d searches got no whole page from %d lanes", failed.Load(), searches, w.mostLanes())
	}
	return nil
}

func TestABurstLeavesAWordCheapToSearch(t *testing.T) {
	for posts, lanes := range map[int]int{60: 0, 400: 4} {
		t.Run(fmt.Sprint(posts), func(t *testing.T) {
			simulate(t, 8, func(w *world) {
				w.rules.SmallShards = false
				if w.check(w.searchLongAfterBurst(posts)); w.mostLanes() > lanes {
					w.Errorf("it has %d lanes", w.mostLanes())
				}
			})
		})
	}
}

// The home sees enough of it before writers learn to pass it by, and need not wait for a count of its lanes.
func TestAFlareThatGoesOnGetsSixteenLanesAtOnce(t *testing.T) {
	const lasts, pause = 900 * time.Millisecond, time.Millisecond
	simulate(t, relayNetwork, func(w *world) {
		crowd := w.addCrowd(crowdSize)
		w.start()
		var posting sync.WaitGroup
		defer posting.Wait()
		posting.Go(func() { w.burst(crowd, int(lasts/pause), pause) })
		time.Sleep(lasts)
		if lanes := w.mostLanes(); lanes < 16 {
			w.Errorf("the term has %d lanes", lanes)
		}
	})
}
