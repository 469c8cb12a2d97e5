package lease

import (
	"slices"
	"testing"
	"time"
)

// reformedAfter returns the history of a replica of farSet that has passed over some sets.
func reformedAfter(rooted bool, forced ...Set) History {
	return History{Rooted: rooted, Proven: true, Active: true, DoubtUntil: noon.Add(DoubtLasts).Unix(), Forced: forced}
}

func renewReformedAs(t *testing.T, own History, heard ...[]Report) State {
	t.Helper()
	s, ok := State{Named: farSet, History: own}.Renew(Self{ID: idOf(7), Wall: noon}, slices.Concat(heard...), now, 0)
	if !ok {
		t.Fatal("the re-formed set has no lease")
	}
	return s
}

// Views pass through different sets as the dead are evicted, so a survivor often lists one that nobody else does.
func TestNewReplicasTakeThePastOfALoneSurvivor(t *testing.T) {
	lost, blank := setOf(0, 1, 2, 3, 8), reformedAfter(false, setOf(0, 1, 2, 3, 8))
	for name, c := range map[string]struct {
		own  Set
		want bool
	}{
		"a set of known members": {setOf(1, 2, 3, 8, 4), true},
		"a set of strangers":     {setOf(20, 21, 22, 23, 24), false},
	} {
		s := renewReformedAs(t, blank, reports(reformedAfter(true, lost, c.own), 3), reports(blank, 4, 5, 6))
		if s.Rooted != c.want || holds(s.Forced, c.own) != c.want {
			t.Errorf("beside %s, it has a past: %t, and has passed over %v", name, s.Rooted, s.Forced)
		}
	}
}

func TestAReformedSetTakesOnStrangersOnlyFromThree(t *testing.T) {
	lost, strangers := setOf(0, 1, 2, 8, 9), setOf(20, 21, 22, 23, 24)
	fellows := []int{3, 4, 5, 6}
	for _, ownPast := range []bool{true, false} {
		for listers, want := range map[int]bool{2: false, 3: true} {
			s := renewReformedAs(t, reformedAfter(ownPast, lost),
				reports(reformedAfter(true, lost, strangers), fellows[:listers]...),
				reports(reformedAfter(true, lost), fellows[listers:]...))
			if holds(s.Forced, strangers) != want {
				t.Errorf("with %d listers, and a past of its own: %t, it has passed over %v", listers, ownPast, s.Forced)
			}
		}
	}
}

// The member that was evicted first is in no set of the newcomers', so only the last voter lists it.
func TestNewReplicasBelieveALoneVoterWhoListsAMemberThatTheyHaveFenced(t *testing.T) {
	lost, first := setOf(0, 1, 2, 3, 8), setOf(20, 0, 1, 2, 3)
	blank, informed := reformedAfter(false, lost), reformedAfter(false, first, lost)
	informed.Informed = true
	for fenced, want := range map[int]bool{20: true, 21: false} {
		self := Self{ID: idOf(7), Wall: noon, Fenced: setOf(fenced)}
		heard := slices.Concat(reports(informed, 3), reports(blank, 4, 5, 6))
		s, ok := State{Named: farSet, History: blank}.Renew(self, heard, now, 0)
		if !ok || s.Rooted || s.Informed != want || holds(s.Forced, first) != want {
			t.Errorf("having fenced %d, it has a lease: %t, is informed: %t, and has %v", fenced, ok, s.Informed, &s.History)
		}
	}
}

// Two of four replicas have passed over sets of which the other two know nobody.
func TestOnlyTheFirstLeaseWaitsForThoseWhoListStrangers(t *testing.T) {
	lost, strangers := setOf(0, 1, 2, 8, 9), setOf(20, 21, 22, 23, 24)
	heard := append(reports(reformedAfter(true, lost, strangers), 3, 4), reports(reformedAfter(true, lost), 5)...)
	s := State{Named: farSet, History: reformedAfter(true, lost)}
	for _, stuck := range []time.Duration{Suspicion, 0} {
		var ok bool
		if s, ok = s.Renew(Self{ID: idOf(7), Wall: noon}, heard, now, stuck); !ok || holds(s.Forced, strangers) {
			t.Fatalf("after %v it has a lease: %t, and has passed over %v", stuck, ok, s.Forced)
		}
	}
}
