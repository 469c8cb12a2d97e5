package search

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAScanGivesUpSoonerOnlyIfStrainedWhenTheTimeComes(t *testing.T) {
	const strained, usual, never = time.Second, 2 * time.Second, time.Minute
	for name, c := range map[string]struct {
		strainFrom, strainTo, headway, ends time.Duration
	}{
		"calm":                  {never, never, never, usual},
		"strain learnt of late": {strained - 1, never, never, strained},
		"strain that has eased": {0, strained - 1, never, usual},
		"headway under strain":  {0, never, strained - 1, never},
		"late headway":          {never, never, usual - 1, never},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				s := &scan{giveUp: giveUp{usual: start.Add(usual), strained: start.Add(strained), isStrained: func() bool {
					return c.strainFrom <= time.Since(start) && time.Since(start) < c.strainTo
				}}}
				if left := s.giveUp.timeLeft(); (left == strained) != (c.strainFrom == 0) {
					t.Errorf("at the start %v seem to be left", left)
				}
				search, end := context.WithTimeout(t.Context(), never)
				defer end()
				ctx, cancel := s.unlessStuck(search)
				defer cancel()
				defer time.AfterFunc(c.headway, func() { s.unstuck() }).Stop()
				<-ctx.Done()
				if took := time.Since(start); took != c.ends || !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
					t.Errorf("it ended after %v, not %v: %v", took, c.ends, context.Cause(ctx))
				}
			})
		})
	}
}
