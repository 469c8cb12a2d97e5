package hot

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Page is one of a hot query. No relay is believed, so it needs one of two proofs: posts so new that nothing among
// them can be due, or the votes of the home's holders.
type Page struct {
	// Matches are in the order of the results, and Tombstones are a few for live searches.
	Matches, Tombstones []*posting.Record
	Responders          []peerid.ID

	// Ballot is set once it has been counted, and the rest is its outcome.
	Ballot wire.Ballot
	// Bare says that it rests on just four votes, which a relay may have picked.
	Bare bool
	// Matches has every result from Floor up that was saved by AsOf, or if Cut, those that rank before its last.
	Floor posting.ID
	Cut   bool
	// Gap is what it may lack all the same.
	Gap wire.Gap
	// AsOf is by this device's clock, and Cast by the network's.
	AsOf, Cast time.Time
}

// PageOf makes an unsigned page of the verified records that a peer has sent.
func PageOf(matcher *shard.Matcher, records []*posting.Record, responders []peerid.ID) (p Page) {
	for _, r := range records {
		if matcher.Match(r) {
			p.Matches = append(p.Matches, r)
		} else if r.Kind == posting.Tombstone {
			p.Tombstones = append(p.Tombstones, r)
		}
	}
	p.Matches = InOrder(matcher, p.Matches)
	for _, id := range responders {
		if len(p.Responders) < ring.Replicas && !slices.Contains(p.Responders, id) {
			p.Responders = append(p.Responders, id)
		}
	}
	return p
}

// InOrder returns matches once each, newest first or else by their ranks.
func InOrder(matcher *shard.Matcher, matches []*posting.Record) []*posting.Record {
	ranks := map[*posting.Record]shard.Rank{}
	for _, r := range matches {
		if matcher.Ranks() {
			ranks[r], _ = matcher.Rank(r)
		}
	}
	sorted := slices.SortedFunc(slices.Values(matches), func(a, b *posting.Record) int {
		return cmp.Or(ranks[a].Compare(ranks[b]), b.ID.Compare(a.ID), bytes.Compare(a.Sum[:], b.Sum[:]))
	})
	return slices.CompactFunc(sorted, func(a, b *posting.Record) bool { return a.Sum == b.Sum })
}

// RefsTo returns the references to some records.
func RefsTo(records []*posting.Record) (refs wire.Refs) {
	for _, r := range records {
		refs = append(refs, wire.RefOf(r.ID, r.Sum))
	}
	return refs
}

// LifeLeft is how much longer the page's first n matches prove themselves, to a reader whose clock is right.
func (p Page) LifeLeft(n int, networkNow time.Time) time.Duration {
	if len(p.Matches) < n || p.Matches[n-1].Kind != posting.Post || len(p.Responders) < ring.Quorum {
		return 0 // an answer must name a quorum of the shard
	}
	return NotYetDue + SpareLag - networkNow.Sub(p.Matches[n-1].ID.Time())
}

// IsFull reports whether the page has the matches that are wanted, or as many as one reply takes.
func (p Page) IsFull(wanted int) bool {
	size := 0
	for _, r := range p.Matches {
		size += len(r.Raw)
	}
	return len(p.Matches) >= max(wanted, 1) || size > wire.MaxPageBytes
}

// IsSigned reports whether the page has votes that are not too old.
func (p Page) IsSigned() bool { return len(p.Ballot.Votes) > 0 && Age(p.AsOf) < MaxAge }

// Receipt is how a relay's reply was come by.
type Receipt struct {
	Read    *wire.Read
	Matcher *shard.Matcher
	// Wanted is the number of results that make a page full.
	Wanted int
	// The request left at Asked, and the network's clock shows NetworkNow at Now.
	Asked, Now, NetworkNow time.Time
}

// Signed returns as much of a page as the genuine ballot of its reply proves, and false unless that answers the read.
func (r Receipt) Signed(p Page, reply *wire.Page, holders lease.Set) (Page, bool) {
	outcome, ok := vote.Count(reply.Ballot, r.Read.Shard.Content(), holders)
	// Relays add up a page's age without comparing clocks, and the votes' date bounds their lies.
	age := max(r.NetworkNow.Sub(outcome.AsOf), r.Now.Sub(r.Asked)+time.Duration(reply.AgeMS)*time.Millisecond)
	if !ok || age >= MaxAge {
		return p, false
	}
	// A relay chooses the order of results that no vote lists together, and could put new ones beyond the page's end.
	newestFirst := func(a, b wire.Ref) int { return cmp.Compare(b.Order(), a.Order()) }
	if !r.Matcher.Ranks() && !slices.IsSortedFunc(outcome.Results, newestFirst) {
		return p, false
	}
	p.Ballot, p.Floor, p.Cut, p.Cast, p.AsOf = reply.Ballot, outcome.Floor, outcome.Cut, outcome.Cast, r.Now.Add(-age)
	p.Gap = outcome.Gap
	p.Responders, p.Bare = outcome.Voters[:min(len(outcome.Voters), ring.Replicas)], len(outcome.Voters) < vote.Conclusive

	results := slices.DeleteFunc(outcome.Results, func(ref wire.Ref) bool { return ref.Order() > r.Read.High.Order() })
	isUnnamed := func(r *posting.Record) bool { return !vote.Names(reply.Ballot, r) }
	sent := RecordsFor(results, slices.DeleteFunc(slices.Clone(p.Matches), isUnnamed))
	for len(sent) > 0 && !r.mayEndAt(results[len(sent)-1], results[len(sent):], &outcome) {
		sent = sent[:len(sent)-1]
	}
	p.Matches = UpTo(sent, r.Read.High)
	if len(sent) < len(results) {
		if !p.IsFull(r.Wanted) {
			return p, false
		}
		if p.Cut = r.Matcher.Ranks(); !p.Cut {
			p.Floor = slices.MaxFunc([]posting.ID{p.Floor, sent[len(sent)-1].ID}, posting.ID.Compare)
		}
	}
	// Holders that ran out of reads among the lanes vouch for no due post. Their page would send a crowd to the home.
	vain := r.Read.Shard.Content() == shard.Posts && p.Floor.Order() > posting.OrderAt(p.Cast.Add(-NotYetDue))
	if vain && !p.IsFull(min(r.Wanted, api.DefaultLimit)) {
		return p, false
	}
	return p, p.Floor.Compare(r.Read.High) <= 0 && (!p.Cut || r.Matcher.Ranks() && len(p.Matches) > 0)
}

// mayEndAt reports whether all of the unsent results are sure to come after the last of a page.
// A reference gives neither a post's place among its ties, nor a person's rank.
func (r Receipt) mayEndAt(last wire.Ref, unsent wire.Refs, outcome *vote.Outcome) bool {
	return !slices.ContainsFunc(unsent, func(ref wire.Ref) bool {
		if r.Matcher.Ranks() {
			return !outcome.ShowsOrder(last, ref)
		}
		return ref.Order() == last.Order()
	})
}

// RecordsFor returns the records of some references, up to the first that is lacking.
func RecordsFor(refs wire.Refs, records []*posting.Record) (found []*posting.Record) {
	have := RefsTo(records)
	for _, ref := range refs {
		i := slices.Index(have, ref)
		if i < 0 {
			break
		}
		found = append(found, records[i])
	}
	return found
}

// UpTo returns the records with an ID of at most high.
func UpTo(records []*posting.Record, high posting.ID) []*posting.Record {
	return slices.DeleteFunc(slices.Clone(records), func(r *posting.Record) bool { return r.ID.Compare(high) > 0 })
}
