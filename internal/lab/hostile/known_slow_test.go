package hostile

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// No relay serves them, so each reads every lane, and some members hold eleven.
func TestKnownBugManyQueriesWithDatesSwampTheHoldersOfManyLanes(t *testing.T) {
	knownbug.InOneOf(t, 3, func(t *testing.T) (bug error) {
		simulate(t, 4*relayNetwork, func(w *world) {
			readers := w.addCrowd(150)
			saved := w.startSilentWord()
			var lacking atomic.Int64
			paced(len(readers), 2*time.Millisecond, func(i int) {
				found, partial := w.pages(readers[i], queryOfMoment(must(posting.ParseID(saved[i]))), 1)
				if !slices.Contains(found, saved[i]) {
					if lacking.Add(1); !partial {
						w.Error("an answer lacks the post, and is not flagged")
					}
				}
			})
			if lacking.Load() > 0 {
				bug = fmt.Errorf("%d of %d answers lack their post", lacking.Load(), len(readers))
			}
		})
		return bug
	})
}

func TestKnownBugPostsWaitWhereAllDisksAreSlow(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.start()
		for _, d := range w.members {
			d.disk.SetSyncDelay(3 * time.Second)
			defer d.disk.SetSyncDelay(0)
		}
		id := must(w.writer.Publish(w.ctx, api.Draft{Text: word})).ID
		time.Sleep(due / 2)
		knownbug.Always(w.T, func() error {
			if must(w.writer.Receipt(w.ctx, id)).State == api.Saved {
				return nil
			}
			return errors.New("a post is pending after 7 s")
		})
		time.Sleep(time.Minute)
		if state := must(w.writer.Receipt(w.ctx, id)).State; state != api.Saved {
			w.Errorf("a minute later it is %s", state)
		}
	})
}
