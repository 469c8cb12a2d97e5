package node

import (
	"context"
	"iter"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/search"
)

// Search returns a page of the posts that match a query, newest first.
func (n *Node) Search(ctx context.Context, request api.Request) (api.Answer[api.Post], error) {
	return unlessBusy(ctx, n, func(ctx context.Context) (api.Answer[api.Post], error) {
		return n.reader.Posts(ctx, request, n.me(request.As))
	})
}

// Watch yields the newest matches, oldest first, and then what happens to those and to newer ones, until ctx ends.
func (n *Node) Watch(ctx context.Context, request api.Request) iter.Seq2[api.Event, error] {
	return n.reader.Watch(ctx, request, n.me(request.As))
}

// Follow is Watch with only the posts.
func (n *Node) Follow(ctx context.Context, query string) iter.Seq2[api.Post, error] {
	return api.PostsOf(n.Watch(ctx, api.Request{Query: query}))
}

func (n *Node) me(as string) search.Me {
	return func() (posting.Key, error) {
		if key, err := posting.ParseKey(as); err == nil {
			return key, nil
		}
		return n.keyring.keyOf(as)
	}
}
