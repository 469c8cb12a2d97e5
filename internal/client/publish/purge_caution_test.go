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

func TestAWaitForItsTurnBreaksAVigilOnlyIfTheDeviceWasAway(t *testing.T) {
	online := func(seconds ...time.Duration) (s spell) {
		for _, second := range seconds {
			s = s.called(second*time.Second, 0)
		}
		return s
	}
	idle := vigil{}.resting(time.Second, true)
	paused := online(5).called(6*time.Second, longestPause)
	for name, c := range map[string]struct {
		vigil
		spell
		broken bool
	}{
		"others have their turns": {vigil{}, online(8, 16, 24), false},
		"a gap among those":       {vigil{}, online(8, 20, 24), true},
		"a gap after those":       {vigil{}, online(8, 16), true},
		"the schedule's pause":    {vigil{}, paused, false},
		"offline in that pause":   {vigil{}, paused.failed(12 * time.Second), true},
		"a wait for the rate":     {idle, online(8, 16, 24), true},
		"a short one":             {idle.resting(5*time.Second, false), online(8, 16, 24), false},
	} {
		const now = 30 * time.Second
		if broken := c.through(c.spell, now).brokenAt(now); broken != c.broken {
			t.Errorf("%s: broken is %t", name, broken)
		}
	}
}
