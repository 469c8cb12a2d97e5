package lease

import (
	"testing"
	"time"
)

func TestADebtKeepsItsDateOnTheWordOfThree(t *testing.T) {
	lost, named := setOf(20, 21, 22, 0, 1, 2, 3, 4, 5), setOf(0, 1, 2, 3, 4, 5, 6, 7, 8)
	soon, tomorrow := noon.Add(time.Minute).Unix(), noon.Add(DoubtLasts).Unix()
	steady := History{Informed: true, Proven: true, Active: true}
	sleeper, debtor := steady, steady
	sleeper.Rooted, sleeper.Open = true, []Set{lost}
	debtor.Rooted, debtor.Owed, debtor.DoubtUntil = true, []Set{lost.Replicas()}, soon
	for name, c := range map[string]struct {
		own     History
		debtors int
		want    int64
	}{
		"a sleeper beside two debtors":   {sleeper, 2, tomorrow},
		"a sleeper beside three debtors": {sleeper, 3, soon},
		"a newcomer beside two debtors":  {steady, 2, soon},
	} {
		fellows := reports(steady, 1, 2, 3, 4)
		for i := range c.debtors {
			fellows[i].History = debtor
		}
		state, ok := State{Named: named, History: c.own}.Renew(Self{ID: idOf(0), Wall: noon}, fellows, now, Grace)
		if !ok || state.DoubtUntil != c.want {
			t.Errorf("%s: renewed %t, in doubt for %d s", name, ok, state.DoubtUntil-noon.Unix())
		}
	}
}

func TestASleeperOwesNoSetThatTheOthersHaveRetired(t *testing.T) {
	retired, named := setOf(20, 21, 22, 0, 1, 2, 3, 4, 5), setOf(0, 1, 2, 3, 4, 5, 6, 7, 8)
	self, fellows := Self{ID: idOf(0), Wall: noon}, reports(caughtUp, 1, 2, 3, 4, 5)
	if state, ok := Founded(retired).Rename(named, now-Term/2).Renew(self, fellows, now, Grace); ok {
		t.Errorf("it renews before its last report has expired: %v", &state.History)
	}
	if state, ok := Founded(retired).Rename(named, now-2*Term).Renew(self, fellows, now, Grace); !ok || state.Partial() {
		t.Errorf("renewed %t: %v", ok, &state.History)
	}
}

func votesOnly(h History, from ...int) []Report {
	all := reports(h, from...)
	for i := range all {
		all[i].VoteOnly = true
	}
	return all
}

func TestCaughtLiarsCountWithTheVotesThatTheyCastAndOneWithout(t *testing.T) {
	named, dead := setOf(0, 1, 2, 3, 4, 5, 6, 7, 8), setOf(20, 21, 22, 23, 24, 5, 6, 7, 8)
	lister := caughtUp
	lister.Open = []Set{dead}
	answers := func(n int) Report { return Report{From: idOf(n), Asked: now, Liar: true} }
	casts := func(n int, h History) Report { return VoteOfLiar(idOf(n), now, h) }
	for name, c := range map[string]struct {
		liars []Report
		want  bool
	}{
		"two answer":                    {[]Report{answers(5), answers(6)}, false},
		"one answers and casts":         {[]Report{answers(5), casts(5, caughtUp)}, false},
		"two answer, and one casts":     {[]Report{answers(5), casts(5, caughtUp), answers(6)}, true},
		"that one lists a set unclosed": {[]Report{answers(5), casts(5, lister), answers(6)}, false},
	} {
		state, ok := Founded(named).Renew(Self{ID: idOf(0)}, append(reports(caughtUp, 1, 2), c.liars...), now, 0)
		if ok != c.want || state.Partial() {
			t.Errorf("%s: renewed %t: %v", name, ok, &state.History)
		}
	}
}

func TestVotersRenewALeaseThatThreeReplicasDenyAndThoseAreOwed(t *testing.T) {
	named, self := setOf(0, 1, 2, 3, 4, 5, 6, 7, 8), Self{ID: idOf(0), Wall: noon}
	heard := append(reports(caughtUp, 1), votesOnly(History{Informed: true, Proven: true}, 6, 7, 8)...)
	if _, ok := Founded(named).Renew(self, heard, now, Forbearance-1); ok {
		t.Error("it does not wait for the replicas")
	}
	if _, ok := Founded(named).Renew(self, heard[:3], now, Suspicion); ok {
		t.Error("four voters renew the lease")
	}
	state, _ := Founded(named).Renew(self, heard, now, Forbearance)
	state, ok := state.Renew(self, heard, now, 0)
	if !ok || !state.Writable(now) || state.Reformed() || !state.Partial() || !holds(state.Owed, named.Replicas()) {
		t.Fatalf("with five voters, renewed %t: %v", ok, &state.History)
	}
	if state, _ = state.Renew(self, append(heard, reports(caughtUp, 2)...), now, 0); state.Partial() {
		t.Errorf("with a third replica: %v", &state.History)
	}
}

func TestADebtOutlastsARenewalByVotersWhoDoNotKnowOfIt(t *testing.T) {
	named, lost := setOf(0, 1, 2, 3, 4, 5, 6, 7, 8), setOf(20, 21, 22, 23, 24, 0, 1, 2, 3)
	heard := append(reports(caughtUp, 1), votesOnly(History{Informed: true, Proven: true}, 5, 6, 7, 8)...)
	state, ok := Founded(lost).Rename(named, 0).Renew(Self{ID: idOf(0), Wall: noon}, heard, now, Suspicion)
	if ok && !state.lists(lost) {
		t.Errorf("it has forgotten the set: %v", &state.History)
	}
}

func reformedPast(passed Set) History {
	return History{
		Rooted: true, Proven: true, Active: true, DoubtUntil: noon.Add(DoubtLasts).Unix(),
		Forced: []Set{passed}, Owed: []Set{passed.Replicas()},
	}
}

func TestAReformedSetTakesOnAVotersDebtToPeersThatItKnows(t *testing.T) {
	named, passed := setOf(0, 1, 2, 3, 4, 5, 6, 7, 8), setOf(0, 1, 2, 20, 21, 22, 23, 3, 9)
	reformed := State{Named: named, History: reformedPast(passed)}
	for known, listed := range map[bool]Set{
		true: setOf(0, 1, 20, 21, 22, 23, 2, 3, 9), false: setOf(0, 1, 30, 31, 32, 23, 2, 3, 9),
	} {
		standIn := votesOnly(History{Proven: true, Open: []Set{passed, listed}}, 9)
		heard := append(reports(reformed.History, 1, 2, 3, 4), standIn...)
		state, ok := reformed.Renew(Self{ID: idOf(0), Wall: noon}, heard, now, 0)
		if !ok || !state.Partial() || state.Reformed() == known || state.lists(listed) != known {
			t.Errorf("known %t, renewed %t: %v", known, ok, &state.History)
		}
	}
}

func TestAReformedPeerJoinsReplicasThatHaveTheVotersLeave(t *testing.T) {
	named, forgotten := setOf(0, 1, 2, 3, 4, 5, 6, 7, 8), setOf(0, 1, 20, 21, 22, 23, 24, 25, 26)
	for name, c := range map[string]struct {
		leased     int
		liar, want bool
		since      time.Duration
	}{
		"three":                 {leased: 3, want: true},
		"two and a caught liar": {leased: 2, liar: true, want: true},
		"two":                   {leased: 2},
		"three, too soon":       {leased: 3, since: now - Term},
	} {
		heard := reports(caughtUp, 1, 2, 3, 5)
		for i := range c.leased {
			heard[i].Leased = true
		}
		if c.liar {
			heard[2] = Report{From: idOf(3), Asked: now, Liar: true}
		}
		state := State{Named: named, History: reformedPast(forgotten), Since: c.since}
		state, ok := state.Renew(Self{ID: idOf(0), Wall: noon}, heard, now, 0)
		if saves := ok && !state.Reformed(); saves != c.want || !state.Partial() {
			t.Errorf("%s: renewed %t: %v", name, ok, &state.History)
		}
	}
}
