package search

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/vocabulary"
)

// minSuggesting is the time that each round of near queries gets on a quick link.
const minSuggesting = 500 * time.Millisecond

// Suggestions returns the near queries that have results. There are none while the network is in trouble, or for a hot
// query: its whole crowd would turn to the same near ones, which have no relays yet.
func (r *Reader) Suggestions(ctx context.Context, request api.Request, me Me) ([]string, error) {
	search, err := parseSearch(request.Query)
	if err != nil || r.inTrouble() || r.relayed.seemedHotAnywhere(search.String()) {
		return nil, err
	}
	within, cancel := r.inTime(ctx, Deadline)
	defer cancel()
	return vocabulary.Common(r.Terms()).Suggest(request.Query, func(tries []api.Request) []api.Answer[api.Post] {
		round, cancel := context.WithTimeout(within, max(stuckTrips*r.Endpoint.TypicalRTT(), minSuggesting))
		defer cancel()
		answers := make([]api.Answer[api.Post], len(tries))
		var searches sync.WaitGroup
		for i, try := range tries {
			searches.Go(func() { answers[i], _ = r.Posts(round, try, me) }) // one that fails shows nothing
		}
		searches.Wait()
		return answers
	}), ctx.Err()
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
