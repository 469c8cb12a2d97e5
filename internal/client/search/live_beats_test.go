package search

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func TestACrowdLooksForAHintWithinItsLongestBeatWhateverTheContactsCount(t *testing.T) {
	const mostRelays, turns = 40, 40/hintsPerBeat + 1
	s, rng := newStage(t), rand.New(rand.NewPCG(1, 1))
	s.relayed = true
	s.find = func(q quest) finding {
		f := s.answer(q)
		f.relayCount = mostRelays - rng.IntN(mostRelays/2)
		return f
	}
	s.followLogs()
	s.step()
	for range 30 {
		s.post(5, 0, time.Millisecond)
		s.step()
	}
	for range 100 {
		s.post(1, s.now.Sub(noon)-time.Second, 0)
		isGiven := false
		for range turns {
			isGiven = slices.ContainsFunc(s.step().events, func(e api.Event) bool { return e.Kind == api.EventPost }) || isGiven
		}
		if !isGiven {
			t.Fatalf("post %d is not given within %d turns", s.made, turns)
		}
	}
}

// inAThousand has given five posts a second, at the pace of a crowd of 1,000. Its logs may be those of any lanes.
func inAThousand(t *testing.T, seconds int) *stage {
	s := newStage(t)
	s.relayed = true
	s.find = func(q quest) finding {
		f := s.answer(q)
		f.relayCount = 1000 * 2 / 3
		return f
	}
	s.followLogs()
	s.step()
	for range seconds {
		s.post(5, 0, time.Millisecond)
		s.step()
	}
	return s
}

func (s *stage) saysWithin(turns int, kind api.EventKind, n int) bool {
	id := s.numbered(n).String()
	for range turns {
		if slices.ContainsFunc(s.step().events, func(e api.Event) bool { return e.Kind == kind && e.Post.ID+e.ID == id }) {
			return true
		}
	}
	return false
}

func TestAThousandFollowersHearOfADeleteInSeconds(t *testing.T) {
	s := inAThousand(t, 40)
	if s.remove(1); !s.saysWithin(10, api.EventDeleted, 1) {
		t.Error("10 s have passed without the delete")
	}
}

func TestAThousandFollowersHearOfALatePostWithinTheirBeat(t *testing.T) {
	s := inAThousand(t, 250)
	if s.post(1, 245*time.Second, 0); !s.saysWithin(67, api.EventPost, s.made) {
		t.Error("67 s have passed without the late post")
	}
}
