package hostile

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const broughtPosts = 300

// breakOffACopy has three returners show posts that only they have, and go when the replicas have fetched a few.
func (w *world) breakOffACopy() {
	w.rules.Rate, w.rules.Period = 1, time.Hour // or loans would bring them first
	returners := w.from(wordShard().Position())[8:11]
	for i := range broughtPosts {
		post := must(w.writersKey().Post(time.Now().Add(-time.Hour-time.Duration(i)*time.Second), word))
		w.plantFromOwnSide(returners, shard.Entry{Shard: wordShard(), Record: post})
	}
	for _, d := range returners {
		var served sync.Map
		d.rash = true
		w.corrupt([]*device{d}, shun(transport.ErrBusy, func(c anyCall) bool {
			_, again := served.Swap(c.from.ID, true)
			return again
		}, wire.FetchMethod.Code))
	}
	w.start()
	time.Sleep(due)
	setState(returners, simnet.Asleep)
}

func TestKnownBugThreeReturnersThatBreakOffKeepARangeFlagged(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.breakOffACopy()
		time.Sleep(3 * time.Minute)
		knownbug.Always(w.T, func() error {
			if _, partial := w.search(w.reader, word); partial {
				return errors.New("the word is flagged three minutes later")
			}
			return nil
		})
	})
}

func TestKnownBugThePostsOfReturnersThatDieWhileTheyAreCopiedAreLackingWithNoFlag(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.breakOffACopy()
		if _, partial := w.search(w.reader, word); !partial {
			w.Fatal("the replicas do not await the posts")
		}
		time.Sleep(46 * time.Minute)
		knownbug.Always(w.T, func() error {
			if found, partial := w.pages(w.reader, word, broughtPosts); !partial && len(found) < broughtPosts {
				return fmt.Errorf("whole pages have %d of %d posts", len(found), broughtPosts)
			}
			return nil
		})
	})
}
