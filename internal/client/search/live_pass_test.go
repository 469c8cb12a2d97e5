package search

import (
	"testing"
	"time"
)

func TestARestingStreamFinishesALongPassThoughItsClockMovesAtEveryReading(t *testing.T) {
	s := newStage(t)
	s.tick, s.logged.logState = time.Nanosecond, logState{followed: true, tipping: true}
	s.step()
	s.post(300, 0, time.Millisecond)
	for end := s.now.Add(3 * longestRest); s.now.Before(end); {
		s.step()
		if pause := s.rest(); pause > 0 && pause < time.Microsecond {
			t.Fatalf("after %v it rests for %v", s.now.Sub(noon), pause)
		}
	}
	if ago := s.now.Sub(s.passedAt); ago > longestRest+time.Minute {
		t.Errorf("its last whole pass began %v ago", ago)
	}
}
