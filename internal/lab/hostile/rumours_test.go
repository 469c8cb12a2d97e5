package hostile

import (
	"slices"
	"testing"
	"time"
)

// amongThreeRumourers has three members near a word's replicas tell every neighbour that it is evicted.
func amongThreeRumourers(t *testing.T, test func(w *world, honest []*device)) {
	simulate(t, 24, func(w *world) {
		near := w.from(wordShard().Position())
		w.corrupt([]*device{near[5], near[7], near[9]}, voteAgainstLive(), inventEvictions())
		w.start()
		test(w, honestOf(near))
	})
}

// Each new record is shown to the neighbours, so the three can answer every return with another eviction.
func TestThreeLiarsKeepNoNewlyStartedMemberOutOfTheRing(t *testing.T) {
	amongThreeRumourers(t, func(w *world, honest []*device) {
		const tick, catchingUp = 100 * time.Millisecond, 3 * time.Second
		out := make([]time.Duration, len(honest))
		for range 30 * time.Second / tick {
			time.Sleep(tick)
			for i, d := range honest {
				if !d.Client().Overlay.IsMember() {
					out[i] += tick
				}
			}
		}
		if slices.Max(out) > catchingUp {
			w.Errorf("members were out of the ring for %v", out)
		}
		w.saveWithin(5 * time.Second)
	})
}
