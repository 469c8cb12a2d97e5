package relay

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/search"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

// relayPage is the outcome of a scan, cut to a depth. It never changes.
type relayPage struct {
	search.Report
	fetched time.Time
}

// answers reports whether the page is all that a usual search needs.
func (p *relayPage) answers() bool { return p.Finished || len(p.Matches) >= api.DefaultLimit }

// lifeLeft is how much longer the page proves itself: none of the posts that fill it can be due.
func (p *relayPage) lifeLeft(networkNow time.Time) time.Duration {
	if p == nil || len(p.Matches) < api.DefaultLimit {
		return 0
	}
	return hot.NotYetDue - networkNow.Sub(p.Matches[api.DefaultLimit-1].ID.Time())
}

// fillsWithin reports whether a usual page of its posts came within some time.
func (p *relayPage) fillsWithin(span time.Duration) bool {
	return p != nil && len(p.Matches) >= api.DefaultLimit && p.Matches[0].ID.Time().Sub(p.Matches[api.DefaultLimit-1].ID.Time()) < span
}

// isBrisk reports whether the next page will probably prove itself, however late this one is: its posts came fast, and it does not show that they have stopped.
func (p *relayPage) isBrisk(now, networkNow time.Time) bool {
	return p.fillsWithin(leastLife) && p.lifeLeft(networkNow.Add(p.AsOf.Sub(now))) > 0
}

func (p *relayPage) firstPage() []*posting.Record {
	return p.Matches[:min(len(p.Matches), hot.UsualPage)]
}

// worthHolding returns the records that the scan for the next page should be spared.
func (p *relayPage) worthHolding(order search.Commission) []*posting.Record {
	if p == nil {
		return nil
	}
	matches := p.Matches
	if len(matches) >= order.Want && matches[0].ID.Time().Sub(matches[order.Want-1].ID.Time()) < hot.Tick/2 {
		return nil // none of them will still be on it
	}
	shallow := len(matches) < order.Want+order.Slack-hot.PageSlack && p.Floor != posting.ID{}
	if len(order.Parents) > 0 && len(matches) >= order.Want && shallow {
		return nil // with those in hand the read would end before any parent had sent the rest
	}
	return matches
}

// newestFirst returns the records of some lists, once each.
func newestFirst(lists ...[]*posting.Record) []*posting.Record {
	records := slices.Concat(lists...)
	slices.SortFunc(records, func(a, b *posting.Record) int { return b.ID.Compare(a.ID) })
	return slices.CompactFunc(records, func(a, b *posting.Record) bool { return a.ID == b.ID })
}

// replaces reports whether the page begins with a usual page of posts that the one before it lacked.
func (p *relayPage) replaces(before *relayPage) bool {
	return before != nil && len(p.Matches) >= api.DefaultLimit && !slices.ContainsFunc(p.Matches[:api.DefaultLimit], func(r *posting.Record) bool {
		return holds(before.Matches, r.ID)
	})
}

// spliced makes a later page of the posts of several ticks, or returns nil. It has gaps, so it
// vouches only for the time before any of its posts can have been saved.
func (r *Relay) spliced(pages []*relayPage, read *wire.Read) *relayPage {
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
	matches = newestFirst(matches)
	matches = matches[:min(len(matches), int(read.Limit))]
	floor := matches[len(matches)-1].ID
	return &relayPage{Report: search.Report{Floor: floor, AsOf: hot.BeforeAnyFrom(floor, time.Now(), r.Verifier.Now()), Responders: pages[0].Responders, Matches: matches}}
}

// upTo returns the matches with an ID of at most high.
func (p *relayPage) upTo(high posting.ID) []*posting.Record {
	return p.Matches[quorum.Count(p.Matches, func(r *posting.Record) bool { return r.ID.Compare(high) > 0 }):]
}

func (p *relayPage) answer(read *wire.Read) wire.Page {
	page := wire.Page{
		Floor: p.Floor, AgeMS: uint32(hot.Age(p.AsOf).Milliseconds()), Partial: p.Doubtful, Responders: p.Responders,
	}
	size, matches := 0, p.nearest(p.upTo(read.High), int(read.Limit))
	for i, record := range matches {
		if ref := wire.RefOf(record.ID, record.Sum); read.Brief || i >= int(read.Limit) || slices.Contains(read.Have, ref) {
			page.Refs = append(page.Refs, ref)
		} else {
			page.Records, size = append(page.Records, record.Raw), size+len(record.Raw)
		}
		if i+1 < len(matches) && (size > wire.MaxPageBytes || i+1 == int(read.Limit)+int(read.Extra)) {
			page.Floor = record.ID
			break
		}
	}
	// Even a brief page has its few shadows in full. Another relay's may be a tick older, and a mark would send the reader to the replicas for the proof.
	shadows := slices.DeleteFunc(slices.Clone(p.Shadows), func(r *posting.Record) bool { return r.ID.Compare(page.Floor) < 0 || r.ID.Compare(read.High) > 0 })
	for i, record := range shadows {
		if i < wire.FewShadows {
			page.Records = append(page.Records, record.Raw)
		} else {
			page.Marks = append(page.Marks, wire.MarkOf(record.ID))
		}
	}
	page.Marks = append(page.Marks, p.Marks...)
	// Without all its marks a page must say so, or it could not stop another from bringing a deleted post back.
	if page.Unmarked = p.Unmarked || len(page.Marks) > wire.MaxPageMarks; page.Unmarked {
		page.Marks = page.Marks[:min(len(page.Marks), wire.FewMarks)]
	}
	return page
}

// nearest keeps, of more people than a page holds, those that a replica would send.
func (p *relayPage) nearest(matches []*posting.Record, limit int) []*posting.Record {
	if len(matches) <= limit || len(matches) != len(p.Ranked) {
		return matches
	}
	size := 0
	for _, record := range p.Ranked[:limit] {
		size += len(record.Raw)
	}
	if size > wire.MaxPageBytes {
		return matches
	}
	return slices.DeleteFunc(slices.Clone(matches), func(r *posting.Record) bool { return !slices.Contains(p.Ranked[:limit], r) })
}
