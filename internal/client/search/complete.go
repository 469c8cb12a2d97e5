package search

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/client/meter"
	"github.com/murmur-search/murmur/internal/client/vocabulary"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

const (
	// completionWait is how long a completion waits for the network, so that it is out within 50 ms.
	completionWait = 30 * time.Millisecond
	// A reader keeps up to maxPrefetches, each for prefetchLasts, and has up to prefetchesAtOnce out.
	maxPrefetches, prefetchesAtOnce, prefetchLasts = 64, 4, 10 * time.Second
)

// A prefetch is a search that outlives the completion that began it, so that the next keystroke has its results.
type prefetch struct {
	// request is for posts if it has a Limit, and otherwise for people.
	request api.Request
	began   time.Time
	// done is closed once posts or people is set.
	done   chan struct{}
	posts  DatedPage
	people []api.Profile
}

// isStale goes by the page's own date, since one from relays can be seconds old when it is read.
func (p *prefetch) isStale() bool {
	isOld := func(t time.Time) bool { return !t.IsZero() && hot.Age(t) > prefetchLasts }
	return isOld(p.began) || async.Ready(p.done) && isOld(p.posts.AsOf)
}

// prefetches are the latest, oldest first.
type prefetches struct {
	mu  sync.Mutex
	all []*prefetch
}

// Completions returns what is being typed with its last word, hashtag or name completed, the likeliest first.
// Words come from the common terms, and from the posts that match what stands before them.
func (r *Reader) Completions(ctx context.Context, request api.Request, me Me) (completions []string, err error) {
	if len(request.Query) > text.MaxQueryBytes || !utf8.ValidString(request.Query) {
		return nil, api.Errorf(api.ErrInvalid, "only up to %d bytes of UTF-8 can be completed", text.MaxQueryBytes)
	}
	wait := completionWait
	if request.Patient {
		wait = Deadline
	}
	within, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	before, word := text.CutLastWord(request.Query)
	var words []string
	if request = (api.Request{As: request.As, Unmuted: request.Unmuted}); strings.HasPrefix(word, "@") {
		request.Query = word
		words = r.namesAfter(within, request, me)
	} else {
		request.Query = text.Finished(before)
		words = r.wordsAfter(within, request, word, me)
	}
	for _, word := range words[:min(len(words), vocabulary.MaxOffered)] {
		completions = append(completions, before+word)
	}
	return completions, ctx.Err()
}

func (r *Reader) wordsAfter(ctx context.Context, others api.Request, start string, me Me) (words []string) {
	var posts []api.Post
	if search, _ := text.ParseSearch(others.Query); len(search) == 1 || others.Query == "" && text.IsKorean(start) {
		others.Limit = api.DefaultLimit
		narrowed, prefix := others, vocabulary.Start(start)
		if text.IsKorean(start) { // whose syllables have shards, and find the words that they begin
			prefix = start
		}
		narrowed.Query = strings.TrimSpace(others.Query + " " + prefix)
		for _, p := range r.prefetch(ctx, narrowed, me) {
			if p.request == others || p.request == narrowed {
				posts = append(posts, p.posts.Results...)
			}
		}
	}
	if start == "" {
		return nil
	}
	typed := text.Terms(others.Query)
	for _, word := range vocabulary.Common(r.Terms()).Completions(start, posts) {
		if _, folded := text.CutLastWord(word.Term); !slices.Contains(typed, folded) {
			words = append(words, word.Term)
		}
	}
	return words
}

// namesAfter also takes the people that earlier keystrokes have found.
func (r *Reader) namesAfter(ctx context.Context, request api.Request, me Me) (names []string) {
	if request.Query == "@" {
		return nil
	}
	for _, p := range slices.Backward(r.prefetch(ctx, request, me)) {
		for _, person := range p.people {
			name, err := text.FoldUsername(person.Username)
			name = "@" + name
			if err == nil && name != request.Query && strings.HasPrefix(name, request.Query) &&
				strings.HasPrefix(request.Query, p.request.Query) && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// prefetch waits for a search until ctx ends, and returns all that have ended for the same viewer.
func (r *Reader) prefetch(ctx context.Context, request api.Request, me Me) (ended []*prefetch) {
	all := r.beginPrefetch(ctx, request, me)
	if i := slices.IndexFunc(all, func(p *prefetch) bool { return p.request == request }); i >= 0 {
		async.Await(ctx, all[i].done)
	}
	return slices.DeleteFunc(all, func(p *prefetch) bool {
		return !async.Ready(p.done) || p.request.As != request.As || p.request.Unmuted != request.Unmuted
	})
}

// beginPrefetch begins a search unless it has been, or the peer has no room for it. It returns all that are fresh.
func (r *Reader) beginPrefetch(ctx context.Context, request api.Request, me Me) []*prefetch {
	f := &r.prefetches
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all = slices.DeleteFunc(f.all, (*prefetch).isStale)
	isBegun := slices.ContainsFunc(f.all, func(p *prefetch) bool { return p.request == request })
	out := quorum.Count(f.all, func(p *prefetch) bool { return !async.Ready(p.done) })
	if !isBegun && out < prefetchesAtOnce && ctx.Err() == nil && !r.inTrouble() && r.workers.Enter() {
		p := &prefetch{request: request, began: time.Now(), done: make(chan struct{})}
		f.all = append(f.all[max(len(f.all)+1-maxPrefetches, 0):], p)
		lasting := meter.Inherit(r.ctx, ctx)
		go func() { // one that fails adds no words
			defer r.workers.Leave()
			defer close(p.done)
			if request.Limit == 0 {
				answer, _ := r.People(lasting, request, me)
				p.people = answer.Results
			} else {
				p.posts, _ = r.DatedPosts(lasting, request, me)
			}
		}()
	}
	return slices.Clone(f.all)
}
