package search

import (
	"testing"
	"time"
)

// A read may pass over a post that is not yet due, and no other holder need send a tip.
func TestAStreamLooksForATippedPostUntilItIsDue(t *testing.T) {
	s := newStage(t)
	s.step()
	s.endPass()
	s.post(1, 0, 0)
	s.hear(reason{id: s.numbered(1)})
	s.posts = nil
	began := s.now
	for ; s.rest() <= 0 && s.now.Sub(began) < time.Minute; s.endPass() {
		s.step()
	}
	if looked := s.now.Sub(began); looked < settledAfter || looked > settledAfter+turnEvery {
		t.Errorf("it rests after %v", looked)
	}
}
