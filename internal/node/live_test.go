package node_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// stream is what a live search has said so far.
type stream struct {
	mu sync.Mutex
	// shown are the posts that it has given and not taken back, and said its other events.
	shown, said []string
	skips       []api.Event
}

func (w *world) watch(p *peer, query string) *stream {
	s, done := &stream{}, make(chan struct{})
	ctx, cancel := context.WithCancel(w.ctx)
	go func() {
		defer close(done)
		for event, err := range p.Watch(ctx, api.Request{Query: query}) {
			s.mu.Lock()
			switch {
			case errors.Is(err, api.ErrUnavailable):
				s.said = append(s.said, "unavailable")
			case err != nil:
				s.said = append(s.said, err.Error())
			case event.Kind == api.EventPost:
				s.shown = append(s.shown, event.Post.ID)
			case event.Kind == api.EventDeleted:
				s.shown = slices.DeleteFunc(s.shown, func(id string) bool { return id == event.ID })
			case event.Kind == api.EventSkipped:
				s.skips, s.said = append(s.skips, event), append(s.said, string(event.Kind))
			default:
				s.said = append(s.said, string(event.Kind))
			}
			s.mu.Unlock()
		}
	}()
	w.t.Cleanup(func() {
		cancel()
		<-done
	})
	return s
}

func (s *stream) expect(t *testing.T, said string, posts []api.Receipt) {
	t.Helper()
	time.Sleep(15 * time.Second)
	s.mu.Lock()
	defer s.mu.Unlock()
	var want []string
	for _, post := range posts {
		want = append(want, post.ID)
	}
	slices.Sort(want)
	if got := strings.Join(s.said, " "); got != said || !slices.Equal(slices.Sorted(slices.Values(s.shown)), want) {
		t.Fatalf("the stream shows %d posts and said %q; want %d and %q", len(s.shown), got, len(want), said)
	}
}

func TestALiveSearchGivesEveryMatchAndEveryDelete(t *testing.T) {
	inWorld(t, 10, 10000, func(t *testing.T, w *world) {
		follower, author := w.phone(), w.peers[0]
		publish := func(n int, age time.Duration) []api.Receipt {
			return w.publishAround(w.peers[1:], n, 30*time.Millisecond, func(i int) api.Draft {
				return api.Draft{Text: []string{"flood", "quake"}[i%2], Time: time.Now().Add(-age)}
			})
		}
		posts := publish(3, time.Hour)
		time.Sleep(due)
		s := w.watch(follower, "flood OR quake")
		posts = append(posts, publish(130, 0)...)
		s.expect(t, "current", posts)

		// These come below the first page, and so many tombstones travel as marks.
		posts = append(posts, publish(5, time.Minute)...)
		for _, post := range posts[:12] {
			if state := must(author.Delete(w.ctx, post.ID, "")); state != api.Saved {
				t.Fatalf("a delete is %s", state)
			}
		}
		posts = posts[12:]
		s.expect(t, "current", posts)

		offline(follower, true)
		missed := publish(60, 0)
		s.expect(t, "current unavailable", posts)
		offline(follower, false)
		time.Sleep(15 * time.Second)
		s.expect(t, "current unavailable current", append(posts, missed...))
	})
}

// owesNothing checks that every post is shown or said to be skipped, and returns how many are not shown.
func (s *stream) owesNothing(t *testing.T, posts []api.Receipt) (skipped int) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, post := range posts {
		if slices.Contains(s.shown, post.ID) {
			continue
		}
		if skipped++; !slices.ContainsFunc(s.skips, func(e api.Event) bool { return !post.Time.Before(e.Since) && post.Time.Before(e.Until) }) {
			t.Fatalf("the post of %v was dropped in silence; the stream said %v", post.Time, s.said)
		}
	}
	return skipped
}

func TestACrowdOfFollowersLosesNothingInSilence(t *testing.T) {
	inWorld(t, 34, 10000, func(t *testing.T, w *world) {
		var streams []*stream
		for _, p := range w.peers[:18] {
			streams = append(streams, w.watch(p, "#tide"))
		}
		tide := func(int) api.Draft { return api.Draft{Text: "#tide"} }
		steady := w.publishAround(nil, 40, 250*time.Millisecond, tide)
		time.Sleep(due)
		for _, s := range streams {
			if skipped := s.owesNothing(t, steady); skipped > 0 {
				t.Errorf("at four posts a second it skipped %d", skipped)
			}
		}
		flood := w.publishAround(nil, 150, 5*time.Millisecond, tide)
		time.Sleep(due)
		skipped := 0
		for _, s := range streams {
			skipped += s.owesNothing(t, flood)
		}
		if skipped == 0 {
			t.Error("all of them read past the relays")
		}
	})
}
