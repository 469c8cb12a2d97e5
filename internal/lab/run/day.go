package run

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/fleet"
)

// dayAndABit outlasts the time for which a network waits for its lost peers.
const dayAndABit = 24*time.Hour + 10*time.Minute

// needsDay reports whether the survivors are right to wait for a day. Where the protocol allows
// them either course, they get the day only if they have taken that one.
func (r *runner) needsDay() bool {
	surely, possibly := r.plan.Outnumbered(r.changes.all())
	if surely || !possibly {
		return surely
	}
	r.sleep(calmAfterFaults)
	return r.anyReports("cut_off")
}

// anyReports says whether some storing peer has a problem with this code.
func (r *runner) anyReports(code string) bool {
	storing := r.fleet.Select(func(p *fleet.Peer) bool { return !p.Gone() && !p.Link.NAT })
	return slices.ContainsFunc(storing, func(p *fleet.Peer) bool {
		status, err := p.Status(r.ctx)
		return err == nil && slices.ContainsFunc(status.Problems, func(problem api.Problem) bool { return problem.Code == code })
	})
}

// skipDay has every peer run for a day in which no packet arrives and no timer fires. On the
// run's clock it takes one period of the rate, which accounts for the allowance that authors then have.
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
		p.Skip(dayAndABit)
	}
}
