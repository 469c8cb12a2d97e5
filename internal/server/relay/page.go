package relay

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// recordsPerMessage leaves room for a ballot and a few tombstones.
const recordsPerMessage = transport.MaxMessageBytes * 3 / 4

// relayPage is a page that this peer has. It never changes.
type relayPage struct {
	hot.Page
	fetched time.Time
	long    bool
}

func (t *topic) pageOf(page hot.Page) *relayPage { return &relayPage{page, time.Now(), t.isLong()} }

// lifeLeft is how much longer the page proves itself: none of the posts that fill it can be due.
func (p *relayPage) lifeLeft(networkNow time.Time) time.Duration {
	switch {
	case p == nil:
		return 0
	case p.long:
		return p.LifeLeft(min(max(len(p.Matches), hot.UsualDepth), api.MaxLimit), networkNow)
	}
	return p.LifeLeft(api.DefaultLimit, networkNow)
}

func (p *relayPage) isSigned() bool { return p != nil && p.IsSigned() }

func (p *relayPage) isProven(networkNow time.Time) bool {
	return p.isSigned() || p.lifeLeft(networkNow) > inTransit
}

// isLeftOver reports whether a page of an earlier feed is too old to serve while the next is on its way. A parent
// has new posts to give in each tick, and the reader's other relay has them already. New votes may take a second.
func (p *relayPage) isLeftOver() bool {
	if p.isSigned() {
		return hot.Age(p.fetched) >= hot.PagesKept*hot.Tick
	}
	return hot.Age(p.fetched) > passedOnFor
}

// isBrisk reports whether posts come so fast that pages need no votes.
func (p *relayPage) isBrisk(networkNow time.Time) bool { return p.lifeLeft(networkNow) >= leastLife }

// betters reports whether the page should be served in place of the last.
func (p *relayPage) betters(last *relayPage, networkNow time.Time) bool {
	switch {
	case !last.isProven(networkNow):
		return true
	case p.isSigned() && last.isSigned():
		return p.worth().After(last.worth())
	case p.IsFull(api.DefaultLimit) != last.IsFull(api.DefaultLimit) && p.isProven(networkNow):
		return p.IsFull(api.DefaultLimit) // the readers of a short one go on to the home
	case last.isSigned():
		return p.lifeLeft(networkNow) >= leastLife-hot.Tick
	}
	lasts := p.lifeLeft(networkNow) >= min(last.lifeLeft(networkNow), leastLife)
	return lasts || p.isSigned() && !last.isBrisk(networkNow)
}

// worth orders signed pages by the dates of their votes. A hostile parent can always have the newest four, so a bare
// page counts as two ticks older.
func (p *relayPage) worth() time.Time { return p.Cast.Add(-time.Duration(btoi(p.Bare)) * 2 * hot.Tick) }

// repeats reports whether neither page has votes, and this one has every post of the last.
func (p *relayPage) repeats(last *relayPage) bool {
	lacks := func(r *posting.Record) bool { return !holds(p.Matches, r.ID) }
	return !p.isSigned() && !last.isSigned() && !slices.ContainsFunc(last.Matches, lacks)
}

// fillsWithin reports whether a usual page of its posts came within some time.
func (p *relayPage) fillsWithin(span time.Duration) bool {
	return p != nil && len(p.Matches) >= api.DefaultLimit && p.Matches[0].ID.Time().Sub(p.Matches[api.DefaultLimit-1].ID.Time()) < span
}

func (p *relayPage) firstPage() []*posting.Record {
	return p.Matches[:min(len(p.Matches), hot.UsualPage)]
}

// turnsOver reports whether a whole page of posts is coming within some time.
func (p *relayPage) turnsOver(within time.Duration, networkNow time.Time) bool {
	return p.lifeLeft(networkNow) > 0 && !p.long && p.fillsWithin(within)
}

// worthHolding returns the records that may still be on the next page.
func (p *relayPage) worthHolding(networkNow time.Time) []*posting.Record {
	if p == nil || p.turnsOver(hot.Tick/2, networkNow) {
		return nil
	}
	return p.Matches
}

// newestFirst returns the records of some lists, once each.
func newestFirst(lists ...[]*posting.Record) []*posting.Record {
	records := slices.Concat(lists...)
	slices.SortFunc(records, func(a, b *posting.Record) int { return b.ID.Compare(a.ID) })
	return slices.CompactFunc(records, func(a, b *posting.Record) bool { return a.ID == b.ID })
}

// laterPage returns the newest of some pages that is proven below a cursor, or else one of all their posts, or nil.
func laterPage(pages []*relayPage, read *wire.Read, networkNow time.Time) *relayPage {
	spliced, wanted := &relayPage{}, max(int(read.Limit)-hot.PageSlack, 1)
	for _, page := range pages {
		spliced.Matches, spliced.Responders = newestFirst(spliced.Matches, page.Matches), page.Responders
	}
	for _, page := range append(slices.Clone(pages), spliced) {
		rest := page.Page
		rest.Matches = hot.UpTo(page.Matches, read.High)
		reaches := len(rest.Matches) >= wanted || page.Floor == posting.ID{}
		if page.isSigned() && reaches || rest.LifeLeft(wanted, networkNow) > inTransit {
			return page
		}
	}
	return nil
}

func (p *relayPage) answer(read *wire.Read) wire.Page {
	reply := wire.Page{Responders: p.Responders}
	if p.isSigned() {
		reply = wire.Page{Ballot: p.Ballot, AgeMS: uint32(hot.Age(p.AsOf).Milliseconds())}
	}
	if read.Brief {
		return reply
	}
	size := 0
	for _, record := range p.matchesFor(read) {
		switch ref := wire.RefOf(record.ID, record.Sum); {
		case slices.Contains(read.Have, ref):
			if len(reply.Ballot.Votes) == 0 {
				reply.Refs = append(reply.Refs, ref)
			}
		case reply.Unfinished || size+len(record.Raw) > recordsPerMessage:
			reply.Unfinished = true
		default:
			reply.Records, size = append(reply.Records, record.Raw), size+len(record.Raw)
		}
	}
	for _, tombstone := range p.Tombstones[:min(len(p.Tombstones), wire.FewShadows)] {
		if size += len(tombstone.Raw); tombstone.IsDelete() || size <= wire.MaxPageBytes { // a retraction may be long
			reply.Records = append(reply.Records, tombstone.Raw)
		}
	}
	return reply
}

// matchesFor returns those that answer a read. Beyond a usual page of them, the ones to be sent are bounded by size.
func (p *relayPage) matchesFor(read *wire.Read) []*posting.Record {
	// A reference does not show on which side of the cursor a tie lies.
	matches := hot.UpTo(p.Matches, posting.LastAt(read.High.Order()))
	ties := len(matches) - len(hot.UpTo(matches, read.High))
	end := ties
	for sent, size := 0, 0; end < min(len(matches), ties+int(read.Limit)); end++ {
		if record := matches[end]; !slices.Contains(read.Have, wire.RefOf(record.ID, record.Sum)) {
			if size > wire.MaxPageBytes && sent >= hot.UsualPage {
				break
			}
			sent, size = sent+1, size+len(record.Raw)
		}
	}
	// Nor does it show on which side of the page's end, so votes prove only whole runs of ties.
	for p.isSigned() && 0 < end && end < len(matches) && matches[end].ID.Order() == matches[end-1].ID.Order() {
		end++
	}
	return matches[:end]
}
