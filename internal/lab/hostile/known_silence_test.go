package hostile

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// No relay serves a query with dates, so each asks the home for the way. The holders' votes have spent their upload.
func TestKnownBugAHomeThatVotesOnSilentLanesRefusesQueriesWithDates(t *testing.T) {
	simulate(t, 4*relayNetwork, func(w *world) {
		others, first := w.addCrowd(150), w.addCrowd(4*firstReaders)
		w.rules.SmallShards, w.rules.Wide = false, true // before any post is signed
		old := must(w.signerOf(w.writer).Post(time.Now().Add(-24*time.Hour), word))
		handover := shard.Handover{Range: shard.RangeAt(old.ID.Order(), shard.EpochDepth)}
		child := wordShard().Child(handover, old.ID.Order())
		w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: handover})
		w.plant(w.holdersOf(child), shard.Entry{Shard: child, Record: old})
		saved := w.startSilentWord()

		var lacking atomic.Int64
		var searches sync.WaitGroup
		searches.Go(func() {
			paced(len(others), 10*time.Millisecond, func(i int) {
				found, partial := w.pages(others[i], queryOfMoment(old.ID), 1)
				if !slices.Contains(found, old.ID.String()) {
					if lacking.Add(1); !partial {
						w.Error("an answer lacks the post, and is not flagged")
					}
				}
			})
		})
		err := w.lackOfFirstPages(first, saved)
		searches.Wait()
		w.check(err)
		knownbug.Always(w, func() error {
			if lacking.Load() == 0 {
				return nil
			}
			return fmt.Errorf("%d of %d answers lack a saved post", lacking.Load(), len(others))
		})
	})
}

// queryOfMoment asks for the word in the millisecond from a post's date.
func queryOfMoment(id posting.ID) string {
	at := id.Time().UTC()
	return word + " since:" + at.Format(time.RFC3339Nano) + " until:" + at.Add(time.Millisecond).Format(time.RFC3339Nano)
}
