package search

import (
	"context"
	"iter"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/quorum"
)

const followEvery = time.Second

// Follow yields a query's newest matches, oldest first, and then the new ones. It repeats the first
// page's search, which relays serve when it is hot, so it shows at most a page a second.
func (r *Reader) Follow(ctx context.Context, query string) iter.Seq2[api.Post, error] {
	return func(yield func(api.Post, error) bool) {
		shown, _ := lru.New[string, struct{}](16 * api.DefaultLimit) // fails only for a size below 1
		var oldest time.Time
		for pause, unreachable := time.Duration(0), false; quorum.Sleep(ctx, pause) && r.ctx.Err() == nil; pause = followEvery {
			answer, err := r.Posts(ctx, api.Request{Query: query})
			if err != nil {
				if ctx.Err() == nil {
					yield(api.Post{}, err)
				}
				return
			}
			silent := !slices.ContainsFunc(answer.Shards, func(s api.ShardAnswer) bool { return s.State != api.Missing })
			if silent && !unreachable && !yield(api.Post{}, api.Errorf(api.ErrUnavailable, "no shard of the query answers; still trying")) {
				return
			}
			unreachable = silent
			for _, post := range slices.Backward(answer.Results) {
				// An old post that slides onto the page, when a newer one is deleted, is not news.
				if seen, _ := shown.ContainsOrAdd(post.ID, struct{}{}); !seen && !post.Time.Before(oldest) && !yield(post, nil) {
					return
				}
			}
			if n := len(answer.Results); oldest.IsZero() && n == api.DefaultLimit {
				oldest = answer.Results[n-1].Time
			}
		}
	}
}
