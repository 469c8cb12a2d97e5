package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

func TestThreeReplicasCannotShowADeletedPostPastAnHonestOne(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.corrupt(w.replicas(wordShard())[:ring.Quorum], resurrect())
		w.start()
		saved := w.publish(3)
		w.delete(saved[0])
		time.Sleep(due)
		w.expect(saved[1:])
	})
}
