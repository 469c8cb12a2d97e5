package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/lab/check/match"
	"github.com/murmur-search/murmur/internal/lab/history"
)

type lookupChecker struct {
	*checker
	results  map[*history.Profile]*flaw
	previous []int
}

func (c *checker) checkLookups(r *Result) {
	lookups := c.Lookups
	l := &lookupChecker{
		checker: c,
		results: judgeOnce(len(lookups), func(i int) []*history.Profile { return lookups[i].Answer.Results }, c.judgeProfile),
		previous: linkPages(len(lookups), func(i int) page {
			return page{lookups[i].Op, lookups[i].Query, lookups[i].Cursor, lookups[i].Answer.Next}
		}),
	}
	r.Signatures += len(l.results)
	outcomes := make([]Outcome, len(lookups))
	parallel(len(lookups), func(i int) {
		if lookups[i].Own != history.Hostile {
			outcomes[i] = l.check(i)
		}
	})
	for i := range lookups {
		outcomes[i].Lookup = &lookups[i]
		r.count(lookups[i].Op, outcomes[i], len(lookups[i].Answer.Results))
	}
}

func lookupRequest(lookup *history.Lookup) request {
	a := &lookup.Answer
	r := request{
		Op: lookup.Op, verb: "profile of", object: lookup.Key, shards: a.Shards, partial: a.Partial, calls: a.Calls,
	}
	if lookup.Query != "" {
		r.verb, r.object, r.cursor = "people", lookup.Query, lookup.Cursor
	}
	return r
}

func (l *lookupChecker) check(i int) Outcome {
	lookup := &l.Lookups[i]
	r, byKey := lookupRequest(lookup), lookup.Query == ""
	out := l.begin(r)
	out.Path = lookup.Answer.Path
	limit := 1
	if !byKey {
		limit = cmp.Or(lookup.Limit, defaultLimit)
		if timed(lookup.Op) {
			out.Class, out.Shape, out.Weight = People, People, lookup.Weight
		}
	}
	if out.Failed {
		return out
	}
	checkShape(l.checker, r, lookup.Answer, limit, nil)
	out.Cause = causeOf(lookup.Answer, limit)
	whole := claimsWhole(lookup.Answer, limit)

	lacking := ""
	for _, result := range lookup.Answer.Results {
		if flaw := l.results[result]; flaw.kind != "" {
			l.blame(r, flaw.kind, "%s: %s", describeProfile(result), flaw.detail)
		}
		if byKey && result.Key != lookup.Key || !match.Person(lookup.Query, result.Username, result.DisplayName) {
			l.blame(r, NotMatching, "%s", describeProfile(result))
		}
		if due := l.profiles.due(result.Key, r.Start); due != nil && result.Version < due.number {
			lacking = fmt.Sprintf("%s, and shows %s", due, describeProfile(result))
		}
	}
	if !byKey {
		lacking = cmp.Or(lacking, l.checkPages(r, i, match.Username(lookup.Query)))
	} else if due := l.profiles.due(lookup.Key, r.Start); due != nil && len(lookup.Answer.Results) == 0 {
		lacking = due.String()
	}
	if lacking != "" {
		l.lack(r, &out, whole, lacking)
	}
	return out
}

// checkPages checks a page of people together with those before it, and names a
// due profile that they lack. Only exact matches have a promised place, so the
// others can be missed only once the last page is reached.
func (l *lookupChecker) checkPages(r request, i int, exact string) (lacking string) {
	inexact := func(p *history.Profile) bool { return match.Username(p.Username) != exact }
	first, paged, pastExact := &l.Lookups[i], false, false
	var shown []*history.Profile
	for at := l.previous[i]; at >= 0; at = l.previous[at] {
		first, paged = &l.Lookups[at], true
		// What a flagged page lacks comes on later ones.
		pastExact = pastExact || !first.Answer.Partial && slices.ContainsFunc(first.Answer.Results, inexact)
		shown = append(shown, first.Answer.Results...)
	}
	earlier := len(shown)
	answer := l.Lookups[i].Answer
	for _, result := range answer.Results {
		// A rename between pages may move a key to a later one.
		for n, p := range shown {
			if p.Key == result.Key && (n >= earlier || p.Username == result.Username && p.DisplayName == result.DisplayName) {
				l.blame(r, BadPage, "%s came twice", describeProfile(result))
			}
		}
		if pastExact && !inexact(result) {
			l.blame(r, BadPage, "the exact match %s came after others", describeProfile(result))
		}
		pastExact = pastExact || inexact(result)
		shown = append(shown, result)
	}
	if first.Cursor != "" {
		return ""
	}
	// Whatever a query finds has a word that starts with its first, and an exact match has the whole of it.
	start := match.PlainName(first.Query)
	if words := strings.Fields(strings.TrimPrefix(first.Query, "@")); answer.Next == "" && len(words) > 1 {
		start = match.PlainName(words[0])
	}
	for name := range l.profiles.named(start) {
		if answer.Next != "" && (name.tail != start || !pastExact) {
			break
		}
		finds := func(v *version) bool { return match.Person(first.Query, v.username, v.displayName) }
		due := l.profiles.due(name.key, first.Start)
		if due == nil || answer.Next != "" && due.folded != exact || !finds(due) ||
			slices.ContainsFunc(shown, func(p *history.Profile) bool { return p.Key == name.key }) {
			continue
		}
		elsewhere := func(v *version) bool {
			return !finds(v) || (v.folded != due.folded || v.displayName != due.displayName && due.folded != exact) && (paged || answer.Next != "")
		}
		if !l.profiles.mayReplace(name.key, due, r.End, elsewhere) {
			return fmt.Sprintf("the profile of %.16s, %s", name.key, due)
		}
	}
	return ""
}

func describeProfile(p *history.Profile) string {
	return fmt.Sprintf("version %d of %.16q, named %q (%q)", p.Version, p.Key, p.Username, p.DisplayName)
}
