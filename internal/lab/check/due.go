package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check/match"
	"github.com/murmur-search/murmur/internal/lab/history"
)

const (
	// A search is deep if it must read past this many of its rarest term's newest postings.
	deepAfter = 4000
	// A deep search that runs out of time is judged on this many.
	deepReach = 500_000
)

// scope is the part of the ledger that a page is drawn from.
type scope struct {
	window
	// start is when the posts must have been due. It is an earlier page's start
	// if that page may have read on past its last result.
	start time.Duration
	deep  bool
	span  int // of the rarest term's postings, to fill the page
}

func (s *searchChecker) scopeOf(i int, q *query, limit int) scope {
	search, l := &s.Searches[i], s.posts
	low, high := l.before(q.Since), l.upTo(s.Run.Epoch.Add(search.Start+l.ahead))
	if !q.Until.IsZero() {
		high = min(high, l.before(q.Until))
	}
	all := window(q.lists).within(low, high)
	sc := scope{window: all, start: search.Start}
	if search.Cursor != "" {
		var ceiling int32
		ceiling, sc.start = s.ceilingOf(i, high)
		sc.window = all.within(low, ceiling)
	}

	// A busy term gains thousands of posts within the ledger's allowance for clocks, and the search had none of them to read.
	present := l.upTo(s.Run.Epoch.Add(search.Start))
	all, toRead := all.within(low, present), sc.within(low, present)
	sc.span = len(toRead[0])
	matches := 0
	for read, place := range toRead.newestFirst() {
		if p := l.at(place); p.sent <= search.Start && p.deleteSaved > search.Start {
			if matches++; matches == limit {
				sc.span = read
				break
			}
		}
	}
	sc.deep = len(all[0])-len(toRead[0])+sc.span > deepAfter
	return sc
}

// ceilingOf finds where a later page takes over. Cursors are opaque, so that is
// after the last result of the last whole page before it. What a flagged page
// lacks is owed by the pages that follow.
func (s *searchChecker) ceilingOf(i int, high int32) (ceiling int32, start time.Duration) {
	search := &s.Searches[i]
	start = search.Start
	for at := s.previous[i]; at >= 0; at = s.previous[at] {
		before := &s.Searches[at]
		results := before.Answer.Results
		if !isWhole(before) {
			start = before.Start
		} else if len(results) > 0 {
			return s.posts.upTo(results[len(results)-1].Time), start
		}
		if before.Cursor == "" {
			return high, start
		}
	}
	if results := search.Answer.Results; len(results) > 0 {
		return s.posts.before(results[0].Time), search.Start
	}
	return 0, search.Start
}

// unreadOf finds the places that no page before page i had reached, and when posts there must have been due.
// A flag on those pages is no excuse for a post that fell due there afterwards.
func (s *searchChecker) unreadOf(i int) (below int32, start time.Duration) {
	search := &s.Searches[i]
	start = search.Start
	for at := s.previous[i]; at >= 0; at = s.previous[at] {
		before := &s.Searches[at]
		results := before.Answer.Results
		if len(results) < cmp.Or(before.Limit, defaultLimit) {
			if hasState(before.Answer.Shards, history.Missing) {
				break
			}
			start = before.Start
		}
		if len(results) > 0 {
			return s.posts.before(results[len(results)-1].Time), start
		}
	}
	if results := search.Answer.Results; len(results) > 0 {
		return s.posts.before(results[0].Time), search.Start
	}
	return 0, search.Start
}

// firstLacking finds the newest due post that a page should hold and does not.
func (s *searchChecker) firstLacking(i int, q *query, limit int, sc scope) *post {
	search := &s.Searches[i]
	answer := search.Answer
	held := make([]int32, len(answer.Results))
	for n, result := range answer.Results {
		held[n] = s.results[result].place
	}
	// Posts of the same time as its oldest result may be on the next page.
	floor := s.posts.size()
	if n := len(answer.Results); n > 0 {
		floor = s.posts.upTo(answer.Results[n-1].Time)
	}
	last, _ := s.lastBefore(i)
	ahead := s.aheadOf(i)
	unread, unreadStart := s.unreadOf(i)

	for read, place := range sc.newestFirst() {
		// A short page is judged on what a full one would have held, but a deep
		// search that ran out of time only on what it must have reached.
		if answer.Next != "" && place < floor && (len(held) >= limit || sc.deep && read > deepReach) {
			break
		}
		p := s.posts.at(place)
		isOwed := func(start time.Duration) bool {
			return p.dueIn(start, search.End) && (p.edits == nil || p.hasDueMatch(q, start, search.End))
		}
		if due := isOwed(sc.start) || place < unread && isOwed(unreadStart); !due || slices.Contains(held, place) {
			continue
		}
		if len(ahead) > 0 && holdsID(ahead, s.posts.identified(p).id) {
			continue
		}
		if last != nil && p.time.Equal(last.Time) {
			if shown, since := s.tiesBefore(i, p.time); holdsID(shown, s.posts.identified(p).id) || !isDue(p.saved, since) {
				continue
			}
		}
		if p.edits != nil || q.verdict(place, p.text) == match.Yes {
			return s.posts.identified(p)
		}
	}
	return nil
}

func isWhole(search *history.Search) bool {
	return claimsWhole(search.Answer, cmp.Or(search.Limit, defaultLimit))
}

// aheadOf gives the results of the pages before page i that were not whole. Later pages may hold newer posts than those.
func (s *searchChecker) aheadOf(i int) (ahead []*history.Post) {
	for at := s.previous[i]; at >= 0; at = s.previous[at] {
		if before := &s.Searches[at]; !isWhole(before) {
			ahead = append(ahead, before.Answer.Results...)
		}
	}
	return ahead
}

// lastBefore gives the last result of the whole pages before page i, and its page.
func (s *searchChecker) lastBefore(i int) (*history.Post, int) {
	for at := s.previous[i]; at >= 0; at = s.previous[at] {
		if results := s.Searches[at].Answer.Results; len(results) > 0 && isWhole(&s.Searches[at]) {
			return results[len(results)-1], at
		}
	}
	return nil, -1
}

// tiesBefore gives the results of the pages before page i that end at time t,
// and since when a post of that time had to be due for those pages to owe it.
func (s *searchChecker) tiesBefore(i int, t time.Time) (shown []*history.Post, since time.Duration) {
	since = s.Searches[i].Start
	for last, at := s.lastBefore(i); last != nil && last.Time.Equal(t); last, at = s.lastBefore(at) {
		before := &s.Searches[at]
		shown, since = append(shown, before.Answer.Results...), min(since, before.Start)
		if before.Answer.Partial {
			since = beforeRun
		}
	}
	return shown, since
}
