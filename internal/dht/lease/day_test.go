package lease

import (
	"testing"
	"time"
)

func TestADateAloneEndsNoWait(t *testing.T) {
	doubting := State{Named: newSet, History: History{DoubtUntil: noon.Unix(), Active: true}}
	for name, s := range map[string]State{"doubt": doubting, "break": broken} {
		s = s.Wait(DoubtLasts - time.Second)
		if s.Overdue(noon.Add(100 * DoubtLasts)) {
			t.Errorf("the wait for a %s ends before replicas have run for a day", name)
		}
		if s = s.Wait(time.Second); !s.Overdue(noon.Add(100 * DoubtLasts)) {
			t.Errorf("the wait for a %s outlasts its day", name)
		}
	}
}

func TestOnlyAWaitUnderAsLateAMarkCounts(t *testing.T) {
	waited := func(until int64, d time.Duration) Report {
		return Report{History: History{DoubtUntil: until, BrokenUntil: until, Waited: Waits{d, d}}}
	}
	h := waited(20, 0).History
	h.countWaits([]Report{waited(20, time.Hour), waited(20, 2*time.Hour), waited(10, 9*time.Hour), waited(20, -time.Hour)})
	if want := (Waits{2 * time.Hour, 2 * time.Hour}); h.Waited != want {
		t.Errorf("waited %v, want %v", h.Waited, want)
	}
}

func TestAClockThatJumpsEndsNoWaitAfterARestart(t *testing.T) {
	self, fellows := Self{ID: idOf(1)}, reports(caughtUp, 2, 3, 4)
	restarted := Founded(newSet).Restarted(now - time.Hour/2 + time.Second)
	if _, ok := restarted.Renew(self, fellows, now, 0); !ok {
		t.Fatal("it does not renew once the wait is over")
	}
	if _, ok := restarted.Jumped(now-time.Hour/2, time.Hour/2).Renew(self, fellows, now, 0); ok {
		t.Error("it renews on polls that a writer's acknowledgement may outlast")
	}
}
