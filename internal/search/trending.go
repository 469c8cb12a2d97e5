package search

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/trend"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// talliesAsked members are asked for their busiest hashtags, and waited for until talliesWait.
	talliesAsked, talliesWait = 6, Deadline / 2
	// surveyLasts is how long one survey answers all of a peer's callers.
	surveyLasts = 10 * time.Second
	// minTrendPosts keeps a hashtag that was used once from being called busy.
	minTrendPosts = 2
)

// trends is what a reader knows of busy hashtags.
type trends struct {
	tally trend.Tally
	// latest holds the last survey while nobody is making the next.
	latest chan survey
}

// survey has the first page of each candidate.
type survey struct {
	began   time.Time
	tags    []string
	pages   []api.Answer[api.Post]
	unheard bool
}

// NoteStored counts a post that this peer stores.
func (r *Reader) NoteStored(e *shard.Entry) {
	r.Sample.Add(e.PostTerms(), e.Shard.Home)
	r.trends.tally.Add(e.PostTerms(), e.Record.ID.Time(), r.Verifier.Now())
}

// ServeTrends answers others' surveys.
func (r *Reader) ServeTrends() {
	wire.TrendsMethod.Handle(r.Endpoint, func(context.Context, peerid.Peer, struct{}) (wire.Trends, error) {
		return wire.Trends{Tags: r.trends.tally.Busiest(r.Verifier.Now())}, nil
	})
}

// Trending returns the hashtags that are busy now, the busiest first. Muted authors count for nothing.
func (r *Reader) Trending(ctx context.Context, request api.Request, me Me) (api.Answer[api.Trend], error) {
	limit, err := limitOf(request)
	if err != nil {
		return api.Answer[api.Trend]{}, err
	}
	start, answer := time.Now(), api.Answer[api.Trend]{Results: []api.Trend{}}
	var s survey
	select {
	case s = <-r.trends.latest:
	case <-ctx.Done():
		return api.Answer[api.Trend]{Partial: true}, ctx.Err()
	}
	if start.Sub(s.began) >= surveyLasts {
		s = r.survey() // others may be waiting for it, so it outlives ctx
	}
	r.trends.latest <- s

	weights := map[string]float64{}
	for i, page := range s.pages {
		answer.Shards, answer.Partial = append(answer.Shards, page.Shards...), answer.Partial || page.Partial
		if score := trend.ScoreOf(unmuted(page.Results, me), r.Verifier.Now()); score.Posts >= minTrendPosts {
			answer.Results = append(answer.Results, api.Trend{Tag: s.tags[i], Posts: score.Posts, Authors: score.Authors})
			weights[s.tags[i]] = score.Weight
		}
	}
	slices.SortStableFunc(answer.Results, func(a, b api.Trend) int { return cmp.Compare(weights[b.Tag], weights[a.Tag]) })
	answer.Results = answer.Results[:min(len(answer.Results), limit)]
	answer.Partial, answer.TookMS = answer.Partial || s.unheard, millisecondsSince(start)
	return answer, ctx.Err()
}

func unmuted(posts []api.Post, me Me) (ids []posting.ID) {
	for _, post := range posts {
		id, _ := posting.ParseID(post.ID) // this reader wrote both
		author, _ := posting.ParseKey(post.Author)
		if !me.Hides(author) {
			ids = append(ids, id)
		}
	}
	return ids
}

// survey reads pages of the usual size, which a hot tag's relays hold already.
func (r *Reader) survey() survey {
	s := survey{began: time.Now()}
	ctx, cancel := r.inTime(r.ctx, Deadline)
	defer cancel()
	lists := r.tallies(ctx, r.Overlay.Among(ring.Arc{}, talliesAsked))
	s.unheard = len(lists) == 0
	s.tags = trend.Candidates(append(lists, r.trends.tally.Busiest(r.Verifier.Now())))
	s.pages = make([]api.Answer[api.Post], len(s.tags))
	var reads sync.WaitGroup
	for i, tag := range s.tags {
		reads.Go(func() { // a page that fails says so itself
			s.pages[i], _ = r.Posts(ctx, api.Request{Query: tag}, Me{Hides: func(posting.Key) bool { return false }})
		})
	}
	reads.Wait()
	return s
}

// tallies returns the lists of the first two thirds of some members, since the rest may be away.
func (r *Reader) tallies(ctx context.Context, members []peerid.Peer) (lists [][]string) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, talliesWait)
	defer cancel()
	replies := make(chan *wire.Trends, len(members))
	for _, member := range members {
		calls.Go(func() {
			if reply, err := wire.TrendsMethod.Call(ctx, r.Endpoint, member, struct{}{}); err == nil {
				replies <- &reply
			} else {
				replies <- nil
			}
		})
	}
	for i := 0; i < len(members) && 3*len(lists) < 2*len(members); i++ {
		if reply := <-replies; reply != nil {
			lists = append(lists, reply.Tags)
		}
	}
	return lists
}
