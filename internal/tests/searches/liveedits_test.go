package searches_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// mirror is what a client keeps of a live search: the text of each post that it shows, and the events of each.
type mirror struct {
	mu     sync.Mutex
	texts  map[string]string
	events map[string][]api.EventKind
}

func mirrorOf(w *World, p *Peer, request api.Request) *mirror {
	m, done := &mirror{texts: map[string]string{}, events: map[string][]api.EventKind{}}, make(chan struct{})
	ctx, cancel := context.WithCancel(w.Ctx)
	go func() {
		defer close(done)
		for e := range p.Watch(ctx, request) {
			if e.Kind == api.EventSkipped {
				w.T.Errorf("the stream of %q has skipped posts", request.Query)
			} else if id := e.Post.ID + e.ID; id != "" && !m.apply(id, e) {
				w.T.Errorf("the stream of %q says %s out of order", request.Query, e.Kind)
			}
		}
	}()
	w.T.Cleanup(func() {
		cancel()
		<-done
	})
	return m
}

// apply reports whether an event can follow the post's last.
func (m *mirror) apply(id string, e api.Event) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, shown := m.texts[id]
	if m.texts[id], m.events[id] = e.Post.Text, append(m.events[id], e.Kind); e.Kind == api.EventDeleted {
		delete(m.texts, id)
	}
	return shown != (e.Kind == api.EventPost)
}

func (m *mirror) shown() map[string]string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.texts)
}

func (m *mirror) expect(t *testing.T, post api.Receipt, want ...api.EventKind) {
	t.Helper()
	m.mu.Lock()
	defer m.mu.Unlock()
	if got := m.events[post.ID]; !slices.Equal(got, want) {
		t.Errorf("of one post it said %v, want %v", got, want)
	}
}

func editTo(w *World, author *Peer, post api.Receipt, text string) {
	Must(author.Edit(w.Ctx, post.ID, api.Edit{Text: text}))
}

func TestAStreamKeepsAPostWhoseEditHasAnotherOfItsWords(t *testing.T) {
	InWorld(t, 7, 10000, func(t *testing.T, w *World) {
		author := w.Peers[0]
		streams := []*mirror{
			mirrorOf(w, w.Peers[1], api.Request{Query: "storm OR flood"}),
			mirrorOf(w, w.Peers[2], api.Request{Query: "ferry", Loose: true}),
		}
		var posts []api.Receipt
		for _, text := range Numbered("flood ferry no", 10) {
			posts = append(posts, w.Save(author, api.Draft{Text: text}))
		}
		for i := range 100 { // these keep the streams busy, and fill the first pages of the other words
			w.Save(author, api.Draft{Text: "storm ferries"})
			if time.Sleep(200 * time.Millisecond); i >= 50 && i%5 == 0 {
				editTo(w, author, posts[i/5-10], "storm ferries")
			}
		}
		time.Sleep(2 * Due)
		editTo(w, author, posts[0], "calm")
		time.Sleep(2 * Due)
		for _, s := range streams {
			s.expect(t, posts[0], api.EventPost, api.EventEdited, api.EventDeleted)
			for _, post := range posts[1:] {
				s.expect(t, post, api.EventPost, api.EventEdited)
			}
		}
	})
}

func TestAStreamTakesBackTheEditedPostOfAnAuthorThatItNoLongerShows(t *testing.T) {
	type change func(w *World, reader *Peer, key string, out bool)
	follow := func(w *World, reader *Peer, key string, out bool) { Must(reader.SetFollowed(w.Ctx, "", key, !out)) }
	mute := func(w *World, reader *Peer, key string, out bool) { Must(0, reader.SetMuted(w.Ctx, key, out)) }
	rename := func(w *World, _ *Peer, _ string, out bool) {
		Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: map[bool]string{false: "ana", true: "bot"}[out]}))
	}
	for query, change := range map[string]change{
		"from:following": follow, "from:@ana": rename, "number -from:@bot": rename,
		"number": mute, "from:@ana from:@bot": mute,
	} {
		t.Run(query, func(t *testing.T) {
			InWorld(t, 6, 1000, func(t *testing.T, w *World) {
				ana, reader := w.Peers[0], w.Phone()
				key := Must(ana.SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"})).Key
				Must(w.Peers[1].SetProfile(w.Ctx, api.ProfileDraft{Username: "bot"}))
				follow(w, reader, key, false)
				post := w.Save(ana, api.Draft{Text: "my number is 555 0199"})
				time.Sleep(Due)
				s := mirrorOf(w, reader, api.Request{Query: query})
				time.Sleep(Due)
				change(w, reader, key, true)
				time.Sleep(2 * Due)
				editTo(w, ana, post, "ask me for my number")
				time.Sleep(Due)
				s.expect(t, post, api.EventPost, api.EventDeleted)
				change(w, reader, key, false)
				time.Sleep(3 * Due)
				s.expect(t, post, api.EventPost, api.EventDeleted, api.EventPost)
			})
		})
	}
}

// bustle makes random changes of all that a stream's answer rests on.
type bustle struct {
	*World
	rng     *rand.Rand
	reader  *Peer
	authors []*Peer
	keys    []string
	// posts are each author's, and texts those of the posts that are not deleted.
	posts [][]api.Receipt
	texts map[string]string
}

func (b *bustle) text() string {
	words := []string{"storm", "flood", "ferry", "ferries", "calm"}
	return fmt.Sprint(words[b.rng.IntN(5)], " ", words[b.rng.IntN(5)], " no", b.rng.IntN(1000))
}

func (b *bustle) step() {
	i, text := b.rng.IntN(len(b.authors)), b.text()
	author, posts := b.authors[i], b.posts[i]
	switch action := b.rng.IntN(20); {
	case action < 6 || len(posts) == 0:
		post := b.Save(author, api.Draft{Text: text})
		b.posts[i], b.texts[post.ID] = append(posts, post), text
	case action < 15:
		post := posts[b.rng.IntN(len(posts))]
		editTo(b.World, author, post, text)
		b.texts[post.ID] = text
	case action < 17:
		at := b.rng.IntN(len(posts))
		Must(author.Delete(b.Ctx, posts[at].ID, ""))
		delete(b.texts, posts[at].ID)
		b.posts[i] = slices.Delete(posts, at, at+1)
	case action == 17:
		Must(b.reader.SetFollowed(b.Ctx, "", b.keys[i], b.rng.IntN(2) == 0))
	case action == 18:
		Must(0, b.reader.SetMuted(b.Ctx, b.keys[i], b.rng.IntN(3) == 0))
	default:
		Must(author.SetProfile(b.Ctx, api.ProfileDraft{Username: []string{"ana", "bob"}[b.rng.IntN(2)]}))
	}
}

func (b *bustle) found(request api.Request) map[string]string {
	texts := map[string]string{}
	for {
		answer := Must(b.reader.Search(b.Ctx, request))
		if answer.Partial {
			b.T.Fatalf("a search for %q is flagged", request.Query)
		}
		for _, post := range answer.Results {
			texts[post.ID] = post.Text
		}
		if answer.Next == nil {
			return texts
		}
		request.Cursor = *answer.Next
	}
}

// A stream keeps the posts of authors who have since dropped out of its query, but never a text that is out of date.
func TestAStreamEndsUpWithWhatASearchFindsAmongEditsFollowsAndRenames(t *testing.T) {
	Long(t)
	InWorld(t, 7, 10000, func(t *testing.T, w *World) {
		b := &bustle{World: w, rng: rand.New(rand.NewPCG(rand.Uint64(), 0)), reader: w.Phone(), authors: w.Peers[:6]}
		b.posts, b.texts = make([][]api.Receipt, len(b.authors)), map[string]string{}
		for _, author := range b.authors {
			b.keys = append(b.keys, Must(author.SetProfile(w.Ctx, api.ProfileDraft{Username: "bob"})).Key)
			Must(b.reader.SetFollowed(w.Ctx, "", b.keys[len(b.keys)-1], true))
		}
		Must(w.Peers[6].SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"}))
		time.Sleep(Due)
		requests := []api.Request{
			{Query: "storm"}, {Query: "storm -calm"}, {Query: "storm OR flood"}, {Query: "ferry", Loose: true},
			{Query: "from:following"}, {Query: "ferry from:following"}, {Query: "from:@ana"}, {Query: "flood -from:@ana"},
			{Query: "calm from:@ana OR storm"},
		}
		var streams []*mirror
		for _, request := range requests {
			streams = append(streams, mirrorOf(w, b.reader, request))
		}
		for round := range 3 {
			for range 120 {
				time.Sleep(time.Duration(b.rng.IntN(200<<(2*round))) * time.Millisecond)
				b.step()
			}
			time.Sleep(time.Minute)
			for i, request := range requests {
				shown, found := streams[i].shown(), b.found(request)
				for id, text := range found {
					if shown[id] != text {
						t.Fatalf("round %d: %q finds %q, and its stream shows %q", round, request.Query, text, shown[id])
					}
				}
				request.Unmuted = true
				matches := b.found(request)
				for id, text := range shown {
					if text != b.texts[id] || matches[id] == "" && !strings.Contains(request.Query, "from:") {
						t.Fatalf("round %d: the stream of %q shows %q for %q", round, request.Query, text, b.texts[id])
					}
				}
			}
		}
	})
}
