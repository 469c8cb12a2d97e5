package search

import (
	"testing"
	"time"
)

// skewed is a stage whose watch begins with a wrong clock.
func skewed(t *testing.T, by time.Duration) (s *stage, correct func()) {
	s = newStage(t)
	s.watch = newWatch(func() time.Time { return s.now.Add(by) }, s.postOf, s.answer)
	s.age = func() time.Duration { return s.now.Sub(noon) }
	return s, func() { by = 0 }
}

func TestAStreamThatBeginsOfflineWithAWrongClockGivesJustWhatWasPostedSince(t *testing.T) {
	for _, by := range []time.Duration{time.Minute, -time.Hour} {
		s, correct := skewed(t, by)
		s.down = true
		s.post(40, time.Minute, time.Second)
		s.expect(5, "falters")
		s.post(40, 0, time.Millisecond)
		s.step()
		correct()
		s.down = false
		s.expect(20, "41-80, current since 0")
	}
}

func TestACrowdsStreamCatchesUpOnceItsFastClockIsCorrected(t *testing.T) {
	s, correct := skewed(t, time.Hour)
	s.relayed = true
	s.followLogs()
	s.expect(20, "current since ever")
	correct()
	s.expect(30, "")
	s.post(60, 0, time.Millisecond)
	s.expect(5, "1-60")
}
