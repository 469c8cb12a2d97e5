package search

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
)

// minSuggesting is the time that near queries get on a quick link. One that has a result mostly shows it in one round.
const minSuggesting = 500 * time.Millisecond

// Suggestions returns the near queries that have results. There are none while the network is in trouble, or for a hot
// query: its whole crowd would turn to the same near ones, which have no relays yet.
func (r *Reader) Suggestions(ctx context.Context, request api.Request, me Me) ([]string, error) {
	search, err := parseSearch(request.Query)
	if err != nil || r.inTrouble() || r.relayed.seemedHotAnywhere(search.String()) {
		return nil, err
	}
	within, cancel := r.inTime(ctx, min(max(stuckTrips*r.Endpoint.TypicalRTT(), minSuggesting), Deadline))
	defer cancel()
	count := func(term string) int { return r.Weigh(shard.Word(term)).Level }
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
	var suggestions []string
	for i, query := range near {
		if found[i] {
			suggestions = append(suggestions, query)
		}
	}
	return suggestions, ctx.Err()
}

// PostsOrSuggestions is Posts, and adds suggestions to an answer that calls for them, within the same 2 s.
func (r *Reader) PostsOrSuggestions(ctx context.Context, request api.Request, me Me) (api.Answer[api.Post], error) {
	start := time.Now()
	answer, err := r.Posts(ctx, request, me)
	if err != nil || !request.CallsForSuggestions(answer) {
		return answer, err
	}
	within, cancel := context.WithDeadline(ctx, start.Add(Deadline))
	defer cancel()
	answer.Suggestions, _ = r.Suggestions(within, request, me) // only time can run out, and what was found by then stands
	answer.TookMS = millisecondsSince(start)
	return answer, ctx.Err()
}
