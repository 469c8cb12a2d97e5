package run

import (
	"iter"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/plan"
)

// startWeather sets off everything that the plan does to the peers. All of it
// is over, and healed, when the traffic ends.
func (r *runner) startWeather() {
	for _, p := range r.fleet.Peers {
		if p.Joins > max(0, r.resumed) {
			r.at(p.Joins, p.Boot)
		}
		if p.Leaves != plan.Never && p.Leaves > r.resumed {
			r.at(p.Leaves, func() {
				r.recordFault("leave", r.now(), 0, "", p)
				r.leave(p)
			})
		}
		r.weather.Go(func() { r.absences(p, history.Stall, r.plan.Stalls(p.Index), p.Freeze) })
		r.weather.Go(func() { r.naps(p) })
		if p.SlowTrip > 0 {
			r.weather.Go(func() { r.jump(p) })
		}
		if p.Task != plan.NoTask && p.Task != plan.Extra {
			r.weather.Go(client{runner: r, peer: p}.doTask)
		}
	}
	r.spreadWidths()
	if r.Settings.Blackout > 0 {
		r.at(r.Settings.BlackoutAt, r.blackOut)
	}
	if len(r.plan.Stages) > 0 {
		r.at(0, r.runCuts)
	}
	for i, f := range r.plan.Faults {
		// Machines take the faults in turn, but a power cut is everywhere.
		if mine := i%r.fleet.Machines() == r.Machine || f.Kind == plan.PowerAll; mine && f.At >= r.resumed {
			r.at(f.At, func() { (&strike{runner: r, Fault: f, rng: r.plan.Rand("victims", i)}).hit() })
		}
	}
}

func (r *runner) at(when time.Duration, do func()) {
	r.weather.Go(func() {
		if r.until(when) {
			do()
		}
	})
}

// naps starts a peer that was prepared as asleep at the end of its first.
func (r *runner) naps(p *fleet.Peer) {
	naps := slices.Collect(r.plan.Naps(p.Index))
	if r.plan.StartsAsleep(p.Index) {
		if naps[0].To > r.resumed {
			r.recordFault(history.Nap, r.now(), naps[0].To, "from the start", p)
		}
		// Every nap ends with the traffic. Starting so many peers is dear, and only an audit needs them.
		if !r.until(naps[0].To) || !r.Settings.Audit && naps[0].To >= r.Settings.For {
			return
		}
		p.Boot()
		naps = naps[1:]
	}
	suspend := p.Suspend
	if p.Phone && p.Behaviour == "" {
		suspend = r.openPhone(p).suspend
	}
	r.absences(p, history.Nap, slices.Values(naps), suspend)
}

func (r *runner) absences(p *fleet.Peer, kind string, spans iter.Seq[plan.Span], pause func() (resume func())) {
	for away := range spans {
		if away.To <= r.resumed || p.Joins > 0 && away.From <= p.Joins {
			continue
		}
		if !r.until(max(away.From, -r.Settings.Warmup)) || p.Gone() {
			return
		}
		resume := pause()
		r.recordFault(kind, r.now(), away.To, "", p)
		r.until(away.To)
		resume()
	}
}

// leave takes a peer away for good, and has its ranges watched until they are whole again.
func (r *runner) leave(p *fleet.Peer) {
	r.losses.watch(r, p)
	r.changes.add(plan.Change{At: r.now(), Peer: p.Index})
	p.Leave()
}

func (r *runner) recordFault(kind string, at, until time.Duration, detail string, peers ...*fleet.Peer) {
	fault := history.Fault{At: at, Until: until, Kind: kind, Detail: detail}
	for _, p := range peers {
		fault.Peers = append(fault.Peers, p.Index)
	}
	r.Progress.faults.Add(1)
	r.rec.Add(fault)
}
