package vote

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// Fewest votes for a candidate make it a result, and as many without it make it none.
	Fewest = ring.Confirming
	// Conclusive votes that agree include an honest holder's, even if a relay has picked four liars'.
	Conclusive = Fewest + 1
	// Most is the votes of a full ballot. They are conclusive even to a reader that does not know one of the voters.
	Most = 6
)

// Outcome is what a ballot proves.
type Outcome struct {
	// Results are all from Floor up that were saved by AsOf, or if Cut, those that rank before the last.
	Results wire.Refs
	Floor   posting.ID
	Cut     bool
	// Gap is what they may lack all the same.
	Gap wire.Gap
	// Cast is when the oldest vote was. Both are network times.
	Cast, AsOf time.Time
	Voters     []peerid.ID

	counted wire.Ballot
}

// ShowsOrder reports whether two results are sure to be in the candidates' order. That takes more votes for both than
// there can be liars, or all that the second has: if it is due, one of those is honest.
func (o *Outcome) ShowsOrder(first, second wire.Ref) bool {
	b := o.counted
	i, j := slices.Index(b.Candidates, first), slices.Index(b.Candidates, second)
	both := quorum.Count(b.Votes, func(v wire.Vote) bool { return lists(v, i) && lists(v, j) })
	return both >= min(neededOf(b), votesFor(b, j))
}

// Count returns the outcome of the holders' votes in a genuine ballot, and false if they are too few.
// The outcome is as of a time for which five of them agree, or all if they are four.
func Count(b wire.Ballot, content shard.Content, holders lease.Set) (Outcome, bool) {
	b.Votes = slices.DeleteFunc(slices.Clone(b.Votes), func(v wire.Vote) bool { return !holders.Has(v.By) })
	if len(b.Votes) < Fewest {
		return Outcome{}, false
	}
	o, end := commonGround(b)
	needed, agreed := neededOf(b), false
	if o.Gap, agreed = gapOf(b); !agreed {
		return Outcome{}, false
	}
	for i, ref := range b.Candidates[:end] {
		if ref.Order() < o.Floor.Order() {
			continue
		}
		votes := votesFor(b, i)
		if votes >= Fewest {
			o.Results = append(o.Results, ref)
		}
		switch {
		case votes >= needed || votesAgainst(b, ref.Order()) >= needed:
		case content == shard.Posts: // mostly it is still on its way
			o.AsOf = earlier(o.AsOf, posting.FirstAt(ref.Order()).Time().Add(-posting.ClockSlack))
		case !hasSureVersion(b, ref.Order()):
			return Outcome{}, false
		}
	}
	return o, true
}

// commonGround returns what all votes cover: an outcome without results, and a number of the candidates.
func commonGround(b wire.Ballot) (o Outcome, end int) {
	o.counted, o.Voters, end = b, votersOf(b.Votes), len(b.Candidates)
	o.Cast = time.UnixMilli(b.Votes[0].CastMS)
	o.AsOf = o.Cast
	for _, v := range b.Votes {
		cast := time.UnixMilli(v.CastMS)
		o.Cast, o.AsOf = earlier(o.Cast, cast), earlier(o.AsOf, cast.Add(-time.Duration(v.AgeMS)*time.Millisecond))
		o.Floor, o.Cut = slices.MaxFunc([]posting.ID{o.Floor, v.Floor}, posting.ID.Compare), o.Cut || v.Cut
	}
	// A vote signs only the order of its own list, so only a candidate that all list shows how far each reaches.
	for o.Cut && end > 0 && votesFor(b, end-1) < len(b.Votes) {
		end--
	}
	return o, end
}

// gapOf returns the mildest and earliest gap that enough votes stay within, so it is as hard to hide as a post.
// agreed is false if under a quorum name it. Two liars could otherwise flag a query, where other votes would do.
func gapOf(b wire.Ballot) (gap wire.Gap, agreed bool) {
	kinds, dates := make([]wire.GapKind, len(b.Votes)), make([]int64, len(b.Votes))
	for i, v := range b.Votes {
		kinds[i], dates[i] = v.Gap.Kind, v.Gap.Until
	}
	slices.Sort(kinds)
	slices.Sort(dates)
	gap = wire.Gap{Kind: kinds[neededOf(b)-1], Until: dates[neededOf(b)-1]}
	return gap, kinds[len(kinds)-ring.Quorum] >= gap.Kind
}

func neededOf(b wire.Ballot) int { return min(len(b.Votes), Conclusive) }

func votesFor(b wire.Ballot, candidate int) int {
	return quorum.Count(b.Votes, func(v wire.Vote) bool { return lists(v, candidate) })
}

// votesAgainst counts the votes that list no candidate of an order, other than the sure ones. A reference does not say
// what it is a version of, so a vote that lacks one candidate may have the same post or person in another.
func votesAgainst(b wire.Ballot, order uint64) int {
	against := slices.Clone(b.Votes)
	for i, ref := range b.Candidates {
		if ref.Order() == order && votesFor(b, i) < neededOf(b) {
			against = slices.DeleteFunc(against, func(v wire.Vote) bool { return lists(v, i) })
		}
	}
	return len(against)
}

// hasSureVersion reports whether enough votes list one version of a person. No two people have the same order.
func hasSureVersion(b wire.Ballot, order uint64) bool {
	for i, ref := range b.Candidates {
		if ref.Order() == order && votesFor(b, i) >= neededOf(b) {
			return true
		}
	}
	return false
}

func earlier(a, b time.Time) time.Time { return slices.MinFunc([]time.Time{a, b}, time.Time.Compare) }
