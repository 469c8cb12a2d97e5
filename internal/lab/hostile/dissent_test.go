package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestTwoLiarsAndALossDoNotStopWritesForEver(t *testing.T) {
	simulate(t, 10, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:2], keepSilent(), []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
			polled, err := c.honest()
			for i := range polled.Stretches {
				polled.Stretches[i].Named = 1
			}
			return polled, err
		})})
		w.start()
		saved := w.publish(1)
		replicas[2].host.Unplug()
		time.Sleep(2 * time.Minute)
		saved = append(w.publish(1), saved...)
		time.Sleep(due)
		if found, _ := w.search(w.reader, word); len(found) != len(saved) {
			w.Fatalf("found %d of %d posts", len(found), len(saved))
		}
	})
}
