package world

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// FindAll pages through a search, which must never be partial, and returns the ids.
func (w *World) FindAll(p *Peer, query string, limit int) (ids []string) {
	w.T.Helper()
	for request := (api.Request{Query: query, Limit: limit}); ; {
		answer := Must(p.Search(w.Ctx, request))
		if answer.Partial || answer.Next != nil && len(answer.Results) != limit {
			w.T.Fatalf("%q after %d results: partial %v, %d results, shards %+v", query, len(ids), answer.Partial, len(answer.Results), answer.Shards)
		}
		for _, post := range answer.Results {
			ids = append(ids, post.ID)
		}
		if answer.Next == nil {
			return ids
		}
		request.Cursor = *answer.Next
	}
}

// Expect checks that a search finds exactly these posts, newest first.
func (w *World) Expect(query string, receipts ...api.Receipt) {
	w.T.Helper()
	receipts = slices.SortedFunc(slices.Values(receipts), func(a, b api.Receipt) int { return b.Time.Compare(a.Time) })
	var want []string
	for _, r := range receipts {
		want = append(want, r.ID)
	}
	if got := w.FindAll(w.AnyUp(), query, 50); !slices.Equal(got, want) {
		w.T.Fatalf("%q found %d posts, want %d in order", query, len(got), len(want))
	}
}

// ExpectProfile checks a profile, as username/display name/bio/payload, once every change is due.
func (w *World) ExpectProfile(key, want string) {
	w.T.Helper()
	time.Sleep(Due)
	got := ""
	for _, p := range Must(w.Peers[0].Profile(w.Ctx, key)).Results {
		got = fmt.Sprintf("%s/%s/%s/%s", p.Username, p.DisplayName, p.Bio, p.Payload)
	}
	if got != want {
		w.T.Fatalf("the profile is %q, want %q", got, want)
	}
}

// Due is the time within which a saved post must be found.
const Due = 10 * time.Second

// ExpectListed checks a peer's pending writes, as Listed gives them.
func (w *World) ExpectListed(p *Peer, want ...string) {
	w.T.Helper()
	if got := w.Listed(p); !slices.Equal(got, want) {
		w.T.Fatalf("pending are %q, want %q", got, want)
	}
}

// Recovers returns an error unless the peer comes to save and find a post.
func (w *World) Recovers(p *Peer) error {
	time.Sleep(200 * time.Second)
	if Must(p.Publish(w.Ctx, api.Draft{Text: "storm"})).State != api.Saved || Must(p.Search(w.Ctx, api.Request{Query: "storm"})).Partial {
		return errors.New("posts wait or answers are flagged, minutes after the movers are back")
	}
	return nil
}

// Shows reports whether a peer has a role and exactly these problems.
func (w *World) Shows(p *Peer, role api.Role, codes ...string) bool {
	status := Must(p.Status(w.Ctx))
	return status.Role == role && slices.EqualFunc(status.Problems, codes, func(p api.Problem, code string) bool { return p.Code == code })
}

// ComesToShow waits until Shows holds.
func (w *World) ComesToShow(within time.Duration, p *Peer, role api.Role, codes ...string) {
	w.T.Helper()
	for deadline := time.Now().Add(within); !w.Shows(p, role, codes...); time.Sleep(time.Second) {
		if status := Must(p.Status(w.Ctx)); time.Now().After(deadline) {
			w.T.Fatalf("after %v the peer is %s with %+v, want %s with %v", within, status.Role, status.Problems, role, codes)
		}
	}
}

// WrongAnswers counts the words for which an answer is whole, and has another number of results.
func (c *Calendar) WrongAnswers(reader *Peer, words []string, want int) (wrong int) {
	for _, word := range words {
		if answer := Must(reader.Search(c.Ctx, api.Request{Query: word})); !answer.Partial && len(answer.Results) != want {
			wrong++
		}
	}
	return wrong
}

// NeverWrong searches at some peers for a time, and returns whether the last answers were all whole.
func (w *World) NeverWrong(d time.Duration, at []*Peer, posts []api.Receipt) (whole bool) {
	w.T.Helper()
	for began := time.Now(); time.Since(began) < d; time.Sleep(250 * time.Millisecond) {
		whole = true
		for _, p := range at {
			answer, err := p.Search(w.Ctx, api.Request{Query: "storm", Limit: 50})
			if err != nil || answer.Partial {
				whole = false
			} else if len(answer.Results) != len(posts) {
				w.T.Fatalf("after %v a whole answer has %d of %d posts", time.Since(began), len(answer.Results), len(posts))
			}
		}
	}
	return whole
}

// ExpectShown checks that a storing peer finds these posts and no others. The devices may be offline.
func (w *World) ExpectShown(query string, posts ...api.Receipt) {
	w.T.Helper()
	found := w.FindAll(w.Peers[0], query, 50)
	if len(found) != len(posts) || slices.ContainsFunc(posts, func(p api.Receipt) bool { return !slices.Contains(found, p.ID) }) {
		w.T.Fatalf("%q finds %d posts, which are not the %d that it should", query, len(found), len(posts))
	}
}

// Stream is what a live search has said so far.
type Stream struct {
	Mu sync.Mutex
	// Shown are the posts that it has given and not taken back, and said its other events.
	Shown, Said []string
	Skips       []api.Event
}

// Watch opens a live search.
func (w *World) Watch(p *Peer, query string) *Stream {
	s, done := &Stream{}, make(chan struct{})
	ctx, cancel := context.WithCancel(w.Ctx)
	go func() {
		defer close(done)
		for event, err := range p.Watch(ctx, api.Request{Query: query}) {
			s.Mu.Lock()
			switch {
			case errors.Is(err, api.ErrUnavailable):
				s.Said = append(s.Said, "unavailable")
			case err != nil:
				s.Said = append(s.Said, err.Error())
			case event.Kind == api.EventPost:
				s.Shown = append(s.Shown, event.Post.ID)
			case event.Kind == api.EventDeleted:
				s.Shown = slices.DeleteFunc(s.Shown, func(id string) bool { return id == event.ID })
			case event.Kind == api.EventSkipped:
				s.Skips, s.Said = append(s.Skips, event), append(s.Said, string(event.Kind))
			default:
				s.Said = append(s.Said, string(event.Kind))
			}
			s.Mu.Unlock()
		}
	}()
	w.T.Cleanup(func() {
		cancel()
		<-done
	})
	return s
}

// Expect checks what the live search has said of these posts.
func (s *Stream) Expect(t *testing.T, said string, posts []api.Receipt) {
	t.Helper()
	time.Sleep(15 * time.Second)
	s.Mu.Lock()
	defer s.Mu.Unlock()
	var want []string
	for _, post := range posts {
		want = append(want, post.ID)
	}
	slices.Sort(want)
	if got := strings.Join(s.Said, " "); got != said || !slices.Equal(slices.Sorted(slices.Values(s.Shown)), want) {
		t.Fatalf("the stream shows %d posts and said %q; want %d and %q", len(s.Shown), got, len(want), said)
	}
}

// ExpectTied checks that pages of several sizes give exactly these posts, in the order of their ids.
func (w *World) ExpectTied(query string, receipts []api.Receipt, limits ...int) {
	w.T.Helper()
	var want []string
	for _, r := range receipts {
		want = append(want, r.ID)
	}
	slices.SortFunc(want, func(a, b string) int { return Must(posting.ParseID(b)).Compare(Must(posting.ParseID(a))) })
	for _, limit := range limits {
		if got := w.FindAll(w.AnyUp(), query, limit); !slices.Equal(got, want) {
			w.T.Fatalf("pages of %d found %d posts, want %d in order", limit, len(got), len(want))
		}
	}
}
