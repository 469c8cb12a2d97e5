package hostile

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// The survivors held the range at their upgrade, but only that run knows it.
// Without the restarts this is the story of three deaths, whose migration ends.
func TestKnownBugRestartsAfterThreeDeathsKeepTheMigrationFromEnding(t *testing.T) {
	simulate(t, 16, func(w *world) {
		w.rules.Rate, w.rules.Period = 30, time.Minute
		w.plantFirstRelease(1, 0)
		near, far := w.from(w.writersShard().Home), word
		for i := 0; w.from(shard.Word(far).Shard.Home)[0] != near[5]; i++ {
			far = fmt.Sprint("far", i)
		}
		w.start()
		for _, d := range near[:3] {
			d.host.Unplug()
		}
		for _, d := range near[3:8] {
			w.restart(d)
			time.Sleep(8 * time.Second)
		}
		knownbug.Always(w, func() error { return awaitMigration(w, far, func() {}) })
	})
}
