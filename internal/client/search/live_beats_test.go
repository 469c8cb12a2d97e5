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
