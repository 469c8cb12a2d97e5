package search

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/hot"
)

// A page among hundreds of authors reads a post or two of each, and shows twenty. The next pages are made of the rest,
// for as long as a relay's page would be fresh enough. Only the authors who have run out are asked again.

// authorPagesKept has room for a few of the largest searches.
const authorPagesKept = 4 * followedKept

// authorPage is all that a query matches by one author, from high down to its floor.
type authorPage struct {
	finding
	high posting.ID
	// began is when its first read did.
	began time.Time
}

type pagingKey struct{}

// paging marks the reads of one page of a search. Those of a live search have no mark, since they must be new.
func paging(ctx context.Context, isLater bool) context.Context {
	return context.WithValue(ctx, pagingKey{}, isLater)
}

// NoteWritten outdates an author's kept pages, so that a member's own delete or edit shows on the next page.
func (r *Reader) NoteWritten(author posting.Key) { r.written.Add(author, time.Now()) }

// AwaitWritten waits, before the first page of a patient search for from:me, until all that this peer has written for
// that author is due. An export must not lack a post that was called saved a moment ago.
func (r *Reader) AwaitWritten(ctx context.Context, request api.Request, me Me) {
	if !request.Patient || request.Cursor != "" {
		return
	}
	search, _ := text.ParseSearch(request.Query) // the search will report that
	if written, ok := r.written.Peek(me.keyIfAny()); ok && slices.ContainsFunc(search, isByMe) {
		select {
		case <-time.After(hot.MaxAge - hot.Age(written)):
		case <-ctx.Done():
		case <-r.ctx.Done():
		}
	}
}

func isByMe(a text.Alternative) bool {
	return slices.ContainsFunc(a.Authors, func(list text.Authors) bool { return list.Me })
}

// keepingPages keeps what find reads for a page, under its author and query, and gives it to later pages.
// isFeed says that the query matches all of an author's posts.
func (r *Reader) keepingPages(author posting.Key, query string, isFeed bool, find finder) finder {
	return func(ctx context.Context, q quest) finding {
		isLater, isPage := ctx.Value(pagingKey{}).(bool)
		if !isPage {
			return find(ctx, q)
		}
		name := query + string(author[:])
		kept, ok := r.authorPages.Get(name)
		written, _ := r.written.Peek(author)
		ok = ok && hot.IsFresh(kept.asOf) && kept.began.After(written)
		if ok && isLater && q.high.Compare(kept.high) <= 0 && q.high.Compare(kept.floor) >= 0 {
			return kept.within(q)
		}
		read := authorPage{high: q.high, began: time.Now()}
		onward := q
		if isFeed { // reading past the page's end takes no further request, and spares the next page one
			onward.low, onward.enough = posting.ID{}, nil
		}
		read.finding = find(ctx, onward)
		f := read.within(q)
		if below, _ := kept.floor.Previous(); ok && below == q.high {
			read.finding, read.high, read.began = kept.followedBy(read.finding), kept.high, kept.began
		}
		if read.whole() && !read.partial() {
			r.authorPages.Add(name, read)
		}
		return f
	}
}

// within returns a copy of the part that a quest asks for.
func (p authorPage) within(q quest) finding {
	f := p.finding
	f.finished = f.finished || f.progressed && f.floor.Compare(q.low) <= 0
	f.floor, f.shards = higher(f.floor, q.low), slices.Clone(f.shards)
	f.results = without(from(f.results, f.floor), func(r *posting.Record) bool { return r.ID.Compare(q.high) > 0 })
	return f
}
