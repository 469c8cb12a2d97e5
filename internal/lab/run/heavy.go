package run

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/client/heavy"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/node"
)

// spreadWidths has the peers do before the timing starts what a running network does every few minutes, since common
// words get their lanes only in the lead-in. They use the peer's own calls, so liars and sleepers have their say.
func (r *runner) spreadWidths() {
	const surveyAt, renewAt = -7 * time.Second, -3 * time.Second
	if !r.load.HasCommonWords() {
		return
	}
	for _, p := range r.fleet.Peers {
		r.at(surveyAt, func() { r.onMapOf(p, (*heavy.Map).Survey) })
		r.at(renewAt, func() { r.onMapOf(p, (*heavy.Map).RenewWidths) })
	}
}

func (r *runner) onMapOf(p *fleet.Peer, do func(*heavy.Map, context.Context)) {
	if session := p.Session(); session != nil {
		if n, inProcess := session.Client.(*node.Node); inProcess {
			do(n.HeavyTerms(), r.ctx)
		}
	}
}
