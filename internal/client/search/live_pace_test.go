package search

import (
	"testing"
	"time"
)

func TestAStreamBacksOffOnlyWhereItsTurnsAreDear(t *testing.T) {
	for name, c := range map[string]struct {
		*watch
		strained bool
		want     time.Duration
	}{
		"a feed":                     {&watch{opened: true, headReads: 30}, false, 0},
		"after one failure":          {&watch{opened: true, headReads: 30, headFailures: 1}, false, 0},
		"after two":                  {&watch{opened: true, headReads: 30, headFailures: 2}, false, 3 * time.Second},
		"after many":                 {&watch{opened: true, headReads: 1000, headFailures: 100}, false, settledAfter},
		"one shard, after many":      {&watch{opened: true, headReads: 1, headFailures: 100}, false, 400 * time.Millisecond},
		"a busy word under strain":   {&watch{opened: true}, true, pageEvery},
		"with tips, under strain":    {&watch{opened: true, logs: logState{tipping: true}}, true, 0},
		"with relays, under strain":  {&watch{opened: true, crowded: true}, true, 0},
		"not yet open, under strain": {&watch{}, true, 0},
	} {
		if got := c.backOff(c.strained); got != c.want {
			t.Errorf("%s: it pauses for %v, not %v", name, got, c.want)
		}
	}
}
