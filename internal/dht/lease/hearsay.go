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
func (s *State) seconded(all []Report, stuck time.Duration) []Report {
	reports := slices.DeleteFunc(slices.Clone(all), func(r Report) bool { return r.VoteOnly })
	isSeconded := func(r Report) bool {
		return !slices.ContainsFunc(r.sets(), func(set Set) bool {
			return !set.sameReplicas(s.Named) && !slices.ContainsFunc(reports, func(other Report) bool {
				return other.From != r.From && (covers(other.Open, set) || covers(other.Forced, set) || other.lists(set))
			})
		})
	}
	keep := func(which func(Report) bool) []Report {
		others := slices.DeleteFunc(slices.Clone(reports[1:]), func(r Report) bool { return !which(r) })
		return append(reports[:1:1], others...)
	}
	isSure := s.realPeers(all, ring.Quorum)
	kept := keep(func(r Report) bool { return isSeconded(r) && isSure(slices.Concat(r.sets()...)) })
	if !slices.ContainsFunc(kept, rooted) {
		// The rest renew each other's leases, and so are never stuck. But with no past they save nothing.
		isReal := s.realPeers(all, 2)
		kept = keep(func(r Report) bool { return isSeconded(r) || r.KnowsItsSets() && isReal(slices.Concat(r.sets()...)) })
	}
	tooManyToBeLiars := len(reports)-len(kept) >= s.Named.Replicas().Majority()
	if tooManyToBeLiars || stuck >= Suspicion {
		return withoutStrangers(reports, isSure)
	}
	return kept
}

func rooted(r Report) bool { return r.Rooted }

// withoutStrangers takes those who list strangers for newcomers, with a copy but no past and so no vote on it. If such
// a set is a true one, another's past leads to it: through a voter of the set before it, or by a roll call.
// So where nobody else has a past, they are believed.
func withoutStrangers(reports []Report, isReal func(Set) bool) []Report {
	vetted := slices.Clone(reports)
	for i, r := range reports {
		if !isReal(slices.Concat(r.sets()...)) {
			vetted[i].History = History{Proven: r.Proven, Active: r.Active, ProvenIn: r.ProvenIn}
		}
	}
	if slices.ContainsFunc(reports, rooted) && !slices.ContainsFunc(vetted, rooted) {
		return reports
	}
	return vetted
}

// realPeers returns whether a set has only peers that too few liars cannot have invented: they are in the peer's own
// sets, or have reported, or are listed by enough members of those sets.
func (s *State) realPeers(reports []Report, enough int) func(Set) bool {
	own := slices.Concat(append(s.sets(), s.Named)...)
	known, listedBy := map[peerid.ID]bool{}, map[peerid.ID][]peerid.ID{}
	for _, p := range own {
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
