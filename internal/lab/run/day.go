package run

import (
	"time"

	"github.com/murmur-search/murmur/internal/lab/fleet"
)

// dayAndABit outlasts the time for which a network waits for its lost peers.
const dayAndABit = 24*time.Hour + 10*time.Minute

// skipDay suspends every peer for a day, as a device sees it: the wall clock moves
// on and the timers do not. On the run's clock it takes one period of the rate,
// which accounts for the allowance that authors wake up to.
func (r *runner) skipDay() {
	r.Progress.enter("skipping a day", 0)
	survivors := r.fleet.Select(func(p *fleet.Peer) bool { return !p.Gone() })
	for _, p := range survivors {
		defer p.Suspend()()
	}
	end := r.now() + r.header().Period
	r.recordFault("a day passes", r.now(), end, "most peers are lost for good", survivors...)
	r.until(end)
	for _, p := range survivors {
		p.ShiftClock(dayAndABit)
	}
}
