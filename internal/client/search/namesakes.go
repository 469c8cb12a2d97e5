package search

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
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
	if len(listed)+len(s.remembered) == 0 {
		return
	}
	circle := s.circle()
	for _, key := range circle {
		s.closeness[key] = closeness{true, s.closeness[key].followedBy}
	}
	if len(circle) == 0 || !hasNamesakes(slices.Collect(maps.Values(listed))) {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, s.began.Add(shallowDeadline-circleMargin))
	defer cancel()
	s.me.Lists.RenewCircle(ctx, circle) // beside the reads of the namesakes
	all := maps.Clone(listed)
	for i, got := range first {
		s.partial = !s.readNamesakes(ctx, lists[i], *got, all) || s.partial
	}
	var keys []posting.Key
	for _, p := range all {
		keys = append(keys, p.Author)
	}
	followers := s.me.Lists.Followers(ctx, circle, keys)
	s.partial, s.accounts = s.partial || !followers.Whole, append(s.accounts, followers.Losses...)
	for id, p := range all {
		if place := (closeness{s.closeness[p.Author].followed, followers.Counts[p.Author]}); place != (closeness{}) {
			s.closeness[p.Author], listed[id] = place, p
		}
	}
}

// beginCircle has the viewer's follows read beside the names. A search for people needs no identity.
func (s *peopleSearch) beginCircle(ctx context.Context) {
	viewer := s.me.keyIfAny()
	s.me.Lists.Renew(ctx, viewer, hot.MaxAge)
	s.circle = sync.OnceValue(func() []posting.Key {
		list, err := s.me.Lists.Get(ctx, viewer)
		if s.accounts = append(s.accounts, list.Losses...); err != nil {
			s.accounts, s.partial = append(s.accounts, unreadFollows(viewer)), true
		}
		return list.Keys
	})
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
		profiles[i].Followed, profiles[i].FollowedBy = slices.Contains(s.circle(), p.Author), s.closeness[p.Author].followedBy
	}
}
