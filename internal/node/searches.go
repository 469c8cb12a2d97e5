package node

import (
	"context"
	"errors"
	"iter"
	"math"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

// Search returns a page of the posts that match a query, newest first.
func (n *Node) Search(ctx context.Context, request api.Request) (api.Answer[api.Post], error) {
	n.reader.AwaitWritten(ctx, request, n.me(request))
	return unlessBusy(ctx, n, func(ctx context.Context) (api.Answer[api.Post], error) {
		find := n.reader.Posts
		if request.Suggest {
			find = n.reader.PostsOrSuggestions
		}
		answer, err := find(ctx, request, n.me(request))
		if err == nil && request.Profiles {
			n.reader.AddProfiles(ctx, &answer)
		}
		return answer, err
	})
}

// Suggestions returns near queries that have results, best first. A peer that is busy has none.
func (n *Node) Suggestions(ctx context.Context, request api.Request) ([]string, error) {
	answer, err := unlessBusy(ctx, n, func(within context.Context) (api.Answer[string], error) {
		near, err := n.reader.Suggestions(within, request, n.me(request))
		return api.Answer[string]{Results: near, Partial: errors.Is(err, context.DeadlineExceeded)}, err
	})
	return answer.Results, err
}

// Trending returns the hashtags that are busy now, the busiest first.
func (n *Node) Trending(ctx context.Context, request api.Request) (api.Answer[api.Trend], error) {
	return unlessBusy(ctx, n, func(ctx context.Context) (api.Answer[api.Trend], error) {
		return n.reader.Trending(ctx, request, n.me(request))
	})
}

// Watch yields the newest matches, oldest first, and then what happens to those and to newer ones, until ctx ends.
func (n *Node) Watch(ctx context.Context, request api.Request) iter.Seq2[api.Event, error] {
	if request.Loose {
		request.Query = text.Loosen(request.Query, request.Language)
	}
	return n.reader.Watch(ctx, request, n.me(request))
}

// Follow is Watch with only the posts.
func (n *Node) Follow(ctx context.Context, query string) iter.Seq2[api.Post, error] {
	return api.PostsOf(n.Watch(ctx, api.Request{Query: query}))
}

func (n *Node) me(request api.Request) search.Me {
	return search.Me{
		Key:   func() (posting.Key, error) { return n.Viewer(request.As) },
		Hides: n.Hides(request),
		Lists: n.FollowLists(),
	}
}

// People returns a page of the profiles that a name, or the start of one, finds.
func (n *Node) People(ctx context.Context, request api.Request) (api.Answer[api.Profile], error) {
	return unlessBusy(ctx, n, func(ctx context.Context) (api.Answer[api.Profile], error) {
		if search.IsKey(request.Query) {
			return n.reader.Person(ctx, request, n.me(request))
		}
		return n.reader.People(ctx, request, n.me(request))
	})
}

// Profile returns an answer that holds a key's profile, or none.
func (n *Node) Profile(ctx context.Context, hexKey string) (api.Answer[api.Profile], error) {
	key, err := posting.ParseKey(hexKey)
	if err != nil {
		return api.Answer[api.Profile]{}, api.Errorf(api.ErrInvalid, "%w", err)
	}
	return unlessBusy(ctx, n, func(ctx context.Context) (api.Answer[api.Profile], error) { return n.reader.Profile(ctx, key) })
}

// Post returns an answer that holds the post with this id, or none.
func (n *Node) Post(ctx context.Context, encodedID string) (api.Answer[api.Post], error) {
	id, err := posting.ParseID(encodedID)
	if err != nil || id.Order() > math.MaxInt64 {
		return api.Answer[api.Post]{}, api.Errorf(api.ErrInvalid, "that is not a post id")
	}
	id = n.publisher.Current(id)
	return unlessBusy(ctx, n, func(ctx context.Context) (api.Answer[api.Post], error) { return n.reader.Post(ctx, id) })
}
