package searches_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// flareWidely gives the tag over four lanes for the rest of their epoch, and waits until streams have caught up.
func flareWidely(w *World) {
	w.PublishAround(nil, 300, 7*time.Millisecond, tide)
	now := posting.OrderAt(time.Now())
	pages := w.Peers[0].Client().Survey(w.Ctx, shard.Word("#tide").Shard, now, now, transport.Search, nil)
	if len(pages) == 0 || shard.WidthAt(pages[0].Handovers, now) <= 4 {
		w.T.Fatal("the tag has few lanes")
	}
	time.Sleep(2 * Due)
}

// saveSome saves enough posts of the first peer that many lanes have one.
func saveSome(w *World) (posts []api.Receipt) {
	for range 6 {
		posts = append(posts, w.Save(w.Peers[0], tide(0)))
	}
	return posts
}

// expectReplaced deletes some posts, saves late ones of their dates, and checks that streams tell of both in some time.
func expectReplaced(w *World, olds []api.Receipt, within time.Duration, streams ...*Stream) {
	w.T.Helper()
	count := func(s *Stream, posts []api.Receipt) (shown int) {
		s.Mu.Lock()
		defer s.Mu.Unlock()
		for _, post := range posts {
			if slices.Contains(s.Shown, post.ID) {
				shown++
			}
		}
		return shown
	}
	var late []api.Receipt
	for _, old := range olds {
		late = append(late, w.Save(w.Peers[0], api.Draft{Text: "#tide, late", Time: old.Time.Add(time.Millisecond)}))
	}
	if i := slices.IndexFunc(streams, func(s *Stream) bool { return count(s, olds) < len(olds) }); i >= 0 {
		w.T.Fatalf("stream %d has not given the old posts, and said %v", i, streams[i].Said)
	}
	deleteAll(w, w.Peers[0], olds)
	time.Sleep(within)
	for _, s := range streams {
		if kept, given := count(s, olds), count(s, late); kept > 0 || given < len(late) {
			w.T.Errorf("of %d, a stream shows %d deleted posts and %d late ones", len(olds), kept, given)
		}
	}
}

func TestAStreamGivesLatePostsAndDeletesAmongManyLanes(t *testing.T) {
	Long(t)
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		sleepUntilEpochEndsIn(-time.Second)
		sleepUntilEpochEndsIn(100 * time.Second)
		phone := w.Phone()
		s := w.Watch(phone, "#tide")
		flareWidely(w)
		olds, older := saveSome(w), saveSome(w)
		w.PublishAround([]*Peer{phone}, 1050, 45*time.Millisecond, tide)
		expectReplaced(w, olds, Due, s)

		// It sleeps through the epoch's last posts, which no log names.
		Offline(phone, true)
		last := saveSome(w)
		sleepUntilEpochEndsIn(0)
		time.Sleep(time.Minute)
		Offline(phone, false)
		time.Sleep(2 * Due)
		expectReplaced(w, slices.Concat(older, last), Due, s)
		s.Mu.Lock()
		defer s.Mu.Unlock()
		if slices.ContainsFunc(s.Skips, func(skip api.Event) bool { return !skip.Until.Before(olds[0].Time) }) {
			t.Errorf("it has skipped dates after the flare, and said %v", s.Said)
		}
	})
}

func TestACrowdHearsOfLatePostsAndDeletesAmongManyLanes(t *testing.T) {
	Long(t)
	InWorld(t, 34, 10000, func(_ *testing.T, w *World) {
		sleepUntilEpochEndsIn(-time.Second)
		flareWidely(w)
		var streams []*Stream
		for _, p := range w.Peers[1:25] {
			streams = append(streams, w.Watch(p, "#tide"))
		}
		time.Sleep(Due)
		olds := saveSome(w)
		w.PublishAround(nil, 130, 250*time.Millisecond, tide)
		expectReplaced(w, olds, Due, streams...)
	})
}
