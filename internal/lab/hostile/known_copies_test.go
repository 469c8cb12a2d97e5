package hostile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// Two replicas and both standbys leave, so nobody else has a copy of the range.
func TestKnownBugACopyOnDemandTakesOverAMinute(t *testing.T) {
	simulate(t, 16, func(w *world) {
		holders := w.from(wordShard().Position())
		signer := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}.WithPayload(make([]byte, 512))
		for i, words := 0, 0; words < 10; i++ {
			term := fmt.Sprint("word", i)
			home := shard.Word(term).Shard
			if w.replicas(home)[0] != holders[0] {
				continue
			}
			entries := make([]shard.Entry, shard.SmallCapacity/2)
			for n := range entries {
				entries[n] = shard.Entry{Shard: home, Record: must(signer.Post(time.Now().Add(-time.Duration(n+1)*time.Hour), term+strings.Repeat(" .", 200)))}
			}
			w.plant(holders[:7], entries...)
			words++
		}
		w.start()
		time.Sleep(due)
		for _, d := range slices.Concat(holders[:2], holders[5:7]) {
			d.host.Unplug()
		}
		copies := func() int {
			return quorum.Count(slices.Concat(holders[2:5], holders[7:]), func(d *device) bool {
				_, serving := d.Serving(wordShard().Position())
				return serving
			})
		}
		began := time.Now()
		for copies() < ring.Replicas && time.Since(began) < 10*time.Minute {
			time.Sleep(time.Second)
		}
		knownbug.Always(w.T, func() error {
			if took := time.Since(began); took > time.Minute {
				return fmt.Errorf("five copies of 20 MB were back after %v", took)
			}
			return nil
		})
	})
}
