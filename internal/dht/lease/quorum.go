package lease

import (
	"math/bits"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// scope is the part of the past that a quorum accounts for.
type scope uint8

const (
	unbroken       scope = iota // every write
	whole                       // those of the sets that its members know of
	voted                       // the same, less those of sets that their voters have closed
	sinceReforming              // those of the re-formed set
)

// demand is what a renewing peer asks of a group of reports.
type demand struct {
	self  peerid.ID
	named Set
	in    scope
	// heldTo is the time before which the peer has every write in that scope, or owes it.
	heldTo time.Duration
	// earlier are the votes of its renewals so far.
	earlier ballots
	// mayOwe says which replicas it would do without. It is set where the scope is voted.
	mayOwe func(replicas Set) bool
	// incurs says that those may be new debts.
	incurs bool
	// lenient says that a set need only be outvoted, if its voters may be owed.
	lenient bool
}

// newestQuorum returns a quorum from the shortest prefix of the greatest that holds one, in their order.
// It prefers one with the first report, which is the peer's own. A prefix must owe just what all the reports do:
// it can seem to owe less, by leaving out a disk that has gone back or the fellow that knows it.
func (d *demand) newestQuorum(greatest []Report) []Report {
	debts := d.debts(greatest)
	for n := d.named.Replicas().Majority(); n < len(greatest); n++ {
		group := d.quorum(greatest[:n])
		if group != nil && group[0].From == greatest[0].From && sameSets(d.debts(group), debts) {
			return group
		}
	}
	return greatest
}

// quorum finds the greatest group that accounts for every set that a member lists.
// Dropping those whose needs are not met means that a liar who lists dead sets only excludes itself.
func (d *demand) quorum(group []Report) []Report {
	anchors := func(r Report) bool { return !r.VoteOnly && r.anchors(d.in) }
	unclosed := func(s Set) bool {
		excused := d.in == sinceReforming || d.lenient && d.mayOwe(s) && outvotes(group, s, d.named)
		return !excused && !closes(group, s, d.named)
	}
	needed := func(s Set) bool { return d.in != voted || !d.mayOwe(s) }
	var uncopied func(*History) []Set
	needy := func(r Report) bool {
		for i, open := range r.Open {
			// What followed a set that the peer has closed is in its own history, so it must be in the group.
			if unclosed(open) && (group[0].From != d.self || !d.earlier.closedAfter(r.leftAt(i), open)) {
				return true
			}
		}
		return slices.ContainsFunc(r.Forced, unclosed) || slices.ContainsFunc(uncopied(&r.History), needed)
	}
	for (d.hasReplicas(group) || d.mayOweReplicas(group)) && !unclosed(d.named) && slices.ContainsFunc(group, anchors) {
		uncopied = d.uncopiedBy(group)
		first := slices.IndexFunc(group, needy)
		if first < 0 {
			return group
		}
		group = slices.Concat(group[:first], slices.DeleteFunc(slices.Clone(group[first+1:]), needy))
	}
	return nil
}

func (d *demand) hasReplicas(group []Report) bool {
	return holdsWrites(group, d.named.Replicas(), d.named, d.in)
}

// mayOweReplicas reports whether the voters alone may renew a replica's lease. They do not know
// all of the debts, so it must be in the group, and so keep its own.
func (d *demand) mayOweReplicas(group []Report) bool {
	replicas := d.named.Replicas()
	return d.in == voted && len(group) > 0 && group[0].From == d.self && replicas.Has(d.self) && d.mayOwe(replicas)
}

// uncopiedBy returns what lists the replicas of each set in a history whose writes the group may lack. A voter with
// no copy lists a set for long after the replicas have retired it, so one that it left before heldTo is of no account.
func (d *demand) uncopiedBy(group []Report) func(*History) []Set {
	held := oncePerSet(func(replicas Set) bool { return holdsWrites(group, replicas, d.named, d.in) })
	paid := oncePerSet(func(owed Set) bool { return pays(group, owed, d.named) })
	return func(h *History) (sets []Set) {
		for i, open := range h.Open {
			if (d.heldTo == 0 || h.leftAt(i) >= d.heldTo) && !held(open.Replicas()) {
				sets = append(sets, open.Replicas())
			}
		}
		for _, owed := range h.Owed {
			if d.in != sinceReforming && !paid(owed) {
				sets = append(sets, owed)
			}
		}
		return sets
	}
}

// oncePerSet remembers a test's results. After a mass failure most reports list the same dozens of sets.
func oncePerSet(test func(Set) bool) func(Set) bool {
	var sets []Set
	var results []bool
	return func(s Set) bool {
		i := slices.IndexFunc(sets, func(other Set) bool { return slices.Equal(s, other) })
		if i < 0 {
			i, sets, results = len(sets), append(sets, s), append(results, test(s))
		}
		return results[i]
	}
}

// pays reports whether a group makes good a debt.
func pays(group []Report, owed, named Set) bool {
	if owed.isVoters() {
		return closesBy(provenVotes, group, owed, named)
	}
	return holdsWrites(group, owed, named, whole)
}

// debts returns what a peer that renews through a quorum comes to owe.
func (d *demand) debts(group []Report) (owed []Set) {
	if d.in != voted {
		return nil
	}
	if !d.hasReplicas(group) {
		owed = []Set{d.named.Replicas()}
	}
	uncopied := d.uncopiedBy(group)
	for i := range group {
		owed = union(owed, uncopied(&group[i].History)...)
	}
	if d.lenient {
		owed = union(owed, outvoted(group, d.named)...)
	}
	return owed
}

// outcome returns what becomes of a peer's history when it renews through a quorum of those that it has heard.
func (d *demand) outcome(own History, self Self, group, heard []Report) History {
	h := History{Rooted: d.in == unbroken, Proven: true, Active: true, Loss: own.Loss}
	if d.in == unbroken {
		return h
	}
	h.inherit(group)
	if d.heldTo == 0 && group[0].From != self.ID {
		own.Open, own.Owed, own.DoubtUntil = nil, nil, 0 // the group accounts for all of the past by itself
	}
	if h.Owed = union(d.debts(group), d.uncopiedBy(group)(&History{Owed: own.Owed})...); len(h.Owed) == 0 {
		return h
	}
	h.Proven, h.ProvenIn = own.Proven, own.ProvenIn
	h.dateDebts(own, d.named, group, heard, self.Wall)
	h.bound()
	return h
}

// dateDebts gives a doubt the latest date that the group knows, so that neither a sleeper nor a newcomer lengthens
// its day. But a liar can call any set long owed. One that is still open somewhere is a new debt, unless three owe it.
func (h *History) dateDebts(own History, named Set, group, heard []Report, wall time.Time) {
	open := append(replicasOf(own.Open), named.Replicas())
	latest, secondLatest := own.DoubtUntil, own.DoubtUntil
	for _, r := range group {
		open = slices.Concat(open, r.Open, replicasOf(r.Open))
		latest, secondLatest = max(latest, r.DoubtUntil), max(secondLatest, min(latest, r.DoubtUntil))
	}
	h.DoubtUntil = latest
	if own.DoubtUntil != 0 && !slices.ContainsFunc(h.Owed, func(s Set) bool { return !covers(own.Owed, s) }) {
		h.DoubtUntil = secondLatest // one liar could date the same debts anew in every report, and so shut a gate for good
	}
	isNew := func(s Set) bool {
		return covers(h.Owed, s) && !covers(own.Owed, s) && debtors(s, named, heard) < ring.Quorum
	}
	if h.DoubtUntil == 0 || slices.ContainsFunc(open, isNew) {
		h.doubt(wall, Patience)
	}
	h.backdate(&own, named, heard)
}

// anchors reports whether a history reaches back far enough to say which sets could have saved writes.
func (h *History) anchors(in scope) bool {
	if in == sinceReforming {
		return h.Reformed() && h.DoubtUntil != 0
	}
	return h.Rooted && (in != unbroken || h.BrokenUntil == 0)
}

// witnesses reports whether a member of a set can say what followed it. One that has forgotten the set cannot.
func (h *History) witnesses(s, named Set, same func(Set, Set) bool) bool {
	is := func(other Set) bool { return same(s, other) }
	return h.Rooted || h.Informed || is(named) ||
		slices.ContainsFunc(h.Open, is) || slices.ContainsFunc(h.Owed, is) || slices.ContainsFunc(h.Forced, is)
}

// holdsWrites reports whether the group has the copies of a steady majority of some replicas, or else of
// all but one, which is two of any three that saved a write. Nobody can speak for a pool.
func holdsWrites(group []Report, s, named Set, in scope) bool {
	if len(s) == 0 || s.IsPool() {
		return false
	}
	present, steady, liars := countCopies(group, s, named, in)
	if steady+liars >= s.Majority() {
		return true
	}
	if present+liars < len(s)-btoi(len(s) >= ring.Quorum && liars == 0) {
		return false
	}
	// The restarted could have saved a write by themselves. If one's disk has gone back, so may all of theirs.
	return in == sinceReforming || len(s)-liars-steady < s.Majority() || onlyRestarted(s, group)
}

func countCopies(group []Report, s, named Set, in scope) (present, steady, liars int) {
	for i := range group {
		switch r := &group[i]; {
		case r.VoteOnly || !s.Has(r.From):
		case r.Liar:
			liars = btoi(len(s) == ring.Replicas) // however many there are, so that two honest members are always heard
		case r.anchors(in) || r.witnesses(s, named, Set.sameReplicas):
			present, steady = present+1, steady+btoi(r.Proven || in >= voted && r.Active)
		}
	}
	return present, steady, liars
}

// votes has a bit for each rank of a set whose voter is counted.
type votes uint16

func (v votes) with(rank int) votes { return v | 1<<rank }

// first keeps only the lowest rank.
func (v votes) first() votes { return v & -v }

// carry reports whether they are most of the set with some to spare. Of two halves, that with most replicas does.
func (v votes) carry(s Set, spare int) bool {
	all, replicas := bits.OnesCount(uint(v))-spare, bits.OnesCount(uint(v)%(1<<ring.Replicas))-spare
	return 2*all > len(s) || 2*all == len(s) && replicas >= s.Replicas().Majority()
}

// closes reports whether the group has most of a set's voters, so that no other can. Restarted voters
// count only with one vote to spare, since a disk that has gone back has forgotten how it voted.
func closes(group []Report, s, named Set) bool { return closesBy(firmVotes, group, s, named) }

// standard is whose votes need none to spare.
type standard uint8

const (
	anyVotes    standard = iota // all but those of disks that are known to be copies, or to have gone back
	firmVotes                   // those of witnesses that have caught up, or owe what they may have forgotten
	provenVotes                 // those of witnesses that have caught up
)

func (h *History) isFirm() bool { return h.Proven || h.Active && !h.Reformed() }

func closesBy(by standard, group []Report, s, named Set) bool {
	if s.IsPool() {
		return false
	}
	var steady, liars votes
	restarted := make([]*Report, 0, ring.Voters)
	for i := range group {
		r := &group[i]
		switch rank := s.Rank(r.From); {
		case rank < 0:
		case r.Liar:
			if len(s) >= ring.Replicas {
				liars = liars.with(rank)
			}
		case by != anyVotes && !r.witnesses(s, named, Set.Same):
		case r.Proven || by != provenVotes && r.isFirm():
			steady = steady.with(rank)
		default:
			restarted = append(restarted, r)
		}
	}
	uncast := (liars &^ steady).first() // with two such votes, two groups of three could each go on
	switch steady |= uncast; {
	case steady.carry(s, 0):
		return true
	case len(s) <= ring.Replicas:
		return holdsWrites(group, s, named, whole)
	default:
		return by.carryWithRestarted(group, s, steady, restarted, btoi(by != anyVotes)+btoi(liars != 0))
	}
}

// carryWithRestarted adds the votes of those whose disks no voter knows to have gone back.
// Where none is to spare, one whose key may be in use elsewhere counts as a copy: it may be a snapshot.
func (by standard) carryWithRestarted(group []Report, s Set, v votes, restarted []*Report, spare int) bool {
	copies := 0
	for _, r := range restarted {
		if !r.mayHaveGoneBack(group, s) {
			v, copies = v.with(s.Rank(r.From)), copies+btoi(r.copied() || by == anyVotes && r.Memory.WasDoubled)
		}
	}
	return v.carry(s, max(spare, copies))
}

// mayHaveGoneBack reports whether a set's voters know of more than a restarted peer's disk has shown.
func (r *Report) mayHaveGoneBack(group []Report, s Set) bool {
	for i := range group { // slices.ContainsFunc would copy each report
		if s.Has(group[i].From) && slices.ContainsFunc(group[i].Memory.Fellows, r.wentBack) {
			return true
		}
	}
	return r.NoMemory
}
