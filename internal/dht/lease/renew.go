package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

const (
	// Term is how long after its polls began a peer may answer. With the time that relays keep a
	// page, it stays under the 10 s within which a saved post must appear.
	Term = 7500 * time.Millisecond
	// Grace is how long a peer goes without a set's replicas before it lets the voters go on without them.
	// It lasts as long as a poll may, so that a slow reply flags no answer.
	Grace = 1500 * time.Millisecond
	// Forbearance is how long it goes without the replicas that it names. Mere silence has had them evicted by then.
	Forbearance = 2 * Term
	// Patience is how long a peer goes without most voters before it re-forms the set. By then
	// the standing of any replicas on the small side of a cut has run out.
	Patience = 25 * time.Second
	// Suspicion is how long it goes without one before it takes on a set that only one peer lists.
	Suspicion = Patience + 2*Term
	// DoubtLasts is how long a range waits for lost replicas to return.
	DoubtLasts = 24 * time.Hour
)

// Report is another peer's history, from a poll at which it named the same set as we do, and
// after which everything that it held was copied.
type Report struct {
	From peerid.ID
	// Asked is when the poll began, on the lease clock.
	Asked time.Duration
	History
	// VoteOnly says that it keeps no copy, and that nothing was copied from it.
	VoteOnly bool
	// Leased says that it had a lease under that set.
	Leased bool
	Memory Memory
	// NoMemory says that the poll did not ask for it.
	NoMemory bool
	// Liar says that the peer has been caught lying, and that the report shows only that it answers.
	// It could have been a witness by saying that we lack nothing, so taking it for one gives it
	// no new power, and it can no longer put a set in doubt by refusing to be one.
	Liar bool
}

// VoteOfLiar returns the vote of a caught liar that names our set. It could have cast that uncaught, by
// saying that it keeps no copy. So any number of these count, beside the reports that show them to answer.
func VoteOfLiar(from peerid.ID, asked time.Duration, h History) Report {
	h.Rooted, h.Informed = false, h.Rooted || h.Informed
	return Report{From: from, Asked: asked, History: h, VoteOnly: true, NoMemory: true}
}

// Self is the peer that renews.
type Self struct {
	ID     peerid.ID
	Memory Memory
	// Wall is the time by which it dates a doubt.
	Wall time.Time
	// Doubled says that another process may have acknowledged writes with its key.
	Doubled bool
	// Ousted says that it is Whole, and that the members whom its sets have lost no longer are on its voters' word.
	Ousted bool
	// Alone says that, besides, no other side of a cut can have a standing.
	Alone bool
	// Fenced are those among the stretch's sets on the ring that it has fenced or retired itself. No liar has invented
	// those, though its sets may all lack them.
	Fenced Set
}

// Renew advances the state as far as the reports allow, and says whether they sufficed. stuck is how
// long they have not. The longer that is, the less the peer settles for.
func (s State) Renew(self Self, reports []Report, now, stuck time.Duration) (State, bool) {
	if now < s.Since {
		return s, false
	}
	s.Loss = s.agreedLoss(reports, stuck)
	before, usable := s, s.usable(self, reports, now)
	voters, outrun := s.withLeave(self.ID, usable), false
	for _, d := range s.demands(self, usable, stuck) {
		if d.incurs && outrun {
			break // others do without its old sets, so it waits to join them
		}
		if d.self = self.ID; s.Rooted {
			d.earlier = s.ballots
		}
		greatest := d.quorum(voters)
		group := d.newestQuorum(greatest)
		if !s.mayJoin(self.ID, group) {
			outrun = outrun || group != nil
			continue
		}
		s.History = d.outcome(s.History, self, group, usable)
		s.dateGaps(&before, d, group, self, now)
		s.ballots = s.ballots.with(greatest, s.Named)
		s.countWaits(usable)
		s.AsOf = max(s.AsOf, group[len(group)-1].Asked)
		return s, true
	}
	if s.Rooted && !s.Reformed() && stuck < Patience {
		return s, false
	}
	return s.renewReformed(self, usable, now, stuck)
}

// usable returns the peer's own report, and then those that still count, newest first.
func (s *State) usable(self Self, reports []Report, now time.Duration) []Report {
	own := Report{From: self.ID, Asked: now, History: s.History, Memory: self.Memory}
	if self.Doubled {
		own.Proven, own.Active = false, false
	}
	usable, sought := append(make([]Report, 0, len(reports)+1), own), s.isSought(self.ID, reports)
	for _, r := range reports {
		if s.counts(r, now) {
			usable = append(usable, s.withoutExcused(s.withoutUnshared(s.discount(r), sought)))
		}
	}
	slices.SortStableFunc(usable, func(a, b Report) int { return cmp.Compare(b.Asked, a.Asked) })
	return usable
}

// counts reports whether a poll is recent, and from since the peer named its set.
func (s *State) counts(r Report, now time.Duration) bool {
	return r.Asked >= s.Since && now-r.Asked < Term
}

// demands returns what the peer would settle for with the voters' leave, the best first.
func (s *State) demands(self Self, reports []Report, stuck time.Duration) []demand {
	var heldTo time.Duration
	if s.Rooted && !s.Reformed() {
		heldTo = s.AsOf
	}
	demands := []demand{{named: s.Named, in: unbroken}, {named: s.Named, in: whole}}
	if s.DoubtUntil != 0 || stuck >= Grace {
		shared := func(set Set) bool { return debtors(set, s.Named, reports) >= ring.Quorum }
		demands = append(demands, demand{named: s.Named, in: voted, mayOwe: shared})
	}
	if s.DoubtUntil == 0 {
		for i := range demands {
			demands[i].heldTo = heldTo
		}
	}
	if s.DoubtUntil != 0 {
		owed := func(set Set) bool { return covers(s.Owed, set) }
		demands = append(demands, demand{named: s.Named, in: voted, heldTo: heldTo, mayOwe: owed})
	}
	for _, mayOwe := range s.newDebts(reports, stuck) {
		demands = append(demands, demand{named: s.Named, in: voted, heldTo: heldTo, mayOwe: mayOwe, incurs: true})
	}
	if s.MayLackSets() && self.Ousted {
		demands = append(demands, demand{
			named: s.Named, in: voted, heldTo: heldTo, mayOwe: s.realPeers(reports, 2), incurs: true, lenient: true,
		})
	}
	return demands
}

// newDebts returns ever wider choices of replicas that the peer would come to owe.
// A set that only others list may be invented, and whoever owes one is in doubt for a day.
func (s *State) newDebts(reports []Report, stuck time.Duration) (choices []func(Set) bool) {
	own := func(set Set) bool { return s.lists(set) || stuck >= Forbearance && set.sameReplicas(s.Named) }
	attested := func(set Set) bool { return own(set) || listers(set, s.Named, reports) > 1 }
	if stuck >= Grace {
		choices = append(choices, own)
	}
	// A peer that has seen no change itself has more reason to doubt the others' word.
	if unmoved := s.Rooted && s.DoubtUntil == 0 && len(s.Open) == 0; stuck >= Patience || stuck >= Grace && !unmoved {
		choices = append(choices, attested)
	}
	// A re-formed set has a lease, and so is never stuck. A roll call can end a debt to peers that it knows.
	if s.Reformed() {
		known := slices.Concat(union(s.Forced, s.Named)...)
		choices = append(choices, func(set Set) bool { return attested(set) || set.within(known) })
	}
	if stuck >= Suspicion {
		choices = append(choices, func(Set) bool { return true })
	}
	return choices
}

// debtors counts the named replicas that owe a set. Any liar can have its accomplices polled, so others do not count.
func debtors(s, named Set, reports []Report) (n int) {
	for i := range reports {
		n += btoi(named.Replicas().Has(reports[i].From) && covers(reports[i].Owed, s))
	}
	return n
}

// listers counts the named voters that have a set open or owed.
func listers(s, named Set, reports []Report) (n int) {
	for i := range reports {
		n += btoi(named.Has(reports[i].From) && reports[i].lists(s))
	}
	return n
}

// mayJoin reports whether the peer may take a quorum's word. One that leaves the peer out has not
// seen to the peer's own open sets, which others may yet start to use on its last report. So a
// member of any set first waits for that report to expire.
func (s *State) mayJoin(self peerid.ID, group []Report) bool {
	if group == nil {
		return false
	}
	witness := s.Named.Has(self) || slices.ContainsFunc(s.Open, func(open Set) bool { return open.Has(self) })
	return group[0].From == self || !witness || len(s.Open)+len(s.Owed) == 0 ||
		group[len(group)-1].Asked >= s.Since+Term
}
