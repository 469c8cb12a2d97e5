package search

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// inLanes has given some posts, of a term that has too many lanes for their logs to be read.
func inLanes(t *testing.T, seconds, relays int) *stage {
	s := newStage(t)
	s.logged.logState = logState{followed: true, from: shard.Top()}
	s.find = func(q quest) finding {
		f := s.answer(q)
		f.relayed, f.relayCount = relays > 0, relays
		return f
	}
	for range seconds {
		s.post(5, 0, time.Millisecond)
		s.step()
	}
	return s
}

func (s *stage) saysWithin(seconds int, kind api.EventKind) bool {
	s.logged.hints, s.logged.deleted = nil, nil
	for range seconds {
		if slices.ContainsFunc(s.step().events, func(e api.Event) bool { return e.Kind == kind }) {
			return true
		}
	}
	return false
}

func TestKnownBugAStreamDoesNotGiveALatePostAmongManyLanes(t *testing.T) {
	s := inLanes(t, 250, 0)
	s.post(1, 245*time.Second, 0)
	knownbug.Always(t, func() error {
		if !s.saysWithin(600, api.EventPost) {
			return errors.New("a post that is dated after the stream began is never given")
		}
		return nil
	})
}

func TestKnownBugACrowdHearsLateOfDeletesInManyLanes(t *testing.T) {
	s := inLanes(t, 40, 1000*2/3)
	s.remove(1)
	knownbug.Always(t, func() error {
		if !s.saysWithin(60, api.EventDeleted) {
			return errors.New("a minute has passed without the delete")
		}
		return nil
	})
}
