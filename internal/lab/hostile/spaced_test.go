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
)

// No set in force loses five voters, but the first does, and those with no copy still list it.
func TestOneDeathAndFourMoreSoonAfterStopNoWrites(t *testing.T) {
	loseOneAndThen(t, 18*time.Second, 30*time.Second, 1, 2, 5, 6)
}

// The dead replica's stretch is joined with the next, which has other votes. A voter with no copy becomes a replica.
func TestWritesResumeAfterOneDeathAndThenThoseOfTheStandbys(t *testing.T) {
	loseOneAndThen(t, 16*time.Second, fencedWithin, 1, 5, 6, 7)
}

// The last voters evict the four in different orders, so each lists sets that no other has named.
func TestWritesResumeAfterOneDeathAndThenThoseOfFourReplicas(t *testing.T) {
	loseOneAndThen(t, 18*time.Second, fencedWithin, 1, 2, 3, 4)
}

func loseOneAndThen(t *testing.T, after, limit time.Duration, ranks ...int) {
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
		w.saveWithin(limit)
		time.Sleep(2 * lease.Term) // that may have been under a lease from before the last eviction
		w.saveWithin(limit / 3)
	})
}
