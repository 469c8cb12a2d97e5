package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// change is what clients were told of one follow or unfollow, with its repeats.
type change struct {
	followed         bool
	peer             int
	due, sent, saved time.Duration
	// open counts the attempts that were sent and not refused.
	open int
}

// changes are those of one key in one list.
type changes []*change

// followBook has every change, by the list's owner and then by the key that is followed.
type followBook map[string]map[string]changes

// isAnnouncement reports whether an entry only says that its request is about to be sent.
func isAnnouncement(op history.Op, state string) bool { return state == "" && op.Err == "" }

func newFollowBook(r *history.Record) followBook {
	book := followBook{}
	for _, f := range r.Follows {
		if book[f.Key] == nil {
			book[f.Key] = map[string]changes{}
		}
		all := book[f.Key][f.Target]
		i := slices.IndexFunc(all, func(c *change) bool { return c.due == f.Due && c.followed == f.Followed })
		if i < 0 {
			i, all = len(all), append(all, &change{followed: f.Followed, peer: f.Peer, due: f.Due, sent: Never, saved: Never})
			book[f.Key][f.Target] = all
		}
		c := all[i]
		switch c.sent = min(c.sent, f.Start); {
		case isAnnouncement(f.Op, f.State):
			c.open++
		case f.State == history.Refused:
			c.open--
		case f.State == history.Saved:
			c.saved = min(c.saved, f.End)
		}
	}
	return book
}

// mayBe reports whether a list that is read between start and end may have the key, or may lack it. A change
// is undone only by one that is due, and that was sent once the first was due: two that come closer may cross.
func (all changes) mayBe(followed bool, start, end time.Duration) bool {
	isUndone := func(saved time.Duration) bool {
		return slices.ContainsFunc(all, func(c *change) bool {
			return c.followed != followed && isDue(c.saved, start) && isDue(saved, c.sent)
		})
	}
	return !followed && !isUndone(beforeRun) || slices.ContainsFunc(all, func(c *change) bool {
		return c.followed == followed && c.open > 0 && c.sent <= end && !isUndone(c.saved)
	})
}

func (all changes) String() string {
	var told []string
	for _, c := range all {
		verb := "unfollowed"
		if c.followed {
			verb = "followed"
		}
		told = append(told, fmt.Sprintf("%s on peer %d at %s, saved at %s", verb, c.peer, moment(c.sent), moment(c.saved)))
	}
	return strings.Join(told, "; ")
}

// sureFollows are the keys that a read of a list must find.
func (c *checker) sureFollows(owner string, op history.Op) []string {
	list := c.follows[owner]
	return slices.DeleteFunc(slices.Sorted(maps.Keys(list)), func(key string) bool {
		return list[key].mayBe(false, op.Start, op.End) || c.profiles.mayBeUnheard(owner)
	})
}

// sureAuthors spells out a timeline's sure follows. It adds a key of nobody, since naming none admits all.
func (c *checker) sureAuthors(search *history.Search) string {
	return "from:" + strings.Join(append(c.sureFollows(search.As, search.Op), "nobody"), " from:")
}

// checkFollowed checks a key that a list or a timeline shows.
func (c *checker) checkFollowed(r request, owner, key string, whole bool) {
	all := c.follows[owner][key]
	switch {
	case all.mayBe(true, r.Start, r.End) || c.profiles.mayBeUnheard(owner):
	case !all.mayBe(true, beforeRun, r.End):
		c.blame(r, NotMatching, "%.16s has never followed %.16q", owner, key)
	case whole:
		c.blame(r, UnfollowLost, "%.16s still follows %.16q: %s", owner, key, all)
	}
}

// checkTimeline checks the authors of a timeline's results, and returns its query for any author.
func (c *checker) checkTimeline(r request, search *history.Search, q *query, whole bool) *query {
	for _, result := range search.Answer.Results {
		c.checkFollowed(r, search.As, result.Author, whole)
	}
	words := *q.Query
	words.From = nil
	return &query{Query: &words}
}

// checkFollows checks the lists that were read.
func (c *checker) checkFollows(result *Result) {
	for _, f := range c.Follows {
		switch {
		case f.State == history.Saved && f.Followed:
			result.Changes.Follows++
		case f.State == history.Saved:
			result.Changes.Unfollows++
		}
	}
	for _, list := range c.Listings {
		if list.Own == history.Hostile {
			continue
		}
		result.Changes.Lists++
		whole := list.Err == "" && !list.Gap
		r := request{Op: list.Op, verb: "follows of", object: list.Key, partial: !whole}
		for _, key := range list.Targets {
			c.checkFollowed(r, list.Key, key, whole)
		}
		for _, key := range c.sureFollows(list.Key, list.Op) {
			if !slices.Contains(list.Targets, key) {
				c.lack(r, &Outcome{}, whole, fmt.Sprintf("%.16s: %s", key, c.follows[list.Key][key]))
				break
			}
		}
	}
}

// followAttempt does not count as saved, since a repeat may take no slot. It only explains refusals.
func followAttempt(f history.Follow) attempt {
	a := attempt{request: request{Op: f.Op, verb: "unfollow of", object: f.Target}, settled: Never}
	if f.Followed {
		a.verb = "follow of"
	}
	if a.refused = f.State == history.Refused; a.refused || f.State == history.Saved {
		a.settled = f.End
	}
	return a
}
