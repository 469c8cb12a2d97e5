package publish

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestALineServesTheLongestWaitFirstAndLosesNoPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, now := newLine(1), time.Now()
		l.enter(t.Context(), now)
		quitter, quit := context.WithCancel(t.Context())
		var served []int
		for _, waited := range []int{2, 9, 1, 3} {
			ctx := t.Context()
			if waited == 9 {
				ctx = quitter
			}
			go func() {
				if l.enter(ctx, now.Add(-time.Duration(waited)*time.Second)) {
					served = append(served, waited)
					l.leave()
				}
			}()
			synctest.Wait()
		}
		quit()
		synctest.Wait()
		l.leave()
		synctest.Wait()
		if !slices.Equal(served, []int{3, 2, 1}) {
			t.Errorf("served those who had waited %v seconds", served)
		}
		// With a free place and an ended context, either outcome may come.
		for range 100 {
			if l.enter(quitter, now) {
				l.leave()
			}
		}
		if l.free != 1 || len(l.waiting) > 0 {
			t.Errorf("%d places are free and %d wait", l.free, len(l.waiting))
		}
	})
}
