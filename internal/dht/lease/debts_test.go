package lease

import (
	"slices"
	"testing"
	"time"
)

// The latest reports make a quorum by themselves, and only an earlier one shows the old disk.
func TestADebtIsNotPaidByLeavingOutAnOldDisk(t *testing.T) {
	s := inDoubt(oldSet)
	s.Named, s.Proven = setOf(span(0, 9)...), false
	heard := slices.Concat(reports(s.History, 1, 2, 3), votesOnly(History{Informed: true, Proven: true}, 7, 8),
		reports(s.History, 4))
	old := &heard[len(heard)-1]
	old.Asked, old.Memory.Own = now-3*time.Second, Lineage{{Run: 2, Count: 6}, {Run: 1, Count: 5}}
	self := Self{ID: idOf(0), Wall: noon}
	self.Memory.Fellows = []Heard{{Peer: Tag(old.From), Last: Stamp{Run: 1, Count: 9}}}
	if s, ok := s.Renew(self, heard, now, 0); !ok || !s.Partial() {
		t.Errorf("renewed %t, to %v", ok, &s.History)
	}
}

// A later date shuts a gate for the rest of the period.
func TestADebtThatThreeReplicasOweKeepsItsDateWhoeverAnsweredLast(t *testing.T) {
	lost := setOf(20, 21, 22, 0, 1, 5, 6, 7, 8)
	s := inDoubt(setOf(span(10, 15)...))
	s.Named = setOf(span(0, 9)...)
	fellow := s.History
	fellow.Owed = union(s.Owed, lost.Replicas())
	voter := History{Informed: true, Proven: true, Open: []Set{lost}}
	heard := slices.Concat(reports(fellow, 1, 2), votesOnly(voter, 6, 7, 8), reports(fellow, 3))
	heard[len(heard)-1].Asked = now - 3*time.Second
	next, ok := s.Renew(Self{ID: idOf(0), Wall: noon}, heard, now, 0)
	if !ok || !holds(next.Owed, lost.Replicas()) || next.DoubtUntil != s.DoubtUntil {
		t.Errorf("renewed %t, to %v, dated %d s later", ok, &next.History, next.DoubtUntil-s.DoubtUntil)
	}
}

// The last roll call asks only for those who were lost since that date.
func TestADebtKeepsTheDateAtWhichItsRangeWasLastWhole(t *testing.T) {
	self, evening := Self{ID: idOf(0), Wall: noon.Add(6 * time.Hour)}, noon.Add(6*time.Hour)
	debtor := inDoubt(lostSet)
	debtor.SureAt, debtor.Since = cutAt, 0
	standIn, late := debtor, debtor
	standIn.Rooted, late.SureAt = false, evening.Unix()
	newcomer := State{Named: oldSet, History: History{Proven: true, Active: true}}
	reform := func(s State, heard []Report) (State, bool) { return s.Reform(self, heard, evening, Suspicion) }
	renew := func(s State, heard []Report) (State, bool) { return s.Renew(self, heard, now, 0) }
	for name, c := range map[string]struct {
		step        func(State, []Report) (State, bool)
		own, fellow State
		fellows     int
	}{
		"a newcomer re-forms beside a debtor":  {reform, newcomer, debtor, 1},
		"a newcomer re-forms beside stand-ins": {reform, newcomer, standIn, 3},
		"a stand-in re-forms again":            {reform, standIn, newcomer, 2},
		"fellows have a later date":            {renew, debtor, late, 4},
		"three fellows have an earlier one":    {renew, late, debtor, 3},
	} {
		heard := reports(c.fellow.History, span(1, 1+c.fellows)...)
		heard = append(heard, reports(newcomer.History, span(1+c.fellows, 5)...)...)
		if s, ok := c.step(c.own, heard); !ok || s.CallSince() != cutAt {
			t.Errorf("%s: %t, to %v, calling from %d s later", name, ok, &s.History, s.CallSince()-cutAt)
		}
	}
	heard := append(reports(debtor.History, 1, 2), reports(late.History, 3, 4)...)
	if s, _ := renew(late, heard); s.CallSince() != late.SureAt {
		t.Error("two fellows can date a debt back")
	}
}
