package search

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// maxPromoted bounds the familiar keys that go ahead of their lists in one search. Its cursor names them all.
const maxPromoted = 20

// People returns a page of the profiles that a name, or the start of one, finds. Exact usernames come first.
// Among those, and then among the rest, keys that the member knows go ahead of the nearest names.
func (r *Reader) People(ctx context.Context, request api.Request, me Me) (answer api.Answer[api.Profile], err error) {
	start := time.Now()
	s := &peopleSearch{Reader: r, me: me, current: map[posting.ID]chan *posting.Record{}}
	s.began, s.closeness = start, map[posting.Key]closeness{}
	if s.limit, err = limitOf(request); err != nil {
		return answer, err
	}
	if s.lists, err = shard.PeopleLists(request.Query); err != nil {
		return answer, api.Errorf(api.ErrInvalid, "%w", err)
	}
	if s.at, err = parsePeopleCursor(request.Cursor, s.lists); err != nil {
		return answer, err
	}
	if request.Cursor != "" {
		// Earlier lists have given up to maxRanked people, too many to read past. The search by key finds any they lacked.
		for i, list := range s.lists {
			s.lists[i].Matcher = list.Rest()
		}
	}
	within, cancel := r.inTime(ctx, shallowDeadline)
	began := s.at
	s.beginCircle(within)
	s.begin(within)
	more := s.fill(within)
	if !more && !s.unsure && request.Cursor != "" {
		more = s.fillByKey(within)
	}
	if len(s.page) > 0 {
		s.circle() // while there is time
	}
	cancel()
	s.reads.Wait()

	shown, all := r.show(start, s.page, !s.partial)
	// A rename may have been seen since a pool took the old name.
	shown = slices.DeleteFunc(shown, func(p *posting.Record) bool { _, ok := rankIn(s.lists, p); return !ok })
	if s.unsure || !all {
		shown, more = s.stayAt(began, shown), true
	}
	if request.Cursor == "" { // a later list may have given an exact username that its own has yet to get
		slices.SortStableFunc(shown, func(a, b *posting.Record) int { return prefer(s.isExact(a), s.isExact(b)) })
	}
	s.at = s.at.giving(shown, s.muted)
	answer.Results, answer.Shards = r.profilesOf(shown), s.accounts
	s.noteCloseness(answer.Results, shown)
	for _, p := range s.muted {
		answer.Muted = append(answer.Muted, p.Author.String())
	}
	if answer.Partial = s.partial || s.at.gapped || !all || len(shown) < len(s.page); more {
		answer.Next = s.at.encode(s.lists)
	}
	if answer.MarkLosses(); request.Cursor == "" && !answer.Partial {
		r.acquaint(met, s.unmistakable(shown)...)
	}
	answer.TookMS = millisecondsSince(start)
	return answer, ctx.Err()
}

// peopleSearch fills one page from the lists of a query, in turn.
type peopleSearch struct {
	*Reader
	lists []shard.List
	limit int
	at    peopleCursor

	// first waits for the stretch with which each list begins on this page. All are read at once.
	first []func() *stretch
	reads sync.WaitGroup
	// familiar and remembered are what Reader.acquaintances returns.
	familiar   map[posting.Key]acquaintance
	remembered []*posting.Record
	// circle waits for the viewer's follows, and flags the page if they cannot be read.
	circle func() []posting.Key
	// closeness has those of the viewer's circle, as far as it has been weighed since the search began.
	closeness map[posting.Key]closeness
	began     time.Time
	// current gives what confirm has found, or nil if it is not sure.
	current map[posting.ID]chan *posting.Record

	me          Me
	page, muted []*posting.Record
	accounts    []api.ShardAnswer
	// unsure says that the cursor has passed a stretch that may lack people.
	partial, unsure bool
}

// stayAt takes the cursor back to where the page began, so that the next page can give the rest.
// It returns as many of those who were to be shown as the cursor has room to name. A search by key goes on below them
// instead, and is flagged to its end.
func (s *peopleSearch) stayAt(began peopleCursor, shown []*posting.Record) []*posting.Record {
	if began.list == len(s.lists) && len(began.given)+len(shown) > maxAhead {
		s.at.high, _ = shown[len(shown)-1].ID.Previous()
		s.at.gapped = true
		return shown
	}
	shown = shown[:min(len(shown), maxAhead-len(began.given))]
	s.at = began
	s.at.ahead += len(shown) + len(s.muted)
	return shown
}

func (s *peopleSearch) begin(ctx context.Context) {
	s.first = make([]func() *stretch, len(s.lists))
	want := s.want()
	for i, list := range s.lists {
		if s.accounts = append(s.accounts, skipped(list.Term)); i < s.at.list {
			continue
		}
		from, read := listStart, make(chan stretch, 1)
		if i == s.at.list {
			from = s.at.bookmark
		}
		s.reads.Go(func() { read <- s.readStretch(ctx, list, from, want) })
		s.first[i] = sync.OnceValue(func() *stretch { return s.account(i, <-read) })
	}
	if s.at.list == len(s.lists) {
		return
	}
	s.familiar, s.remembered = s.acquaintances(func(p *posting.Record) bool { _, ok := rankIn(s.lists, p); return ok })
	// Waiting to see which of them the lists hold would cost a short prefix a second round trip.
	if !s.lists[s.at.list].Ranks() || s.at.bookmark == listStart && s.promotesAt(s.at.list) {
		s.confirm(ctx, s.familiarIn(s.lists[s.at.list:], nil))
	}
}

// want is how many people a stretch should have, since some will have been shown already, or be muted.
func (s *peopleSearch) want() int { return s.limit + s.at.ahead + len(s.muted) }

// promotesAt reports whether familiar keys come before a list: the exact usernames, or the first of the others.
func (s *peopleSearch) promotesAt(list int) bool { return list == 0 || !s.lists[list-1].Ranks() }

// account notes that the page rests on a stretch.
func (s *peopleSearch) account(list int, got stretch) *stretch {
	if was := s.accounts[list]; was.State != api.Missing && (was.Gap == "" || !got.whole()) {
		s.accounts[list] = shardAnswer(s.lists[list].Term, got.coverage)
	}
	s.partial = s.partial || !got.whole()
	return &got
}

// fill moves the cursor on until the page is full or a list cannot be read further, and reports whether anything is left.
func (s *peopleSearch) fill(ctx context.Context) (more bool) {
	for ; s.at.list < len(s.lists); s.at.list, s.at.bookmark = s.at.list+1, listStart {
		if s.at.bookmark == listStart && !s.promote(ctx) {
			return true
		}
		list := s.lists[s.at.list]
		for got := s.first[s.at.list](); ; got = s.account(s.at.list, s.readStretch(ctx, list, s.at.bookmark, s.want())) {
			s.unsure = s.unsure || !got.progressed || got.doubtful
			for i, p := range got.people {
				if !s.at.gave(p.Author) && !s.add(p.Record) {
					s.at.bookmark = got.before(i, list)
					return true
				}
			}
			if got.next == nil {
				break
			}
			if s.at.bookmark = *got.next; !got.finished || len(s.page) == s.limit {
				return true
			}
		}
	}
	return false
}

// isOnPage reports whether a person is on this page or muted on it, from whatever list and under whatever name.
func (s *peopleSearch) isOnPage(p *posting.Record) bool {
	isSame := func(other *posting.Record) bool { return other.ID == p.ID }
	return slices.ContainsFunc(s.page, isSame) || slices.ContainsFunc(s.muted, isSame)
}

// add reports false if the page has no room.
func (s *peopleSearch) add(p *posting.Record) bool {
	switch {
	case s.isOnPage(p):
	case len(s.page) == s.limit:
		return false
	case s.me.Hides(p.Author):
		s.muted = append(s.muted, p)
	default:
		s.page = append(s.page, p)
	}
	return true
}

// promote adds the familiar keys that come before the next list. It reports false if the page is full.
func (s *peopleSearch) promote(ctx context.Context) bool {
	at, group := s.at.list, s.lists[s.at.list:]
	if !s.promotesAt(at) {
		return true
	}
	if !group[0].Ranks() {
		group = group[:1]
	}
	listed := map[posting.ID]*posting.Record{}
	var first []*stretch
	for i, list := range group {
		if list.Mode == shard.Scattered || list.Mode == shard.Composing {
			break // it may be slow, and a full page does not need it
		}
		got := s.first[at+i]()
		first = append(first, got)
		for _, p := range got.people {
			if !s.isOnPage(p.Record) {
				listed[p.ID] = p.Record
			}
		}
	}
	s.weighNamesakes(ctx, group, first, listed)
	candidates := s.familiarIn(group, listed)
	if len(candidates) > 0 && len(s.page) == s.limit {
		return false
	}
	s.confirm(ctx, without(candidates, func(p *posting.Record) bool { return listed[p.ID] != nil }))
	for _, p := range candidates {
		if listed[p.ID] == nil {
			p = <-s.current[p.ID]
			if p == nil {
				continue // it keeps its place in its list
			}
			if _, ok := rankIn(group, p); !ok {
				continue
			}
		}
		if !s.add(p) {
			return false
		}
		s.at.ahead++
	}
	return true
}

// familiarIn returns the familiar profiles of some lists that are yet to be shown:
// the circle first, then the chosen, then the nearest, then the longest known.
func (s *peopleSearch) familiarIn(group []shard.List, listed map[posting.ID]*posting.Record) (familiar []*posting.Record) {
	var people []person
	consider := func(p *posting.Record) {
		_, known := s.familiar[p.Author]
		_, inCircle := s.closeness[p.Author]
		if (known || inCircle) && !s.me.Hides(p.Author) && !s.at.gave(p.Author) && !s.isOnPage(p) {
			if rank, ok := rankIn(group, p); ok {
				people = append(people, person{p, rank})
			}
		}
	}
	for _, p := range listed {
		consider(p)
	}
	for _, p := range s.remembered {
		if listed[p.ID] == nil {
			consider(p)
		}
	}
	slices.SortFunc(people, func(p, q person) int {
		a, b := s.familiar[p.Author], s.familiar[q.Author]
		return cmp.Or(s.closeness[p.Author].compare(s.closeness[q.Author]), cmp.Compare(b.level, a.level),
			cmp.Compare(p.rank.Distance, q.rank.Distance), cmp.Compare(a.since, b.since), p.rank.Compare(q.rank))
	})
	for _, p := range people[:min(len(people), max(maxPromoted-s.at.ahead, 0))] {
		familiar = append(familiar, p.Record)
	}
	return familiar
}

// confirm asks for the current versions of remembered profiles, which may have changed their names since.
func (s *peopleSearch) confirm(ctx context.Context, remembered []*posting.Record) {
	for _, p := range remembered {
		if s.current[p.ID] != nil {
			continue
		}
		current := make(chan *posting.Record, 1)
		s.current[p.ID] = current
		s.reads.Go(func() {
			if found, _ := s.currentProfile(ctx, p.Author); found != nil {
				current <- found
			}
			close(current)
		})
	}
}

// unmistakable returns the key that a first page shows alone, or alone under the exact username.
func (s *peopleSearch) unmistakable(shown []*posting.Record) []posting.Key {
	isExact := func(p *posting.Record) bool { return !s.lists[0].Ranks() && s.lists[0].Match(p) }
	if len(shown) == 1 && s.at.list == len(s.lists) || len(shown) > 1 && isExact(shown[0]) && !isExact(shown[1]) {
		return []posting.Key{shown[0].Author}
	}
	return nil
}

// isExact reports whether a username is the query, in any of its spellings.
func (s *peopleSearch) isExact(p *posting.Record) bool {
	return slices.ContainsFunc(s.lists, func(list shard.List) bool { return !list.Ranks() && list.Match(p) })
}

func rankIn(lists []shard.List, p *posting.Record) (shard.Rank, bool) {
	for _, list := range lists {
		if rank, ok := list.Rank(p); ok {
			return rank, true
		}
	}
	return shard.Rank{}, false
}
