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
