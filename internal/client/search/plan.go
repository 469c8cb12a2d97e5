package search

import (
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/follows"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
)

// Me is whoever searches.
type Me struct {
	// Key is what from:me and to:me stand for. It is called only if a query has one.
	Key func() (posting.Key, error)
	// Hides reports whether an author is muted.
	Hides func(posting.Key) bool
	// Lists has whom keys follow. It is used only for people, usernames and from:following.
	Lists *follows.Lists
}

// plan is a search whose authors have become keys.
type plan struct {
	find finder
	// names are the accounts of the usernames' shards. If any is missing, so may be an author.
	names []api.ShardAnswer
	sure  bool
	// named are the keys that usernames and from:me stand for, and unborne the usernames that nobody has.
	named   []posting.Key
	unborne []string
	// mentioned are the key that to:me stands for, and the former ones under which posts are still shown.
	mentioned []posting.Key
	// overlaps is as in a finding.
	overlaps bool
}

func parseSearch(query string) (text.Search, error) {
	search, err := text.ParseSearch(query)
	if err != nil {
		return nil, api.Errorf(api.ErrInvalid, "%w", err)
	}
	return search, nil
}

// plan refuses a search for a name that nobody has.
func (r *Reader) plan(ctx context.Context, search text.Search, me Me) (plan, error) {
	p, err := r.replan(ctx, search, me, plan{}, nil)
	if err == nil && len(p.unborne) > 0 {
		err = api.Errorf(api.ErrInvalid, "nobody is called @%s", p.unborne[0])
	}
	return p, err
}

func nobody(posting.Key) bool { return false }

// replan does not. It also finds the deletes and edits of the authors who are shown, and whom a name no longer lets in:
// some that were named before, and any that it now excludes.
func (r *Reader) replan(
	ctx context.Context, search text.Search, me Me, last plan, shown []*posting.Record,
) (plan, error) {
	unshown := func(key posting.Key) bool {
		return !slices.ContainsFunc(shown, func(post *posting.Record) bool { return post.Author == key })
	}
	p := plan{sure: true, named: without(last.named, unshown)}
	bearers, err := r.bearersOf(ctx, search, me, &p)
	if err != nil {
		return p, err
	}
	var parts []finder
	for _, a := range search {
		if a.MentionsMe() {
			key, err := me.Key()
			if err != nil {
				return p, err
			}
			parts = append(parts, r.formerMentions(&p, a.Query, key, last.mentioned, shown)...)
			a.Query = a.For(key)
		}
		except, err := keysOf(a.Except, bearers, me, false)
		if err != nil {
			return p, err
		}
		authors, err := r.authorsOf(a, except, bearers, me)
		switch {
		case err != nil:
			return p, err
		case slices.ContainsFunc(namesOf(a.Except), func(name string) bool { _, known := bearers[name]; return !known }):
			parts = append(parts, unasked(a.Query, false)) // any author may bear it
		case !a.HasAuthors():
			parts = append(parts, r.anyoneBut(a.Query, except, me))
		case len(authors) > 0:
			parts = append(parts, r.among(a.Query, authors, me.Hides))
		default:
			parts = append(parts, unasked(a.Query, p.sure))
		}
		if hasNames(a) {
			p.named = append(p.named, without(authors, func(key posting.Key) bool { return slices.Contains(p.named, key) })...)
			gone := without(except, unshown)
			if a.HasAuthors() {
				gone = without(last.named, func(key posting.Key) bool { return unshown(key) || slices.Contains(authors, key) })
			}
			if len(gone) > 0 {
				parts = append(parts, onlyChanges(r.among(a.Query, gone, nobody)))
			}
		}
	}
	p.find = union(parts, whole)
	p.overlaps = len(search) > 1 || len(p.mentioned) > 1 || len(search[0].Choices()) > 0
	return p, nil
}

// anyoneBut has the replicas leave out as many of some authors as the query can name, and hides the others.
func (r *Reader) anyoneBut(query *text.Query, except []posting.Key, me Me) finder {
	query = text.Without(query, except)
	hidden := func(key posting.Key) bool { return slices.Contains(except, key) || me.Hides(key) }
	return r.oneQuery(shard.MatchQuery(query), query, hidden)
}

// canChange reports whether an alternative can come to match other posts.
func canChange(a text.Alternative) bool { return hasNames(a) || a.MentionsMe() }

// hasNames reports whether an alternative's authors can change.
func hasNames(a text.Alternative) bool {
	return slices.ContainsFunc(a.Lists(), func(list text.Authors) bool { return list.Me || len(namesOf(list)) > 0 })
}

// onlyChanges finds what becomes of posts that were given, and are results no more.
func onlyChanges(find finder) finder {
	return func(ctx context.Context, q quest) finding { return find(ctx, q).hidden() }
}

// unasked stands for a query with no author to ask about: surely none fits it, or none could be found out.
func unasked(query *text.Query, sure bool) finder {
	return func(_ context.Context, q quest) finding {
		f := nothing(q)
		f.progressed, f.finished, f.shards = sure, sure, unreadSpellings(query)
		for _, term := range shard.MatchQuery(query).Terms() {
			f.shards = append(f.shards, skipped(term))
		}
		return f
	}
}

// run finds posts, and accounts for the usernames too.
func (p plan) run(ctx context.Context, q quest) finding {
	f := p.find(ctx, q)
	f.passLosses(q.want)
	f.overlaps = p.overlaps
	f.shards, f.doubtful = slices.Concat(f.shards, p.names), f.doubtful || !p.sure
	for i := range f.shards {
		// A shard that was covered in one part does not make up for what another lacks.
		f.shards[i].Covered = f.shards[i].Covered && f.sure()
	}
	return f
}
