package search

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func TestAFlaggedOpeningGivesNoOldPostsAsNews(t *testing.T) {
	s := newStage(t)
	s.post(1, 24*time.Hour, 0)
	s.find = func(q quest) finding {
		return finding{results: s.answer(q).results}
	}
	s.expect(3, "1-1, falters")
	s.post(700, time.Hour, time.Second) // of the shard that did not answer
	s.find = s.answer
	said := map[api.EventKind]int{}
	for range 20 {
		for _, event := range s.step().events {
			said[event.Kind]++
		}
	}
	if said[api.EventPost] < api.DefaultLimit || said[api.EventCurrent] == 0 {
		t.Fatalf("the stream did not open: it said %v", said)
	}
	if said[api.EventPost] > api.DefaultLimit || said[api.EventSkipped] > 0 {
		t.Errorf("nothing is new, and it said %v", said)
	}
}
