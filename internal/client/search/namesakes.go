package search

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/follows"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// Keys are cheap, so only the viewer's own circle tells a person from their copies: those whom the viewer follows
// come first, and then those whom most of them follow.

const (
	// maxNamesakes bounds the profiles of one name that are looked through for the viewer's circle.
	maxNamesakes = 4096
	// circleMargin is the time that a page of people keeps for its other work.
	circleMargin = 300 * time.Millisecond
)

// closeness is a key's place in the viewer's circle.
type closeness struct {
	followed   bool
	followedBy int
}

// compare orders the closer first.
func (a closeness) compare(b closeness) int {
	return cmp.Or(prefer(a.followed, b.followed), cmp.Compare(b.followedBy, a.followedBy))
}

// weighNamesakes finds the closeness of the people of some lists, given the first stretch of each. It adds to listed
// the people of the viewer's circle whom their namesakes have pushed out of those.
func (s *peopleSearch) weighNamesakes(
	ctx context.Context, lists []shard.List, first []*stretch, listed map[posting.ID]*posting.Record,
) {
	deadline := s.began.Add(shallowDeadline - circleMargin)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	areNamesakes := hasNamesakes(slices.Collect(maps.Values(listed)))
	circle := s.circle(ctx, areNamesakes)
	for _, key := range circle {
		s.closeness[key] = closeness{true, s.closeness[key].followedBy}
	}
	if !areNamesakes || len(circle) == 0 {
		return
	}
	over, stop := context.WithCancel(ctx)
	stop()
	s.me.Lists.Followers(over, circle, nil) // starts their reads beside those of the namesakes
	all := maps.Clone(listed)
	for i, got := range first {
		s.partial = !s.readNamesakes(ctx, lists[i], *got, all) || s.partial
	}
	var keys []posting.Key
	for _, p := range all {
		keys = append(keys, p.Author)
	}
	counts, whole := s.me.Lists.Followers(ctx, circle, keys)
	s.partial = s.partial || !whole
	for id, p := range all {
		if place := (closeness{s.closeness[p.Author].followed, counts[p.Author]}); place != (closeness{}) {
			s.closeness[p.Author], listed[id] = place, p
		}
	}
}

// circle returns whom the viewer follows. One who is known to follow nobody never waits for it.
func (s *peopleSearch) circle(ctx context.Context, needed bool) []posting.Key {
	list, _ := s.me.follows(anyAge) // a search for people needs no identity
	keys, known := list.Last()
	switch {
	case !needed:
		return keys
	case known && len(keys) == 0:
		_, _ = s.me.follows(idleAge) // for the next search
		return nil
	case known:
		list, _ = s.me.follows(follows.Current)
	}
	keys, _ = list.Wait(ctx)
	return keys
}

// readNamesakes reads a list on for as long as its stretches end among namesakes. It reports false if it could not.
func (s *peopleSearch) readNamesakes(
	ctx context.Context, list shard.List, got stretch, all map[posting.ID]*posting.Record,
) bool {
	for got.next != nil && len(all) < maxNamesakes && (!list.Ranks() || endsAmongNamesakes(got.people)) {
		if got = s.readStretch(ctx, list, *got.next, maxStretch); !got.whole() {
			return false
		}
		for _, p := range got.people {
			all[p.ID] = p.Record
		}
	}
	return true
}

// endsAmongNamesakes reports whether a stretch may have more of its nearest people beyond its end.
func endsAmongNamesakes(people []person) bool {
	if len(people) < 2 {
		return false
	}
	return hasNamesakes([]*posting.Record{people[len(people)-2].Record, people[len(people)-1].Record})
}

// hasNamesakes reports whether any two profiles share a username or a display name.
func hasNamesakes(profiles []*posting.Record) bool {
	seen := map[string]bool{}
	for _, p := range profiles {
		for _, name := range []string{"@" + p.Username, " " + p.DisplayName} {
			if name = strings.ToLower(name); seen[name] && name != " " {
				return true
			}
			seen[name] = true
		}
	}
	return false
}

// noteCloseness tells the viewer why some people come first.
func (s *peopleSearch) noteCloseness(profiles []api.Profile, of []*posting.Record) {
	for i, p := range of {
		profiles[i].Followed, profiles[i].FollowedBy = s.closeness[p.Author].followed, s.closeness[p.Author].followedBy
	}
}
