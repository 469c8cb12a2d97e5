package api

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
)

// Searcher is Peer.Search.
type Searcher func(context.Context, Request) (Answer[Post], error)

// A page that fails is asked for again at a quarter of its size, so the fourth try is for one post.
const pageShrinks, triesDownToOne = 4, 4

// wholePages gives the results of a request, page by page. It takes none from an unsettled page, which may show
// a deleted post. Once even its shortest tries have got no further for some time, it ends with ifPartial.
func wholePages(
	ctx context.Context, search Searcher, request Request, patience time.Duration, ifPartial error,
) iter.Seq2[[]Post, error] {
	return func(yield func([]Post, error) bool) {
		request.Limit = MaxLimit
		for failures, since := 0, time.Now(); ; {
			again := time.Now().Add(time.Second)
			page, err := search(ctx, request)
			movesOn := len(page.Results) == 0 && page.Next != nil && *page.Next != request.Cursor
			if err == nil && (!page.Unsettled() || movesOn) {
				if !yield(page.Results, nil) || page.Next == nil {
					return
				}
				failures, request.Cursor, request.Limit = 0, *page.Next, min(request.Limit+1, MaxLimit)
				since = time.Now()
				continue
			}
			failures, request.Limit = failures+1, max(request.Limit/pageShrinks, 1)
			request.Patient = request.Patient || request.Limit == 1
			passing := err == nil || errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrStopped)
			isSpent := failures >= triesDownToOne && time.Since(since) >= patience
			if !passing || isSpent || !async.Sleep(ctx, time.Until(again)) {
				yield(nil, cmp.Or(ctx.Err(), err, ifPartial))
				return
			}
		}
	}
}

// AllMatches reads a query's pages, muted keys included, until they end or it has enough posts.
// It fails with ifPartial if not even the shortest page is whole.
func AllMatches(ctx context.Context, search Searcher, query string, enough int, ifPartial error) ([]Post, error) {
	var posts []Post
	for page, err := range wholePages(ctx, search, Request{Query: query, Unmuted: true}, 0, ifPartial) {
		if err != nil {
			return nil, err
		}
		if posts = append(posts, page...); len(posts) >= enough {
			break
		}
	}
	return posts, nil
}
