package search

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/text"
)

// list is one of the two that a people search reads: the exact name, then the names that extend it.
type list struct {
	shard.Term
	pool     *pool
	coverage coverage
}

// People returns a page of the profiles whose usernames start with the query, exact matches first.
func (r *Reader) People(ctx context.Context, request api.Request) (answer api.Answer[api.Profile], err error) {
	start := time.Now()
	limit, err := limitOf(request)
	if err != nil {
		return answer, err
	}
	name, err := text.FoldUsername(request.Query)
	if err != nil {
		return answer, api.Errorf(api.ErrInvalid, "%w", err)
	}
	tie := shard.Filter{Text: "@" + name}
	from, err := parseCursor(request.Cursor, tie)
	if err != nil {
		return answer, err
	}

	lists := []*list{{Term: shard.Username(name)}, {Term: shard.Prefix(name)}}
	within, cancel := r.inTime(ctx, shallowDeadline)
	defer cancel()
	var work sync.WaitGroup
	for i, high := int(from.list), from.high; i < len(lists); i, high = i+1, shard.Top() {
		l := lists[i]
		matcher, _ := shard.Filter{Mode: []shard.Mode{shard.Named, shard.Extending}[i], Text: name}.Compile() // these modes always compile
		l.pool = r.newPool(matcher, posting.ID{}, high)
		l.pool.hidden, l.pool.upgrade = r.Muted, r.newestSeen
		work.Go(func() { l.coverage = r.scanPeople(within, l, limit) })
	}
	work.Wait()

	var page []*posting.Record
	open := true
	for i, l := range lists {
		if l.pool == nil || !open {
			answer.Shards = append(answer.Shards, skipped(l.Term))
			continue
		}
		answer.Shards = append(answer.Shards, shardAnswer(l.Term, l.coverage))
		answer.Partial = answer.Partial || !l.coverage.whole()
		if len(page) == limit {
			if len(l.pool.results(posting.ID{})) > 0 || !l.coverage.whole() {
				answer.Next = cursor{list: uint8(i), high: shard.Top()}.encode(tie)
			}
			continue
		}
		results, next := l.pool.page(l.coverage, limit-len(page))
		shown, all := r.show(start, results)
		// A rename may have been seen since the pool took the old name.
		shown = slices.DeleteFunc(shown, func(p *posting.Record) bool {
			return !l.pool.matcher.Match(p) || slices.ContainsFunc(page, func(earlier *posting.Record) bool { return earlier.ID == p.ID })
		})
		page, answer.Partial = append(page, shown...), answer.Partial || !all || len(shown) < len(results)
		if next != nil {
			answer.Next, open = cursor{list: uint8(i), high: *next}.encode(tie), false
		}
	}
	answer.Results, answer.TookMS = r.profilesOf(page), millisecondsSince(start)
	return answer, ctx.Err()
}

func (r *Reader) scanPeople(ctx context.Context, l *list, limit int) coverage {
	s := &scan{Reader: r, home: l.Shard, pool: l.pool, want: limit, slack: pageSlack, relays: l.pool.high == shard.Top(), giveUp: r.stuckAt(time.Now())}
	if s.relays {
		s.routes = r.routeFor(ctx, l.Shard, l.pool.matcher.Filter)
	}
	return s.run(ctx)
}

// Profile returns an answer with the newest profile of a key, if it has one.
func (r *Reader) Profile(ctx context.Context, key posting.Key) (answer api.Answer[api.Profile], err error) {
	start, term := time.Now(), shard.From(key, shard.People)
	within, cancel := r.inTime(ctx, shallowDeadline)
	defer cancel()
	found, covered := r.find(within, term.Shard, posting.ID(key))
	if found == nil {
		found = r.Seen(key)
	}
	shown, all := []*posting.Record{}, true
	if found != nil {
		shown, all = r.show(start, []*posting.Record{found})
	}
	shown = slices.DeleteFunc(shown, (*posting.Record).IsRemoval)
	answer.Results, answer.Partial = r.profilesOf(shown), !covered.whole() || !all
	answer.Shards, answer.TookMS = []api.ShardAnswer{shardAnswer(term, covered)}, millisecondsSince(start)
	return answer, ctx.Err()
}

func (r *Reader) profilesOf(records []*posting.Record) []api.Profile {
	profiles := make([]api.Profile, len(records))
	for i, p := range records {
		profiles[i] = api.Profile{
			Key: p.Author.String(), Username: p.Username, DisplayName: p.DisplayName, Bio: p.Text, Version: p.Version, Payload: p.Payload,
			Signed: p.Signed(r.Verifier.Network), Signature: p.Signature(),
		}
	}
	return profiles
}
