package check

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check/match"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

type searchChecker struct {
	*checker
	asked    []string // for each search, the exact query whose matches it owes
	queries  map[string]*query
	results  map[*history.Post]*judgedPost
	previous []int
}

type judgedPost struct {
	flaw
	place  int32 // in the ledger, or -1
	edited bool  // the post has several texts
}

func (c *checker) checkSearches(r *Result) {
	searches, asked := c.Searches, make([]string, len(c.Searches))
	parallel(len(searches), func(i int) { asked[i] = c.exactQuery(&searches[i]) })
	s := &searchChecker{
		checker: c,
		queries: indexQueries(c.posts, asked),
		asked:   asked,
		results: judgeOnce(len(searches), func(i int) []*history.Post { return searches[i].Answer.Results }, c.judgePost),
		previous: linkPages(len(searches), func(i int) page {
			return page{searches[i].Op, asked[i], searches[i].Cursor, searches[i].Answer.Next}
		}),
	}
	r.Signatures += len(s.results)
	outcomes := make([]Outcome, len(searches))
	parallel(len(searches), func(i int) {
		if searches[i].Own != history.Hostile {
			outcomes[i] = s.check(i)
		}
	})
	for i := range searches {
		outcomes[i].Search = &searches[i]
		r.count(searches[i].Op, outcomes[i], len(searches[i].Answer.Results))
	}
	r.Finds, r.HotAges = s.finds(), s.hotAges(outcomes)
}

// exactQuery spells out a timeline's sure follows, or a loose search's forms, which it checks.
func (c *checker) exactQuery(search *history.Search) string {
	switch {
	case search.As != "":
		return strings.Replace(search.Query, workload.FromFollowing, c.sureAuthors(search), 1)
	case search.Loose && search.Err == "" && search.Own != history.Hostile:
		exact, err := match.Loosened(search.Query, search.Answer.Query)
		if err == nil {
			return exact
		}
		c.blame(searchRequest(search), BadForms, "it ran %q: %v", search.Answer.Query, err)
	}
	return search.Query
}

func (r *Result) count(op history.Op, out Outcome, results int) {
	if op.Own == history.Hostile {
		return
	}
	r.Answers = append(r.Answers, out)
	r.Results += results
	if op.Audit {
		r.Audits++
	}
}

var refusedResult = flaw{RefusedAppears, "its author was told that it was over the rate"}

func (c *checker) judgePost(result *history.Post) judgedPost {
	if wrong := checkSignature(result.Author, result.Signed, result.Signature, result.Text); wrong != "" {
		return judgedPost{flaw: flaw{Forged, wrong}, place: -1}
	}
	p := c.posts.findAny(result.ID)
	if p == nil {
		switch refused, sent := c.posts.nameless[authoredText{result.Author, result.Text}]; {
		case refused:
			return judgedPost{flaw: refusedResult, place: -1}
		case !sent && !c.profiles.mayBeUnheard(result.Author):
			return judgedPost{flaw: flaw{NeverPublished, "no client sent it"}, place: -1}
		}
		return judgedPost{place: -1}
	}
	switch sent, refused := p.hasVersion(result); {
	case p.id != result.ID || p.author != result.Author || !sent || !p.time.Equal(result.Time):
		return judgedPost{flaw: flaw{Forged, "it differs from " + p.String()}, place: -1}
	case refused:
		return judgedPost{flaw: refusedResult, place: -1}
	}
	return judgedPost{place: p.place, edited: p.edits != nil}
}

func (s *searchChecker) check(i int) Outcome {
	search := &s.Searches[i]
	r := searchRequest(search)
	r.followsNobody = search.As != "" && len(s.sureFollows(search.As, search.Op)) == 0
	q := s.queries[s.asked[i]]
	if q == nil {
		s.blame(r, NothingChecked, "the checker cannot read the query")
		return Outcome{}
	}
	out := s.begin(r)
	out.Path = search.Answer.Path
	limit := cmp.Or(search.Limit, defaultLimit)
	scope := s.scopeOf(i, q, limit)
	if timed(search.Op) && search.Probe == "" {
		out.Shape, out.Weight = s.classify(search, q), search.Weight
		if out.Class = out.Shape; scope.deep {
			out.Class = Deep
		}
		out.Class = cmp.Or(Class(search.Occasion), sampleOf(q), out.Class)
		out.Span, out.Rarest = scope.span, s.rarest(q, out.Class)
	}
	if out.Failed {
		return out
	}
	out.Cause = causeOf(search.Answer, limit)
	whole := claimsWhole(search.Answer, limit)
	checkShape(s.checker, r, search.Answer, limit, q.PlainTerms())
	s.checkOrder(r, i)
	// A gap in a list of follows can cost posts of any date.
	isWholeAt := func(t time.Time) bool { return whole || search.As == "" && isAboveGap(search.Answer, limit, t) }
	admitting := q
	if search.As != "" {
		admitting = s.checkTimeline(r, search, q, whole)
	}
	for _, result := range search.Answer.Results {
		s.checkResult(r, admitting, result, isWholeAt(result.Time))
	}
	if p := s.firstLacking(i, q, limit, scope); p != nil {
		s.lack(r.about(p.placements, q.reads), &out, isWholeAt(p.time), p.String()+p.editsSent())
	}
	return out
}

func (s *searchChecker) checkResult(r request, q *query, result *history.Post, whole bool) {
	judged := s.results[result]
	if judged.kind != "" {
		s.blame(r, judged.kind, "post %q %.200q: %s", result.ID, result.Text, judged.detail)
	}
	listed := judged.place
	if judged.edited {
		listed = -1
	}
	if !q.Admits(result.Author, result.Time) || q.verdict(listed, result.Text) == match.No {
		s.blame(r, NotMatching, "post %q %q of %s", result.ID, result.Text, result.Time.Format(time.RFC3339Nano))
	}
	if judged.place < 0 {
		return
	}
	if judged.edited {
		s.checkText(r, q, result, whole)
	}
	// Without a quorum the tombstone may be out of reach, and the flag says so.
	if p := s.posts.at(judged.place); isDue(p.deleteSaved, r.Start) && (whole || r.Audit && !s.Run.BeyondPromise) {
		kind := DeletedStill
		if whole {
			kind = DeletedBack
		}
		s.blame(r.about(p.placements, q.reads), kind, "%s, whose tombstone was saved at %s", p, moment(p.deleteSaved))
	}
}

func (s *searchChecker) checkOrder(r request, i int) {
	results := s.Searches[i].Answer.Results
	last, _ := s.lastBefore(i)
	ahead := s.aheadOf(i)
	for n, result := range results {
		if holdsID(ahead, result.ID) {
			s.blame(r, BadPage, "post %q came twice", result.ID)
			return
		}
		if last != nil && result.Time.After(last.Time) {
			s.blame(r, BadPage, "post %q is newer than %q, which came before it", result.ID, last.ID)
			return
		}
		// In order, a post can only come again at the same time.
		if last != nil && result.Time.Equal(last.Time) {
			if shown, _ := s.tiesBefore(i, result.Time); holdsID(results[:n], result.ID) || holdsID(shown, result.ID) {
				s.blame(r, BadPage, "post %q came twice", result.ID)
				return
			}
		}
		last = result
	}
}

func holdsID(results []*history.Post, id string) bool {
	return slices.ContainsFunc(results, func(p *history.Post) bool { return p.ID == id })
}

func (q *query) reads(at history.Placement) bool { return slices.Contains(q.Required, at.Term) }

// rarest leaves a hot tag out, so that the word beside it shows.
func (s *searchChecker) rarest(q *query, class Class) float32 {
	shortest := s.posts.past.Posts + len(s.posts.posts)
	all := float32(max(1, shortest))
	for i, list := range q.lists {
		if class != HotPlusWord || !strings.HasPrefix(q.names[i], "#") {
			shortest = min(shortest, len(list))
		}
	}
	return float32(shortest) / all
}

// sampleOf is empty unless the query is a rung of the ladder or a pair.
func sampleOf(q *query) Class {
	for _, sample := range workload.Samples {
		if len(q.Required) == 2 && slices.Contains(q.Required, sample.Term) {
			return Class(sample.Name)
		}
	}
	return ""
}

func (s *searchChecker) classify(search *history.Search, q *query) Class {
	hot := slices.ContainsFunc(s.Events, func(e history.Event) bool {
		return search.Due >= e.From && search.Due < e.To && slices.Contains(q.Required, e.Tag)
	})
	switch several := len(q.Required) > 1; {
	case search.Loose:
		return Loose
	case search.As != "":
		return Timeline
	case len(q.From) > 1 && len(q.Required)+len(q.Either) == 0:
		return AuthorsAlone
	case len(q.From) > 1:
		return AmongAuthors
	case len(q.Either) > 0:
		return EitherWord
	case hot && several:
		return HotPlusWord
	case hot:
		return HotTag
	case several:
		return SeveralWords
	}
	return OneWord
}
