package hot

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestARumourIsActedOnButNotPassedOn(t *testing.T) {
	var r Rumours
	now := time.Now()
	r.Hear([]wire.Rumour{{Query: 1, Reach: 9}}, now)
	if r.Reach(1, now) != 9 || r.Reach(1, now.Add(believedFor)) != 0 || len(r.Tell(now)) > 0 {
		t.Error("it is not believed, is believed for ever, or is passed on")
	}
	if r.Saw(wire.Rumour{Query: 1}, now); r.Reach(1, now) != 0 {
		t.Error("it outlasts a search that found no crowd")
	}
}

func TestLiesDoNotDisplaceWhatAPeerTells(t *testing.T) {
	var r Rumours
	now, seen := time.Now(), wire.Rumour{Query: 1, Reach: 9}
	r.Saw(seen, now)
	for query := range uint32(100) {
		r.Hear([]wire.Rumour{{Query: query, Reach: 500}}, now)
	}
	if told := r.Tell(now); !slices.Equal(told, []wire.Rumour{seen}) || len(r.heard) > rumoursKept {
		t.Errorf("it tells %v, and keeps %d rumours", told, len(r.heard))
	}
}
