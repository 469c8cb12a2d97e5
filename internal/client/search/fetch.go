package search

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// knownAuthors is how many cards a reader remembers. A thread has few authors.
const knownAuthors = 256

// Post returns an answer with the post that has this ID, unless it is deleted or was never made.
// The ID leads to the author's card, and that to the author's shard.
func (r *Reader) Post(ctx context.Context, id posting.ID) (api.Answer[api.Post], error) {
	start, answer := time.Now(), api.Answer[api.Post]{Results: []api.Post{}}
	within, cancel := r.inTime(ctx, Deadline)
	defer cancel()
	read := func(term shard.Term, id posting.ID) *posting.Record {
		found, covered := r.find(within, term.Shard, id)
		answer.Shards, answer.Partial = append(answer.Shards, shardAnswer(term, covered)), !covered.whole()
		return found
	}
	author, known := r.authors.Get(id.Author())
	if !known {
		if card := read(shard.CardOf(id.Author()), posting.CardID(id.Author())); card != nil && id.By(card.Author) {
			author, known = card.Author, true
			r.authors.Add(id.Author(), author)
		}
	}
	if known {
		if post := read(shard.From(author, shard.Posts), id); post != nil && post.Kind == posting.Post {
			answer.Results = append(answer.Results, r.postOf(post))
		}
	}
	for i, account := range answer.Shards {
		if account.State == api.Missing { // any one replica's card will do
			answer.Shards[i].Covered, answer.Partial = i+1 < len(answer.Shards) && answer.Shards[i+1].State != api.Missing, true
		}
	}
	if len(answer.Shards) > 1 { // a card that is found lacks nothing
		nameGap(&answer.Shards[0], wire.Gap{})
	}
	answer.MarkLosses()
	answer.TookMS = millisecondsSince(start)
	return answer, ctx.Err()
}

// Listing is a page of an author's posts.
type Listing struct {
	Posts []*posting.Record
	// Next is where the next page begins, if there is one.
	Next *posting.ID
	wire.Completeness
	// Shards are those that were read for it: the author's own, and its children.
	Shards []shard.Shard
}

// PostsBy returns an author's posts from high down, muted or not.
func (r *Reader) PostsBy(ctx context.Context, author posting.Key, high posting.ID) (page Listing) {
	q := quest{high: high}
	_, f, covered := r.readAuthor(ctx, author, &q, false)
	page.Posts, page.Next = f.page(q)
	if page.Shards = slices.Collect(maps.Keys(covered.marking)); f.whole() || f.sure() && page.Next != nil {
		page.Completeness = wire.AllBut(covered.gap)
	}
	return page
}

// Locate is Find for a caller to whom it matters that the shard may have lost the record, or a later version.
func (r *Reader) Locate(ctx context.Context, home shard.Shard, id posting.ID) (*posting.Record, wire.Completeness) {
	ctx, cancel := r.patiently(ctx, stride{})
	defer cancel()
	found, covered := r.find(ctx, home, id)
	switch {
	case !covered.finished:
		return found, wire.Completeness{}
	case !covered.whole():
		return found, wire.InDoubt()
	}
	return found, wire.AllBut(covered.gap)
}

// readAuthor reads a page of an author's posts, as long a one as arrives, and sets the quest's want to that.
func (r *Reader) readAuthor(ctx context.Context, author posting.Key, q *quest, proofs bool) (*pool, finding, coverage) {
	home := shard.From(author, shard.Posts)
	for step := (stride{}); ; {
		q.want = step.size()
		began := time.Now()
		p, covered := r.readStride(ctx, home.Shard, *q, step, proofs)
		f := findingOf(p, covered, *q)
		f.shards = []api.ShardAnswer{shardAnswer(home, covered)}
		step = step.after(f, time.Since(began), r.LinkGrace())
		if step.size() >= q.want || ctx.Err() != nil || !r.mayBeTooLong(ctx, home.Shard, covered) {
			return p, f, covered
		}
	}
}

// readStride makes one try, without a filter, in a stride's time.
func (r *Reader) readStride(ctx context.Context, at shard.Shard, q quest, step stride, proofs bool) (*pool, coverage) {
	everything, _ := shard.Filter{}.Compile() // the zero filter always compiles
	s := r.scanFor(at, r.newPool(at, everything, q.low, q.high), q)
	s.slack, s.proofs, s.giveUp = hot.PageSlack, proofs, r.stuckAt(time.Now())
	ctx, cancel := r.patiently(ctx, step)
	defer cancel()
	return s.pool, s.run(ctx)
}

// mayBeTooLong tells a page that did not fit the link from a shard without a quorum, which fails an empty page too.
func (r *Reader) mayBeTooLong(ctx context.Context, home shard.Shard, failed coverage) bool {
	return failed.responded || failed.listed && r.givesEmptyPage(ctx, home)
}

func (r *Reader) givesEmptyPage(ctx context.Context, home shard.Shard) bool {
	_, sure := r.Find(ctx, home, posting.FirstAt(1))
	return sure
}
