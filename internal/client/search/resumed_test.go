package search

import (
	"testing"
	"time"
)

func TestAResumedStreamSkipsNothingThatItHasJustGiven(t *testing.T) {
	s := newStage(t)
	s.post(1300, time.Minute, time.Second)
	s.resume(noon.Add(-time.Hour))
	s.expect(5, "281-1300, skipped from -3600 to -1079, let go from -1079 to -809, current since -809")
}
