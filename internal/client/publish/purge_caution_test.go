package publish

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

func TestCautionTranscript(t *testing.T) {
	meets := func(number uint64, duringRequest bool) func(caution) caution {
		return func(c caution) caution { return c.met(posting.PurgeID(posting.Key{}, 1, number, false), duringRequest) }
	}
	confirmed := func(heard uint64) func(caution) caution {
		return func(c caution) caution { return c.confirmed(heard, false) }
	}
	c := caution{Copied: true}
	for i, line := range []struct {
		event func(caution) caution
		hold  api.Hold
		heard uint64
	}{
		{caution.madeElsewhere, "", 0},
		{meets(3, true), "", 3},
		{meets(4, false), api.ByPurge, 3},
		{caution.madeElsewhere, api.ByPurge, 3},
		{confirmed(0), "", 4},
		{meets(5, false), api.ByPurge, 4},
		{confirmed(7), "", 7},
		{func(c caution) caution { return c.met(posting.PurgeID(posting.Key{}, 2, 9, true), false) }, api.ByPurge, 7},
		{confirmed(0), "", 7},
	} {
		if c = line.event(c); c.hold() != line.hold || c.Heard != line.heard {
			t.Errorf("line %d: held by %q, and has heard %d", i+1, c.hold(), c.Heard)
		}
	}
}

func TestOnlyAGapThatAPurgeFitsInBreaksAVigil(t *testing.T) {
	var v vigil
	for _, line := range []struct {
		second        time.Duration
		whole, broken bool
	}{{9, false, false}, {18, false, false}, {29, false, true}, {30, false, true}, {31, true, false}} {
		now := line.second * time.Second
		if v = v.called(now, line.whole); v.brokenAt(now) != line.broken {
			t.Errorf("at %v broken is %t", now, !line.broken)
		}
	}
}
