package turnstile

import (
	"testing"
	"time"
)

func TestSearchesAreShedOnlyWhileTheyQueueAndOneHasRunOutOfTime(t *testing.T) {
	for name, c := range map[string]struct {
		// flaggedAfter is how long an earlier, partial answer took.
		flaggedAfter, gap time.Duration
		excess            float64
		least, most       int
	}{
		"a cut":                      {2 * InTime, 10 * time.Millisecond, 0, 100, 100},
		"a slow link":                {0, 10 * time.Millisecond, mostExcess, 100, 100},
		"a usual member in overload": {2 * InTime, 13 * time.Second, 1000, 100, 100},
		"a busy peer in overload":    {2 * InTime, 100 * time.Millisecond, mostExcess, shedderBurst, 12},
	} {
		var s Shedder
		now, admitted := time.Unix(0, 0), 0
		for range 100 {
			s.Flagged(now.Add(-c.flaggedAfter), now)
			if now = now.Add(c.gap); s.Admit(now, 0, c.excess) {
				admitted++
			}
		}
		if admitted < c.least || admitted > c.most {
			t.Errorf("%s: %d of 100 were admitted", name, admitted)
		}
	}
}

func TestACalmThatSheddingHadNoPartInEndsIt(t *testing.T) {
	var s Shedder
	now := time.Unix(0, 0)
	offer := func(perSecond int, span time.Duration, excess float64) (shed int) {
		for end := now.Add(span); now.Before(end); now = now.Add(time.Second / time.Duration(perSecond)) {
			if !s.Admit(now, 0, excess) {
				shed++
			}
		}
		return shed
	}
	offer(30, 3*time.Minute, 3)
	s.Flagged(now.Add(-2*InTime), now)
	offer(30, time.Second, 3)
	if offer(30, 5*time.Second, 0) < 100 {
		t.Error("a flood is let in as soon as shedding has ended the queue")
	}
	offer(1, 5*time.Second, 0) // in which its bucket fills
	if shed := offer(10, 5*time.Second, 0); shed > 0 {
		t.Errorf("%d searches were shed after the flood, with no queue", shed)
	}
}
