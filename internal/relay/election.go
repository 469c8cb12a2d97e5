package relay

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/vote"
	"github.com/murmur-search/murmur/internal/wire"
)

// A ballot proves only what all its votes cover, so a holder leaves out those that fall far short of its own.
const (
	mostShorter = hot.UsualPage / 2
	mostOlder   = 3 * time.Second
)

// election makes one page of the holders' own. It does no I/O.
type election struct {
	matcher *shard.Matcher
	own     hot.Page
	// pages have a ballot of one genuine vote each.
	pages []hot.Page
}

// add reports whether a page's vote is taken.
func (e *election) add(page hot.Page) bool {
	takes := len(e.pages) < vote.Most && len(page.Ballot.Votes) == 1 && e.isSound(page)
	if takes {
		e.pages = append(e.pages, page)
	}
	return takes
}

func (e *election) isSound(page hot.Page) bool {
	v, own := page.Ballot.Votes[0], e.own.Ballot.Votes[0]
	if !slices.Equal(vote.Listed(v, page.Ballot.Candidates), hot.RefsTo(page.Matches)) {
		return false
	}
	uncovered := quorum.Count(e.own.Matches, func(r *posting.Record) bool { return r.ID.Compare(v.Floor) < 0 })
	if v.Cut {
		uncovered = max(uncovered, len(e.own.Matches)-len(page.Matches))
	}
	ends := v.Cut || v.Floor.Compare(own.Floor) > 0
	shallow := ends && (uncovered > mostShorter || len(e.own.Matches)-uncovered < hot.UsualPage)
	oldest := own.CastMS - mostOlder.Milliseconds()
	sureSince := min(oldest-int64(own.AgeMS), own.CastMS-lease.Term.Milliseconds())
	stale := v.CastMS < oldest || v.CastMS-int64(v.AgeMS) < sureSince
	return !shallow && !stale && (!v.Cut || e.matcher.Ranks())
}

// outcome returns the page that the votes so far prove, if any.
func (e *election) outcome(receipt hot.Receipt, holders lease.Set) (hot.Page, bool) {
	var ballots []wire.Ballot
	all := hot.Page{Tombstones: e.own.Tombstones}
	for _, page := range e.pages {
		ballots = append(ballots, page.Ballot)
		all.Matches = append(all.Matches, page.Matches...)
	}
	all.Matches = hot.InOrder(e.matcher, all.Matches)
	return receipt.Signed(all, &wire.Page{Ballot: vote.Join(ballots, hot.RefsTo(all.Matches))}, holders)
}
