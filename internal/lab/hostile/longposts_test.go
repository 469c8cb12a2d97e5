package hostile

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

func (w *world) relayPosts(n int, draft func(i int) api.Draft) {
	if err := w.tryRelaying(n, draft); err != nil {
		w.Error(err)
	}
}

// tryRelaying publishes some posts, and returns an error unless relays then serve them to a crowd.
func (w *world) tryRelaying(n int, draft func(i int) api.Draft) error {
	var reads, flagged atomic.Int64
	crowd := w.addCrowd(crowdSize)
	w.corrupt(w.replicas(wordShard())[:1], countReads(wordShard(), &reads))
	w.start()
	for i := range n {
		must(w.writer.Publish(w.ctx, draft(i)))
	}
	time.Sleep(due)
	if found, partial := w.pages(w.reader, word, 1); partial || len(found) != api.DefaultLimit {
		w.Fatalf("a lone search finds %d posts, partial %v", len(found), partial)
	}
	throng(crowd, 2*time.Second, func(by *device) { w.pages(by, word, 1) })
	reads.Store(0)
	throng(crowd, time.Second, func(by *device) {
		if _, partial := w.pages(by, word, 1); partial {
			flagged.Add(1)
		}
	})
	if reads.Load() > 10 || flagged.Load() > 10 {
		return fmt.Errorf("of 83 pages, a replica was asked for %d, and %d were flagged", reads.Load(), flagged.Load())
	}
	return nil
}

// Votes prove only whole runs of ties.
func TestRelaysServeLongPostsOfOneDate(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		at := time.Now().Add(-time.Hour)
		w.relayPosts(50, func(i int) api.Draft {
			return api.Draft{Text: fmt.Sprint(word, " ", strings.Repeat("a", 480), i), Time: at}
		})
	})
}

func largestDraft() api.Draft {
	largest := api.Draft{Text: word + " " + strings.Repeat("\U00010330", 480), Payload: make([]byte, posting.MaxPayload)}
	for i := range text.MaxLabels {
		largest.Labels = append(largest.Labels, fmt.Sprintf("has:%034d", i))
	}
	return largest
}

// affordLargestPosts is needed because the crowd's pages are then more than all relays can send by default.
func (w *world) affordLargestPosts() {
	for _, d := range w.members {
		d.upload = 8_000_000
	}
}

// A usual page of these fits no message.
func TestRelaysServeTheLargestPosts(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		w.affordLargestPosts()
		w.relayPosts(24, func(int) api.Draft { return largestDraft() })
	})
}

func TestRelaysServeTheLargestPostsOfOneDate(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		w.affordLargestPosts()
		at := time.Now().Add(-time.Hour)
		w.relayPosts(50, func(i int) api.Draft {
			draft := largestDraft()
			draft.Time, draft.Payload[0] = at, byte(i)
			return draft
		})
	})
}
