package lease

import (
	"slices"
	"testing"
)

// Four voters of passed are silent, and peer 8 is pushed out.
var passed, successor = setOf(0, 1, 2, 3, 20, 21, 22, 23, 8), setOf(0, 1, 2, 3, 10, 11, 12, 13, 14)

var ousting = Self{ID: idOf(0), Wall: noon, Ousted: true}

func restartedVoter() History { return History{Informed: true, Open: []Set{passed}} }

func TestAReformedSetOutvotesWhatItCannotCloseAndStaysInDoubt(t *testing.T) {
	reformed := State{Named: successor, History: reformedPast(passed)}
	onACopy, unasked := votesOnly(restartedVoter(), 8), votesOnly(restartedVoter(), 8)
	onACopy[0].Memory.CopiedIn, unasked[0].NoMemory = 1, true
	moved := votesOnly(restartedVoter(), 8)
	moved[0].Memory.WasDoubled = true
	listing := func(s Set) []Report { return votesOnly(History{Proven: true, Open: []Set{passed, s}}, 8) }
	standIns, forgetful := setOf(30, 31, 32, 33, 8, 20, 21, 22, 23), votesOnly(History{}, 30, 31, 32, 33)
	for name, c := range map[string]struct {
		fifth         []Report
		ousted, saves bool
	}{
		"no fifth vote":                        {nil, true, false},
		"a restarted one":                      {votesOnly(restartedVoter(), 8), true, true},
		"that, while the silent may be whole":  {votesOnly(restartedVoter(), 8), false, false},
		"one with no history":                  {votesOnly(History{}, 8), true, true},
		"one whose original may run elsewhere": {moved, true, false},
		"that, and a sixth":                    {append(votesOnly(History{}, 20), moved...), true, true},
		"one on a copy":                        {onACopy, true, false},
		"one that has not shown its disk":      {unasked, true, false},
		"one whose other set is silent":        {listing(standIns), true, false},
		"one whose other set has forgotten it": {append(listing(standIns), forgetful...), true, true},
		"one that lists strangers":             {listing(setOf(30, 31, 32, 0, 1, 2, 3, 8, 33)), true, false},
	} {
		self := ousting
		self.Ousted = c.ousted
		s, ok := reformed.Renew(self, append(reports(reformed.History, 1, 2, 3, 10), c.fifth...), now, 0)
		if !ok || s.Reformed() == c.saves || !s.Partial() || !s.MayLackSets() {
			t.Errorf("%s: renewed %t: %v", name, ok, &s.History)
		}
	}
}

// outvotedPast returns the state of a replica that has outvoted passed.
func outvotedPast() State {
	s := State{Named: successor, History: reformedPast(passed)}
	s, _ = s.Renew(ousting, append(reports(s.History, 1, 2, 3, 10), votesOnly(restartedVoter(), 8)...), now, 0)
	return s
}

func TestOnlyVotersThatHaveCaughtUpPayForAnOutvotedSet(t *testing.T) {
	owing := outvotedPast()
	heard := append(reports(owing.History, 1, 2, 3, 10), votesOnly(History{Informed: true, Active: true}, 8)...)
	if s, ok := owing.Renew(Self{ID: idOf(0)}, heard, now, 0); !ok || s.Reformed() || !s.Partial() {
		t.Errorf("once the restarted voter has left its past to the replicas: renewed %t: %v", ok, &s.History)
	}
	if s, _ := owing.Renew(Self{ID: idOf(0)}, append(heard, reports(caughtUp, 20)...), now, 0); s.Partial() {
		t.Errorf("with a sleeper back: %v", &s.History)
	}
}

func TestARollCallWaitsForOutvotedVotersUntilTheyAreRetired(t *testing.T) {
	roll := rollOf(100).without(span(20, 24), 0)
	if s, _ := outvotedPast().Call(roll, noon); !s.Partial() {
		t.Error("the doubt ends with four voters unheard")
	}
	roll.Retired = rollOf(100).Members[20:24]
	if s, progress := outvotedPast().Call(roll, noon); s.Partial() {
		t.Errorf("with the four retired: %+v", progress)
	}
}

func TestAPoolIsOutvotedIfTooFewAreSilentToBeMostOfASet(t *testing.T) {
	pooled := State{Named: successor, History: reformedPast(slices.Concat(successor, setOf(span(20, 40)...)))}
	for silent, saves := range map[int]bool{4: true, 5: false} {
		heard := append(reports(pooled.History, 1, 2, 3, 10, 11, 12, 13, 14), votesOnly(History{}, span(20+silent, 40)...)...)
		if s, ok := pooled.Renew(ousting, heard, now, 0); !ok || s.Reformed() == saves || !s.Partial() {
			t.Errorf("with %d silent: renewed %t: %v", silent, ok, &s.History)
		}
	}
}
