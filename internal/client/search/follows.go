package search

import (
	"context"
	"math"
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
	// idleAge is that at which a copy of the viewer's follows is read again, by a search that does not wait for it.
	idleAge = time.Minute
	anyAge  = time.Duration(math.MaxInt64)
)

// follows returns the viewer's list. An identity that is not known follows nobody, and has the error.
func (me Me) follows(maxAge time.Duration) (*follows.Copy, error) {
	key, err := me.Key()
	if err != nil {
		key = posting.Key{}
	}
	return me.Lists.Of(key, maxAge), err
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
	list, err := me.follows(follows.Current)
	if err != nil {
		return err
	}
	keys, sure := list.Wait(ctx)
	if sure {
		bearers[following] = keys
		return nil
	}
	key, err := me.Key()
	p.names, p.sure = append(p.names, shardAnswer(shard.From(key, shard.Posts), coverage{})), false
	return err
}

// hasCopies reports whether a username has too many bearers to search among.
func hasCopies[T any](bearers []T) bool { return len(bearers) > api.MaxLimit }

// followedAmong returns those of a name's many bearers whom the viewer follows.
func followedAmong(bearers map[string][]posting.Key, name string) []posting.Key {
	return without(bearers[name], func(key posting.Key) bool { return !slices.Contains(bearers[following], key) })
}

// changesOfFollows returns a test of whether the viewer's follows have changed since its last call.
func changesOfFollows(search text.Search, me Me) func() bool {
	if !slices.ContainsFunc(search, hasFollowing) {
		return func() bool { return false }
	}
	var last []posting.Key
	return func() bool {
		list, _ := me.follows(idleAge) // the next plan reports the error
		keys, _ := list.Last()
		changed := !slices.Equal(keys, last)
		last = keys
		return changed
	}
}
