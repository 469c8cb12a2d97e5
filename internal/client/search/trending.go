package search

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/meter"
	"github.com/murmur-search/murmur/internal/client/trend"
	"github.com/murmur-search/murmur/internal/client/vocabulary"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// talliesAsked members are asked for their busiest hashtags, and waited for until talliesWait.
	talliesAsked, talliesWait = 6, Deadline / 2
	// surveyLasts is how long one survey's candidates serve all of a peer's callers.
	surveyLasts = 10 * time.Second
	// minTrendPosts keeps a hashtag that was used once from being called busy.
	minTrendPosts = 2
	// trendsAtOnce candidates are read together, and more until so many have a post that counts.
	trendsAtOnce = 12
)

// trends is what a reader knows of busy hashtags.
type trends struct {
	tally trend.Tally
	// latest holds the last survey while nobody is making the next.
	latest chan survey
}

// survey has the candidates, and the first pages of those that have been needed.
type survey struct {
	began   time.Time
	tags    []string
	pages   []DatedPage
	unheard bool
}

// NoteStored counts a post that this peer stores.
func (r *Reader) NoteStored(e *shard.Entry) {
	r.trends.tally.Add(e.Record.Text, e.Record.ID.Time(), r.Verifier.Now())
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
	// Others may be waiting for the survey, so it outlives ctx.
	within, cancel := r.inTime(meter.Inherit(r.ctx, ctx), Deadline)
	defer cancel()
	var s survey
	latest := r.trends.latest
	if ctx.Err() != nil {
		latest = nil // a busy peer has given it no time, and select would choose by chance
	}
	select {
	case s = <-latest:
	case <-ctx.Done():
		return api.Answer[api.Trend]{Partial: true}, ctx.Err()
	}
	if hot.Age(s.began) >= surveyLasts {
		s = r.survey(within)
	}
	defer func() { r.trends.latest <- s }()

	weights, heard, read := map[string]float64{}, 0, 0
	for read < len(s.tags) && heard < trendsAtOnce && !answer.Partial {
		for _, page := range r.wave(within, &s, read, me) {
			answer.Shards, answer.Partial = append(answer.Shards, page.Shards...), answer.Partial || page.Unsettled()
			score := trend.ScoreOf(unmuted(page.Results, me), r.Verifier.Now())
			if score.Posts >= minTrendPosts {
				tag := vocabulary.SpelledAsIn(page.Results)(s.tags[read])
				answer.Results = append(answer.Results, api.Trend{Tag: tag, Posts: score.Posts, Authors: score.Authors})
				weights[tag] = score.Weight
			}
			read, heard = read+1, heard+btoi(score.Posts > 0)
		}
	}
	// Those that came to nothing may have kept others out.
	answer.Partial = answer.Partial || heard < trendsAtOnce && read == trend.Listed
	slices.SortStableFunc(answer.Results, func(a, b api.Trend) int { return cmp.Compare(weights[b.Tag], weights[a.Tag]) })
	answer.Results = answer.Results[:min(len(answer.Results), limit, trendsAtOnce)]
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

func (r *Reader) survey(ctx context.Context) survey {
	began, lists := time.Now(), r.tallies(ctx, r.Overlay.Among(ring.Arc{}, talliesAsked))
	own := r.trends.tally.Busiest(r.Verifier.Now())
	return survey{began: began, tags: trend.Candidates(append(lists, own)), unheard: len(lists) == 0}
}

// wave returns the pages of the candidates from first on, and reads those that a survey lacks or has had too long.
// They are of the usual size, which a hot tag's relays hold already.
func (r *Reader) wave(ctx context.Context, s *survey, first int, me Me) []api.Answer[api.Post] {
	tags := s.tags[first:min(first+trendsAtOnce, len(s.tags))]
	pages, lacking := make([]api.Answer[api.Post], len(tags)), len(s.pages) == first
	if lacking {
		s.pages = append(s.pages, make([]DatedPage, len(tags))...)
	}
	var reads sync.WaitGroup
	for i, tag := range tags {
		reads.Go(func() { // a page that fails says so itself
			kept := &s.pages[first+i]
			if lacking || !kept.Unsettled() && !hot.IsFresh(kept.AsOf) {
				*kept, _ = r.DatedPosts(ctx, api.Request{Query: tag}, Me{Hides: nobody})
			}
			pages[i] = kept.Answer
			if len(pages[i].Results) == api.DefaultLimit && len(unmuted(pages[i].Results, me)) < minTrendPosts {
				pages[i], _ = r.Posts(ctx, api.Request{Query: tag}, me) // muted posts have filled it
			}
		})
	}
	reads.Wait()
	return pages
}

// tallies returns the lists of the first two thirds of some members, since the rest may be away.
func (r *Reader) tallies(ctx context.Context, members []peerid.Peer) (lists [][]string) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(meter.Read(ctx), talliesWait)
	defer cancel()
	replies := async.FanOut(async.In(&calls), members, func(member peerid.Peer) *wire.Trends {
		if reply, err := wire.TrendsMethod.Call(ctx, r.Endpoint, member, struct{}{}); err == nil {
			return &reply
		}
		return nil
	})
	for i := 0; i < len(members) && 3*len(lists) < 2*len(members); i++ {
		if reply := <-replies; reply != nil {
			lists = append(lists, reply.Tags)
		}
	}
	return lists
}
