package hostile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// No set in force loses five voters, but the first does, and those with no copy still list it.
func TestOneDeathAndFourMoreSoonAfterStopNoWrites(t *testing.T) {
	if err := loseOneAndThen(t, 18*time.Second, 1, 2, 5, 6); err != nil {
		t.Fatal(err)
	}
}

// The dead replica's stretch is joined with the next, which has other votes. A voter with no copy becomes a replica.
func TestKnownBugOneDeathAndThenThoseOfTheStandbysStopWrites(t *testing.T) {
	knownbug.InOneOf(t, 8, func(t *testing.T) error { return loseOneAndThen(t, 16*time.Second, 1, 5, 6, 7) })
}

// The last voters evict the four in different orders, so each lists sets that no other has named.
func TestKnownBugOneDeathAndThenThoseOfFourReplicasStopWrites(t *testing.T) {
	knownbug.InOneOf(t, 8, func(t *testing.T) error { return loseOneAndThen(t, 18*time.Second, 1, 2, 3, 4) })
}

func loseOneAndThen(t *testing.T, after time.Duration, ranks ...int) (stuck error) {
	inLargeNetwork(t, func(w *world, voters []*device) {
		w.start()
		var words []string // so many in the range that new standbys put off their copies
		for i := 0; len(words) < 100; i++ {
			if next := fmt.Sprint("filler", i); w.from(shard.Word(next).Shard.Position())[0] == voters[0] {
				words = append(words, next)
			}
		}
		for some := range slices.Chunk(words, 20) {
			must(w.writer.Publish(w.ctx, api.Draft{Text: strings.Join(some, " ")}))
		}
		voters[0].host.Unplug()
		time.Sleep(after)
		w.publish(1)
		for _, rank := range ranks {
			voters[rank].host.Unplug()
		}
		time.Sleep(10 * time.Second)
		if _, stuck = w.trySaveWithin(30 * time.Second); stuck == nil {
			time.Sleep(2 * lease.Term) // that may have been under a lease from before the last eviction
			_, stuck = w.trySaveWithin(10 * time.Second)
		}
	})
	return stuck
}
