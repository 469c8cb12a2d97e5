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
