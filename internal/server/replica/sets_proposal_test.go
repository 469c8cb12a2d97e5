package replica

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/lease"
)

func setOf(members ...int) (set lease.Set) {
	for _, n := range members {
		set = append(set, peerOf(n))
	}
	return set
}

func TestOnlyConfirmedSetsStayOpen(t *testing.T) {
	first, passing, last := setOf(0, 1, 2, 3, 4), setOf(0, 1, 5, 6, 7), setOf(0, 1, 2, 3, 5)
	l := &leasing{Replica: &Replica{self: peerOf(0).ID}}
	s := stretch{State: lease.Founded(first).Restarted(time.Second)}
	reports := func(members ...int) (h hearing) {
		for _, n := range members {
			h.proposed = append(h.proposed, lease.Report{From: peerOf(n).ID, Asked: time.Minute, History: s.History})
		}
		return h
	}

	s.rename(passing, false, 2*time.Second)
	if l.weighProposals(&s, reports(1, 5, 6, 7), time.Minute, time.Now(), 0); s.confirmed == nil {
		t.Fatal("confirmed a set without the one before it")
	}
	s.rename(last, false, 3*time.Second)
	if len(s.Open) != 1 || !s.Open[0].Same(first) {
		t.Fatalf("%v are open", s.Open)
	}
	if l.weighProposals(&s, reports(1, 2, 3, 4, 5), time.Minute, time.Now(), 0); s.confirmed != nil || !s.awaitsConfirmation() {
		t.Fatal("all six propose the set, and it is not confirmed or not asked for")
	}
	s.rename(first, false, 2*time.Minute)
	s.rename(passing, false, 2*time.Minute)
	if len(s.Open) != 2 || !s.Open[0].Same(first) || !s.Open[1].Same(last) {
		t.Fatalf("%v are open", s.Open)
	}
}

func TestAStretchWithALeaseNamesItsSetAtOnce(t *testing.T) {
	s := stretch{State: lease.Founded(setOf(0, 1, 2, 3, 4))}
	s.AsOf = time.Minute
	if s.rename(setOf(0, 1, 2, 3, 5), true, time.Minute); s.confirmed != nil || len(s.Open) != 1 {
		t.Errorf("%+v", s)
	}
}
