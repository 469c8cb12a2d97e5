package lease

import (
	"slices"
	"time"
)

// Reform gives up on the open sets without their voters' leave, and marks answers partial.
// It needs reports from most of the named replicas.
func (s State) Reform(self Self, reports []Report, wall time.Time, stuck time.Duration) (State, bool) {
	s.Loss, reports = s.agreedLoss(reports, stuck), slices.Clone(reports)
	sought := s.isSought(self.ID, reports)
	for i := range reports {
		reports[i] = s.withoutUnshared(reports[i], sought)
	}
	replicas, own := s.Named.Replicas(), Report{From: self.ID, History: s.History, Memory: self.Memory}
	group := slices.DeleteFunc(s.seconded(self, append([]Report{own}, reports...), stuck), func(r Report) bool {
		return r.From != self.ID && (!replicas.Has(r.From) || r.Asked < s.Since)
	})
	if len(group)-btoi(!replicas.Has(self.ID)) < replicas.Majority() {
		return s, false
	}
	for _, r := range group {
		s.Owed = union(union(s.Owed, replicasOf(r.Open)...), r.Owed...)
	}
	if !holdsWrites(group, replicas, s.Named, whole) {
		s.Owed = union(s.Owed, replicas)
	}
	s.force(group)
	s.inherit(group)
	s.doubt(wall, stuck)
	s.backdate(&own.History, s.Named, group)
	s.Gaps.Doubt = 0 // until it renews
	s.countWaits(group)
	s.bound()
	return s, true
}

// renewReformed renews among the replicas of a re-formed set, who need no other voters.
func (s State) renewReformed(self Self, usable []Report, now, stuck time.Duration) (State, bool) {
	d := demand{named: s.Named, in: sinceReforming}
	greatest := d.quorum(s.seconded(self, usable, stuck))
	group := d.newestQuorum(greatest)
	if !s.mayJoin(self.ID, group) {
		return s, false
	}
	before := s
	s.waitedOut = s.waitedOut || stuck >= Suspicion
	if group[0].From != self.ID {
		s.Owed = union(s.Owed, replicasOf(s.Open)...)
	}
	for _, r := range greatest {
		s.Owed = union(s.Owed, r.Owed...)
	}
	s.force(greatest)
	s.inherit(group)
	s.dateDebts(before.History, s.Named, greatest, usable, self.Wall)
	s.dateGaps(&before, d, greatest, self, now)
	s.countWaits(usable)
	s.AsOf = max(s.AsOf, group[len(group)-1].Asked)
	s.bound()
	return s, true
}

// force gives up the open sets, and keeps as Forced those of the group's that its votes do not close.
func (s *State) force(group []Report) {
	listed := union(s.Forced, s.Open...)
	for _, r := range group {
		listed = union(union(listed, r.Forced...), r.Open...)
		s.Informed = s.Informed || r.Informed
	}
	s.Forced = slices.DeleteFunc(slices.Clone(listed), func(set Set) bool { return closes(group, set, s.Named) })
	if len(s.Forced) == 0 {
		s.Forced = []Set{s.Named} // only a renewal with the voters' leave ends a re-forming
	}
	s.Open, s.Left, s.Active = nil, nil, true
}

func replicasOf(sets []Set) (replicas []Set) {
	for _, s := range sets {
		replicas = append(replicas, s.Replicas())
	}
	return replicas
}
