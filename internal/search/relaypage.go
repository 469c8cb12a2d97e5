package search

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

// relayPage is the outcome of a scan, cut to a depth. It never changes.
type relayPage struct {
	coverage
	matches, shadows []*posting.Record
	// ranked are the matches, nearest first, if they are people with such an order.
	ranked  []*posting.Record
	fetched time.Time
}

func newRelayPage(c coverage, p *pool, depth int) *relayPage {
	page := &relayPage{coverage: c, matches: c.undisputed(p, c.floor), fetched: time.Now()}
	if len(page.matches) > depth {
		page.matches = page.matches[:depth]
		page.floor = page.matches[depth-1].ID
	}
	page.ranked = p.nearestFirst(page.matches)
	page.shadows = p.versions(page.floor, func(v version) bool { return !v.result })
	for _, record := range slices.Concat(page.matches, page.shadows) {
		delete(page.marks, wire.MarkOf(record.ID))
	}
	return page
}

// answers reports whether the page is all that a usual search needs.
func (p *relayPage) answers() bool { return p.finished || len(p.matches) >= api.DefaultLimit }

// replaces reports whether the page begins with a usual page of posts that the one before it lacked.
func (p *relayPage) replaces(before *relayPage) bool {
	return before != nil && len(p.matches) >= api.DefaultLimit && !slices.ContainsFunc(p.matches[:api.DefaultLimit], func(r *posting.Record) bool {
		return slices.ContainsFunc(before.matches, func(old *posting.Record) bool { return old.ID == r.ID })
	})
}

// spliced makes a later page of the posts of several ticks, or returns nil. It has gaps, so it
// vouches only for the time before any of its posts can have been saved.
func (r *Reader) spliced(pages []*relayPage, read *wire.Read) *relayPage {
	if read.High == shard.Top() || read.Shard.Content() != shard.Posts {
		return nil
	}
	var matches []*posting.Record
	for _, page := range pages {
		matches = append(matches, page.upTo(read.High)...)
	}
	if len(matches) == 0 {
		return nil
	}
	slices.SortFunc(matches, func(a, b *posting.Record) int { return b.ID.Compare(a.ID) })
	matches = slices.CompactFunc(matches, func(a, b *posting.Record) bool { return a.ID == b.ID })
	matches = matches[:min(len(matches), int(read.Limit))]
	floor := matches[len(matches)-1].ID
	return &relayPage{coverage: coverage{floor: floor, asOf: r.beforeAnyFrom(floor), responders: pages[0].responders}, matches: matches}
}

// upTo returns the matches with an ID of at most high.
func (p *relayPage) upTo(high posting.ID) []*posting.Record {
	return p.matches[quorum.Count(p.matches, func(r *posting.Record) bool { return r.ID.Compare(high) > 0 }):]
}

func (p *relayPage) answer(read *wire.Read) wire.Page {
	page := wire.Page{
		Floor: p.floor, AgeMS: uint32(time.Since(p.asOf).Milliseconds()), Partial: p.doubtful, Responders: p.responders,
	}
	size, matches := 0, p.nearest(p.upTo(read.High), int(read.Limit))
	for i, record := range matches {
		if ref := refOf(record); read.Brief || i >= int(read.Limit) || slices.Contains(read.Have, ref) {
			page.Refs = append(page.Refs, ref)
		} else {
			page.Records, size = append(page.Records, record.Raw), size+len(record.Raw)
		}
		if i+1 < len(matches) && (size > wire.MaxPageBytes || i+1 == int(read.Limit)+int(read.Extra)) {
			page.Floor = record.ID
			break
		}
	}
	for _, record := range p.shadows {
		switch {
		case record.ID.Compare(page.Floor) < 0 || record.ID.Compare(read.High) > 0:
		case read.Brief || len(p.shadows) > wire.FewShadows:
			page.Marks = append(page.Marks, wire.MarkOf(record.ID))
		default:
			page.Records = append(page.Records, record.Raw)
		}
	}
	for mark := range p.marks {
		page.Marks = append(page.Marks, mark)
	}
	// Without all its marks a page could not stop another from bringing a deleted post back.
	if len(page.Marks) > wire.MaxPageMarks {
		page.Marks, page.Partial = nil, true
	}
	return page
}
