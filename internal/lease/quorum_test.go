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
