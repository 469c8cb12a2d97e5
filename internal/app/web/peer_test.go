package web_test

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/data/text"
)

var stranger = strings.Repeat("0123abcd", 8)

type streamed struct {
	api.Event
	err error
}

// scriptedPeer gives the answers that a real network gives only by chance.
type scriptedPeer struct {
	api.Peer
	answers map[string]api.Answer[api.Post] // by query
	// unanswered, if set, is the error for other queries.
	unanswered error
	profile    api.Profile
	live       chan api.Post
	events     chan streamed

	identities []api.Identity
	// writes gets each post and profile that is sent. If outcomes is set, it says how each ends.
	writes   chan any
	outcomes chan error

	mu     sync.Mutex // guards answers and what follows
	muted  []string
	people []api.Profile
}

func (s *scriptedPeer) setAnswer(query string, answer api.Answer[api.Post]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answers[query] = answer
}

// addToAnswer lets a search find what a stream gives, or the page would in time take it for deleted.
func (s *scriptedPeer) addToAnswer(query string, post api.Post) {
	s.mu.Lock()
	defer s.mu.Unlock()
	answer := s.answers[query]
	if !slices.ContainsFunc(answer.Results, func(other api.Post) bool { return other.ID == post.ID }) {
		answer.Results = append([]api.Post{post}, answer.Results...)
		s.answers[query] = answer
	}
}

// setPages answers a query with these posts, a page at a time.
func (s *scriptedPeer) setPages(query string, posts []api.Post) {
	for cursor := ""; len(posts) > 0; {
		answer := api.Answer[api.Post]{Results: posts[:min(len(posts), api.DefaultLimit)]}
		if posts = posts[len(answer.Results):]; len(posts) > 0 {
			answer.Next = &posts[0].ID
		}
		if s.setAnswer(query+cursor, answer); answer.Next != nil {
			cursor = *answer.Next
		}
	}
}

func (s *scriptedPeer) write(ctx context.Context, what any) error {
	if s.writes != nil {
		s.writes <- what
	}
	s.mu.Lock()
	outcomes := s.outcomes
	s.mu.Unlock()
	if outcomes == nil {
		return nil
	}
	select {
	case err := <-outcomes:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *scriptedPeer) Mutes(context.Context, string) (api.Mutes, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return api.Mutes{Keys: slices.Clone(s.muted)}, nil
}

func (s *scriptedPeer) SetMutedAs(ctx context.Context, _, key string, muted bool) error {
	if err := s.write(ctx, key); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.muted = slices.DeleteFunc(s.muted, func(other string) bool { return other == key }); muted {
		s.muted = append(s.muted, key)
	}
	return nil
}

// People turns its list round after each search.
func (s *scriptedPeer) People(context.Context, api.Request) (api.Answer[api.Profile], error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer slices.Reverse(s.people)
	return api.Answer[api.Profile]{Results: slices.Clone(s.people)}, nil
}

func (s *scriptedPeer) ChangeProfile(ctx context.Context, draft api.ProfileChange) (api.ProfileReceipt, error) {
	return api.ProfileReceipt{Key: stranger, State: api.Saved}, s.write(ctx, draft)
}

func (*scriptedPeer) Status(context.Context) (api.Status, error) {
	return api.Status{Ready: true, Problems: []api.Problem{{Message: "The clock is wrong.", Advice: "Set it."}}}, nil
}

func (s *scriptedPeer) Identities(context.Context) ([]api.Identity, error) { return s.identities, nil }

// checkRequest refuses what a real peer would.
func checkRequest(request api.Request) error {
	if _, err := text.ParseSearch(request.Query); err != nil {
		return api.Errorf(api.ErrInvalid, "%w", err)
	}
	if request.Limit > api.MaxLimit {
		return api.Errorf(api.ErrInvalid, "limit must be from 1 to %d", api.MaxLimit)
	}
	return nil
}

func (s *scriptedPeer) Search(_ context.Context, request api.Request) (api.Answer[api.Post], error) {
	if err := checkRequest(request); err != nil {
		return api.Answer[api.Post]{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if answer, ok := s.answers[request.Query+request.Cursor]; ok {
		return answer, nil
	}
	return api.Answer[api.Post]{}, cmp.Or(s.unanswered, api.Errorf(api.ErrUnavailable, "this peer has not joined yet"))
}

func (s *scriptedPeer) Profile(context.Context, string) (api.Answer[api.Profile], error) {
	return api.Answer[api.Profile]{Results: []api.Profile{s.profile}}, nil
}

func (s *scriptedPeer) Watch(ctx context.Context, request api.Request) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		if err := checkRequest(request); err != nil {
			yield(api.Event{}, err)
			return
		}
		for {
			select {
			case <-ctx.Done():
				return
			case post := <-s.live:
				if !yield(api.Event{Kind: api.EventPost, Post: post}, nil) {
					return
				}
				s.addToAnswer(request.Query, post)
			case item := <-s.events:
				if !yield(item.Event, item.err) {
					return
				}
			}
		}
	}
}

func (s *scriptedPeer) Publish(ctx context.Context, draft api.Draft) (api.Receipt, error) {
	if err := s.write(ctx, draft); err != nil {
		return api.Receipt{}, err
	}
	return api.Receipt{ID: "id", State: api.Saved}, nil
}

func (*scriptedPeer) Pending(context.Context) ([]api.PendingWrite, error) { return nil, nil }

func (*scriptedPeer) Imports(context.Context) ([]api.Import, error) { return nil, nil }

func postsOf(texts ...string) []api.Post {
	var posts []api.Post
	now := time.Now()
	for _, text := range texts {
		posts = append(posts, api.Post{ID: text, Author: stranger, Time: now, Text: text, Hashtags: api.HashtagsIn(text)})
	}
	return posts
}

func openScripted(t *testing.T, peer *scriptedPeer) *tab {
	t.Helper()
	return open(t, serve(t, httpapi.Config{Peer: peer}).PageURL())
}

func (*scriptedPeer) Trending(context.Context, api.Request) (api.Answer[api.Trend], error) {
	return api.Answer[api.Trend]{}, nil
}

// Suggestions gives those of the scripted answer.
func (s *scriptedPeer) Suggestions(ctx context.Context, request api.Request) ([]string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.answers[request.Query].Suggestions, ctx.Err()
}
