package search

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/follows"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
)

const (
	// following is the entry for from:following among the bearers of usernames. No username is empty.
	following = ""
	// idleAge is that at which a resting stream reads the viewer's follows again, to show a change within a minute.
	idleAge = time.Minute - pageEvery - Deadline
)

// keyIfAny returns the zero key for an identity that is not known, which follows nobody.
func (me Me) keyIfAny() posting.Key {
	key, err := me.Key()
	if err != nil {
		return posting.Key{}
	}
	return key
}

// unreadFollows accounts for a list that could not be read.
func unreadFollows(owner posting.Key) api.ShardAnswer {
	return shardAnswer(shard.From(owner, shard.Posts), coverage{})
}

// readsFollows reports whether a query is for a list of follows. Other searches wait for those, so they are not paced.
func readsFollows(query *text.Query) bool {
	return slices.Contains(query.Traits(), posting.FollowsLabel)
}

func hasFollowing(a text.Alternative) bool {
	return slices.ContainsFunc(a.Lists(), func(list text.Authors) bool { return list.Following })
}

// addFollowing gives bearers the viewer's follows, if a search needs them. A list that cannot be read has no entry,
// as a name has none, and its shard is then missing.
func addFollowing(ctx context.Context, bearers map[string][]posting.Key, me Me, p *plan) error {
	viewer, err := me.Key()
	if err != nil {
		return err
	}
	if list, err := me.Lists.Get(ctx, viewer); err == nil {
		bearers[following], p.names = list.Keys, append(p.names, list.Losses...)
	} else {
		p.names, p.sure = append(p.names, unreadFollows(viewer)), false
	}
	return nil
}

// hasCopies reports whether a username has too many bearers to search among.
func hasCopies[T any](bearers []T) bool { return len(bearers) > api.MaxLimit }

// followedAmong returns those of a name's many bearers whom the viewer follows.
func followedAmong(bearers map[string][]posting.Key, name string) []posting.Key {
	return without(bearers[name], func(key posting.Key) bool { return !slices.Contains(bearers[following], key) })
}

// changesOfFollows returns a test of whether the viewer's follows, or their loss, have changed since its last call.
func changesOfFollows(ctx context.Context, search text.Search, me Me) func() bool {
	if !slices.ContainsFunc(search, hasFollowing) {
		return func() bool { return false }
	}
	var last follows.Copy
	return func() bool {
		list := me.Lists.Renew(ctx, me.keyIfAny(), idleAge) // the next plan reports an unknown identity
		changed := !slices.Equal(list.Keys, last.Keys) || list.IsLost() != last.IsLost()
		last = list
		return changed
	}
}

// lacksAuthors reports whether a list of follows or a username has a loss that nobody has accepted. The authors that
// it has taken may post at any time, so no range of skipped dates would cover them.
func (p plan) lacksAuthors() bool {
	return slices.ContainsFunc(p.names, func(s api.ShardAnswer) bool { return s.Gap == api.GapLost })
}
