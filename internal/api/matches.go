package api

import (
	"cmp"
	"context"
)

// Searcher is Peer.Search.
type Searcher func(context.Context, Request) (Answer[Post], error)

// AllMatches reads a query's pages, muted keys included, until they end or it has enough posts.
// A page that is partial fails it with ifPartial.
func AllMatches(ctx context.Context, search Searcher, query string, enough int, ifPartial error) ([]Post, error) {
	var posts []Post
	for request := (Request{Query: query, Limit: MaxLimit, Unmuted: true}); ; {
		page, err := search(ctx, request)
		if err != nil || page.Partial {
			return nil, cmp.Or(err, ifPartial)
		}
		if posts = append(posts, page.Results...); page.Next == nil || len(posts) >= enough {
			return posts, nil
		}
		request.Cursor = *page.Next
	}
}
