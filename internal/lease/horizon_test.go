package lease

import (
	"slices"
	"testing"
	"time"
)

func askedAt(at time.Duration, lists ...[]Report) []Report {
	all := slices.Concat(lists...)
	for i := range all {
		all[i].Asked = at
	}
	return all
}

// Peer 0 has died, and then 1, 5, 6 and 7. Peers 8 and 9 keep no copy, and the second set needs both votes.
func TestALeaseAccountsForWhatVotersDidATermBefore(t *testing.T) {
	first, second, last := setOf(span(0, 9)...), setOf(span(1, 10)...), setOf(2, 3, 4, 8, 9, 10, 11, 12, 13)
	passing, early, late, later := setOf(span(2, 11)...), now-Term-1, now-Term, now+Patience
	for name, c := range map[string]struct {
		left, began time.Duration
		want        bool
	}{
		"both are past":                {early, early, true},
		"one has just left a set":      {late, early, false},
		"one has just forgotten some":  {early, late, false},
		"one may have forgotten a set": {early, 0, false},
	} {
		s := Founded(second)
		s.AsOf = now
		s = s.Rename(last, later)
		eighth := History{Informed: true, Proven: true, Open: []Set{first, second, passing}}
		eighth.Left = []time.Duration{c.left, later, later}
		ninth := History{Proven: true, Open: []Set{second}, Left: []time.Duration{later}, Began: c.began}
		heard := askedAt(later, reports(s.History, 3, 4), votesOnly(eighth, 8), votesOnly(ninth, 9))
		if got, ok := s.Renew(Self{ID: idOf(2), Wall: noon}, heard, later, Grace); ok != c.want || got.Partial() {
			t.Errorf("%s: renewed %t, with %v", name, ok, &got.History)
		}
	}
}

// The voter has become a replica before it could forget a set of which five are dead.
func TestANewReplicaTakesTheWordOfThreeWithLeases(t *testing.T) {
	first, last := setOf(span(0, 9)...), setOf(3, 4, 5, 8, 9, 10, 11, 12, 13)
	for name, c := range map[string]struct {
		leased int
		ago    time.Duration
		want   bool
	}{
		"three leases":          {3, 2*Term + 1, true},
		"two leases":            {2, 2*Term + 1, false},
		"leases that are early": {3, 2 * Term, false},
	} {
		s := State{Named: first, History: History{Informed: true, Proven: true}}.Rename(last, now-c.ago)
		s.Since = now
		heard := askedAt(now, reports(caughtUp, 3, 4, 5), votesOnly(History{Proven: true}, 9))
		for i := range c.leased {
			heard[i].Leased = true
		}
		if got, ok := s.Renew(Self{ID: idOf(8), Wall: noon}, heard, now, Grace); ok != c.want || got.Partial() {
			t.Errorf("%s: renewed %t, with %v", name, ok, &got.History)
		}
	}
}

func TestVotersWithNoPastCloseSetsAndNoAnswerIsWrong(t *testing.T) {
	tellStories(t, func(s *story) func(int) {
		for i := range s.peers {
			if p := &s.peers[i]; p.bare {
				p.Began = s.now
			}
		}
		s.entrust = func(state State, reports []Report) (State, bool) {
			if !s.healed && len(state.Open) < MaxSets/8 {
				return state, false // so that they stay without a past for longer
			}
			return state.Entrust(reports)
		}
		return nil
	})
}
