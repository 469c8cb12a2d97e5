package run

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/fleet"
)

// operatorsDelay lets the last restarts end before the operators act.
const operatorsDelay = 10 * time.Second

// needsOperators reports whether the survivors are right to wait for their operators. Where the protocol
// allows them either course, they get that help only if they have taken that one.
func (r *runner) needsOperators() bool {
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
		return err == nil && slices.ContainsFunc(status.Problems, func(said api.Problem) bool { return said.Code == code })
	})
}

// retireTheLost gives each storing peer the word on those members of its list that the lab has taken away for good.
func (r *runner) retireTheLost() {
	r.Progress.enter("retiring the lost", 0)
	survivors := r.fleet.Select(func(p *fleet.Peer) bool { return !p.Gone() })
	r.sleep(operatorsDelay)
	r.recordFault("the lost are retired", r.now(), r.now(), "most peers are lost for good", survivors...)
	running := map[string]bool{}
	for _, p := range survivors {
		status, err := p.Status(r.ctx)
		if err != nil && !p.Link.NAT {
			r.recordFault("nobody is told", r.now(), r.now(), err.Error(), p) // it would be taken for lost
			return
		}
		running[status.Peer] = true
	}
	r.retire(survivors, func(key string) bool { return !running[key] })
}

// retire gives some peers the word on the lost among those that they list.
func (r *runner) retire(told []*fleet.Peer, isLost func(key string) bool) {
	fleet.Each(told, func(p *fleet.Peer) {
		session := p.Session()
		if session == nil || p.Link.NAT {
			return
		}
		members, err := session.Client.Peers(r.ctx)
		var lost []string
		for _, m := range members {
			if isLost(m.Peer) {
				lost = append(lost, m.Peer)
			}
		}
		if len(lost) > 0 {
			err = session.Client.Retire(r.ctx, lost)
		}
		if err != nil {
			r.recordFault("not told", r.now(), r.now(), err.Error(), p)
		}
	})
}
