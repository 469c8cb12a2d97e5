package searches_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestALiveSearchGivesEveryMatchAndEveryDelete(t *testing.T) {
	InWorld(t, 10, 10000, func(t *testing.T, w *World) {
		follower, author := w.Phone(), w.Peers[0]
		publish := func(n int, age time.Duration) []api.Receipt {
			return w.PublishAround(w.Peers[1:], n, 30*time.Millisecond, func(i int) api.Draft {
				return api.Draft{Text: []string{"flood", "quake"}[i%2], Time: time.Now().Add(-age)}
			})
		}
		posts := publish(3, time.Hour)
		time.Sleep(Due)
		s := w.Watch(follower, "flood OR quake")
		posts = append(posts, publish(130, 0)...)
		s.Expect(t, "current", posts)

		// These come below the first page, and so many tombstones travel as marks.
		posts = append(posts, publish(5, time.Minute)...)
		for _, post := range posts[:12] {
			if state := Must(author.Delete(w.Ctx, post.ID, "")); state != api.Saved {
				t.Fatalf("a delete is %s", state)
			}
		}
		posts = posts[12:]
		s.Expect(t, "current", posts)

		Offline(follower, true)
		missed := publish(60, 0)
		s.Expect(t, "current unavailable", posts)
		Offline(follower, false)
		time.Sleep(15 * time.Second)
		s.Expect(t, "current unavailable current", append(posts, missed...))
	})
}

// owesNothing checks that every post is shown or said to be skipped, and returns how many are not shown.
func owesNothing(s *Stream, t *testing.T, posts []api.Receipt) (skipped int) {
	t.Helper()
	s.Mu.Lock()
	defer s.Mu.Unlock()
	for _, post := range posts {
		if slices.Contains(s.Shown, post.ID) {
			continue
		}
		if skipped++; !slices.ContainsFunc(s.Skips, func(e api.Event) bool { return !post.Time.Before(e.Since) && post.Time.Before(e.Until) }) {
			t.Fatalf("the post of %v was dropped in silence; the stream said %v", post.Time, s.Said)
		}
	}
	return skipped
}

func TestACrowdOfFollowersLosesNothingInSilence(t *testing.T) {
	Long(t)
	InWorld(t, 34, 10000, func(t *testing.T, w *World) {
		var streams []*Stream
		for _, p := range w.Peers[:18] {
			streams = append(streams, w.Watch(p, "#tide"))
		}
		tide := func(int) api.Draft { return api.Draft{Text: "#tide"} }
		steady := w.PublishAround(nil, 40, 250*time.Millisecond, tide)
		time.Sleep(Due)
		for _, s := range streams {
			if skipped := owesNothing(s, t, steady); skipped > 0 {
				t.Errorf("at four posts a second it skipped %d", skipped)
			}
		}
		skipped := 0
		for size := 150; skipped == 0 && size <= 600; size *= 2 { // they may keep up with a small flood
			flood := w.PublishAround(nil, size, 5*time.Millisecond, tide)
			time.Sleep(Due)
			for _, s := range streams {
				skipped += owesNothing(s, t, flood)
			}
		}
		if skipped == 0 {
			t.Error("all of them read past the relays")
		}
	})
}
