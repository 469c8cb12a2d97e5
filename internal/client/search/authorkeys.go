package search

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
)

// authorsOf returns the keys that are in every one of an alternative's lists, and not among except, in order.
func (r *Reader) authorsOf(
	a text.Alternative, except []posting.Key, bearers map[string][]posting.Key, me Me,
) ([]posting.Key, error) {
	var common map[posting.Key]bool
	for _, list := range a.Authors {
		keys, err := keysOf(list, bearers, me, true)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(a.Traits(), func(label string) bool { return slices.Contains(posting.SetLabels, label) }) {
			r.choose(keys[:len(list.Keys)])
		}
		kept := map[posting.Key]bool{}
		for _, key := range keys {
			if (common == nil || common[key]) && !slices.Contains(except, key) {
				kept[key] = true
			}
		}
		common = kept
	}
	return slices.SortedFunc(maps.Keys(common), func(a, b posting.Key) int { return posting.ID(a).Compare(posting.ID(b)) }), nil
}

// namesOf returns the entries of bearers that a list needs.
func namesOf(list text.Authors) []string {
	if list.Following {
		return append(slices.Clip(list.Names), following)
	}
	return list.Names
}

// keysOf returns a list's keys. Where those are wanted, a name that has copies stands for the bearers who are followed.
func keysOf(list text.Authors, bearers map[string][]posting.Key, me Me, wanted bool) (keys []posting.Key, err error) {
	for _, key := range list.Keys {
		keys = append(keys, key)
	}
	for _, name := range namesOf(list) {
		if wanted && name != following && hasCopies(bearers[name]) {
			keys = append(keys, followedAmong(bearers, name)...)
		} else {
			keys = append(keys, bearers[name]...)
		}
	}
	if !list.Me {
		return keys, nil
	}
	key, err := me.Key()
	return append(keys, key), err
}

func usernamesIn(search text.Search) (names []string) {
	for _, a := range search {
		for _, authors := range a.Lists() {
			names = append(names, authors.Names...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// bearersOf returns the keys that have each of a search's usernames, which are not unique. A name whose shard is
// missing has no entry, since its list may lack a bearer or have a former one.
func (r *Reader) bearersOf(ctx context.Context, search text.Search, me Me, p *plan) (map[string][]posting.Key, error) {
	names := usernamesIn(search)
	found := make([]finding, len(names))
	var work sync.WaitGroup
	for i, name := range names {
		work.Go(func() { found[i] = r.findBearers(ctx, name, api.MaxLimit+1) })
	}
	work.Wait()

	bearers := map[string][]posting.Key{}
	isCopied := func(f finding) bool { return hasCopies(f.results) }
	if slices.ContainsFunc(search, hasFollowing) || slices.ContainsFunc(found, isCopied) {
		if err := addFollowing(ctx, bearers, me, p); err != nil {
			return nil, err
		}
	}
	for i, f := range found {
		name := names[i]
		if isCopied(f) && len(bearers[following]) > 0 {
			f = r.findBearers(ctx, name, maxNamesakes+1)
		}
		p.names, p.sure = append(p.names, f.shards...), p.sure && f.whole()
		if _, known := bearers[following]; !f.whole() && len(bearers[following]) > 0 || isCopied(f) && !known {
			continue
		}
		bearers[name] = nil
		for _, profile := range f.results {
			bearers[name] = append(bearers[name], profile.Author)
		}
		switch {
		case len(f.results) > maxNamesakes, isCopied(f) && len(followedAmong(bearers, name)) == 0:
			return nil, api.Errorf(api.ErrInvalid,
				"more than %d people are called @%s: find the right one among people, and follow them or use from:KEY",
				api.MaxLimit, name)
		case !f.whole():
			delete(bearers, name)
		case len(f.results) == 0 && f.shards[0].Gap == "":
			p.unborne = append(p.unborne, name)
		}
	}
	return bearers, nil
}

func (r *Reader) findBearers(ctx context.Context, name string, want int) finding {
	term, q := shard.Username(name), quest{high: shard.Top(), want: want}
	matcher, _ := shard.Filter{Mode: shard.Named, Text: name}.Compile() // this mode always compiles
	p := r.newPool(term.Shard, matcher, q.low, q.high)
	p.upgrade = r.newestSeen
	s := r.scanFor(term.Shard, p, q)
	s.giveUp = r.stuckAt(time.Now())
	s.lookUpFirstPage(ctx)
	covered := s.run(ctx)
	covered.doubtful = !r.addUnlisted(ctx, p, covered.floor) || covered.doubtful
	f := findingOf(p, covered, q)
	f.shards = []api.ShardAnswer{shardAnswer(term, covered)}
	return f
}
