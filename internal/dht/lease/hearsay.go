package lease

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// Invented peers answer no roll call, so whoever takes on a set of them is in doubt for a day.

// seconded leaves out those that list a set which no other does, or peers that two liars can have invented, for as
// long as the rest may do. The first report is the peer's own.
func (s *State) seconded(self Self, all []Report, stuck time.Duration) []Report {
	reports := slices.DeleteFunc(slices.Clone(all), func(r Report) bool { return r.VoteOnly })
	isSeconded := func(r Report) bool {
		return !slices.ContainsFunc(r.sets(), func(set Set) bool {
			return !set.sameReplicas(s.Named) && !slices.ContainsFunc(reports, func(other Report) bool {
				return other.From != r.From && (covers(other.Open, set) || covers(other.Forced, set) || other.lists(set))
			})
		})
	}
	isSure := s.realPeers(all, ring.Quorum)
	believed := func(r Report) bool { return isSeconded(r) && isSure(slices.Concat(r.sets()...)) }
	if !reports[0].Rooted && !slices.ContainsFunc(reports[1:], func(r Report) bool { return r.Rooted && believed(r) }) {
		// The rest renew each other's leases, and so are never stuck. But with no past they save nothing.
		isReal := s.realPeers(all, 2, self.Fenced...)
		believed = func(r Report) bool { return isSeconded(r) || r.KnowsItsSets() && isReal(slices.Concat(r.sets()...)) }
	}
	isNewcomer := takenForNewcomers(reports, isSure)
	kept, vetted, doubted := reports[:1:1], reports[:1:1], 0
	for _, r := range reports[1:] {
		taken := r
		if isNewcomer(r) {
			taken.History = History{Proven: r.Proven, Active: r.Active, ProvenIn: r.ProvenIn}
		}
		switch vetted = append(vetted, taken); {
		case believed(r):
			kept = append(kept, r)
		case isNewcomer(r) && s.waitedOut: // the rest may be too few without its copy, and would wait for each lease
			kept, doubted = append(kept, taken), doubted+1
		default:
			doubted++
		}
	}
	if tooManyToBeLiars := doubted >= s.Named.Replicas().Majority(); tooManyToBeLiars || stuck >= Suspicion {
		return vetted
	}
	return kept
}

// takenForNewcomers returns whether a report lists strangers, and so counts as a copy with no past and no vote on it.
// If such a set is a true one, another's past leads to it: through a voter of the set before it, or by a roll call.
// So where nobody else has a past, they are believed.
func takenForNewcomers(reports []Report, isReal func(Set) bool) func(Report) bool {
	listsStrangers := func(r Report) bool { return !isReal(slices.Concat(r.sets()...)) }
	onlyTheirs := slices.ContainsFunc(reports, func(r Report) bool { return r.Rooted }) &&
		!slices.ContainsFunc(reports, func(r Report) bool { return r.Rooted && !listsStrangers(r) })
	return func(r Report) bool { return !onlyTheirs && listsStrangers(r) }
}

// realPeers returns whether a set has only peers that too few liars cannot have invented: they are in the peer's own
// sets, or among those that it has met, or have reported, or are listed by enough members of those sets.
func (s *State) realPeers(reports []Report, enough int, met ...peerid.Peer) func(Set) bool {
	own := slices.Concat(append(s.sets(), s.Named)...)
	known, listedBy := map[peerid.ID]bool{}, map[peerid.ID][]peerid.ID{}
	for _, p := range slices.Concat(own, met) {
		known[p.ID] = true
	}
	for _, r := range reports {
		if known[r.From] = true; !own.Has(r.From) {
			continue
		}
		for _, p := range slices.Concat(r.sets()...) {
			if !known[p.ID] && !slices.Contains(listedBy[p.ID], r.From) {
				listedBy[p.ID] = append(listedBy[p.ID], r.From)
				known[p.ID] = len(listedBy[p.ID]) >= enough
			}
		}
	}
	return func(set Set) bool {
		return !slices.ContainsFunc(set, func(p peerid.Peer) bool { return !known[p.ID] })
	}
}
