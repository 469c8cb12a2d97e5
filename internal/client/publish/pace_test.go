package publish

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

func TestStrainSlowsAHeavyWriterAndNotAUsualOne(t *testing.T) {
	for name, c := range map[string]struct {
		strain      float64
		posts       int
		gap         time.Duration
		least, most time.Duration
	}{
		"no strain":         {0.1, 100, 0, 0, 0},
		"a usual member":    {1, 20, 80 * time.Second, 0, 0},
		"an import":         {0.29, 10, 0, 50 * time.Second, 70 * time.Second},
		"never a full stop": {1, 10, 0, 5 * time.Minute, 8 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			const terms = 16
			rounds, waited := rate.NewLimiter(yieldRounds, usualRounds), time.Duration(0)
			for range c.posts {
				start := time.Now()
				for range terms {
					yield(t.Context(), rounds, func() float64 { return c.strain })
				}
				waited += time.Since(start)
				time.Sleep(c.gap)
			}
			if waited < c.least || waited > c.most {
				t.Errorf("%s: waited %v of virtual time", name, waited)
			}
		})
	}
}
