package search

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
)

// Near queries get twice the time that the search took, or minSuggesting.
const minSuggesting = 500 * time.Millisecond

// Suggest is Posts. If that surely finds nothing it adds the near queries that do, unless the network is in trouble.
func (r *Reader) Suggest(ctx context.Context, request api.Request, me Me) (api.Answer[api.Post], error) {
	start := time.Now()
	answer, err := r.Posts(ctx, request, me)
	if err != nil || len(answer.Results) > 0 || answer.Unsettled() || request.Cursor != "" || r.inTrouble() {
		return answer, err
	}
	took := time.Since(start)
	within, cancel := r.inTime(ctx, min(max(2*took, minSuggesting), Deadline-took))
	defer cancel()
	count := func(term string) int { return int(r.Sample.Count(SampleKey(shard.Word(term).Shard.Home))) }
	near := text.Near(request.Query, count)
	found := make([]bool, len(near))
	var tries sync.WaitGroup
	for i, query := range near {
		tries.Go(func() {
			page, _ := r.Posts(within, api.Request{Query: query, Limit: 1}, me) // one that fails is not suggested
			found[i] = len(page.Results) > 0
		})
	}
	tries.Wait()
	for i, query := range near {
		if found[i] {
			answer.Suggestions = append(answer.Suggestions, query)
		}
	}
	answer.TookMS = millisecondsSince(start)
	return answer, ctx.Err()
}
