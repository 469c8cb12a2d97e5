package plan

import (
	"iter"
	"math/rand/v2"
	"time"
)

// phoneOpen is how long a phone is awake at a time, on average.
const phoneOpen = time.Minute

// Span is a stretch of a run.
type Span struct{ From, To time.Duration }

// absence is a way of being away: for a share of the time, in spans of some length.
type absence struct {
	purpose           string
	share             float64
	shortest, longest time.Duration
	// regular keeps the time between two spans within half of its mean.
	regular bool
}

func (p *Plan) napping(peer int) absence {
	a := absence{purpose: "naps", share: p.Settings.Sleepers, shortest: 30 * time.Second, longest: 5 * time.Minute}
	if mean := (a.shortest + a.longest) / 2; p.Peers[peer].Phone {
		a.share, a.regular = float64(mean)/float64(mean+phoneOpen), true
	} else if p.Peers[peer].Sleepless {
		a.share = 0
	}
	return a
}

// Stalls yields, in order, the spans in which a peer is frozen.
func (p *Plan) Stalls(peer int) iter.Seq[Span] {
	a := absence{purpose: "stalls", share: p.Settings.Stalls, shortest: 2 * time.Second, longest: 10 * time.Second}
	return p.inRun(a, peer)
}

// Naps yields, in order, the spans in which a peer is asleep.
func (p *Plan) Naps(peer int) iter.Seq[Span] { return p.inRun(p.napping(peer), peer) }

// AllNaps is Naps from over an hour before the run on, and without regard to its warm-up.
func (p *Plan) AllNaps(peer int) iter.Seq[Span] {
	a := p.napping(peer)
	return a.spans(p.Rand(a.purpose, peer), p.Settings.For)
}

// StartsAsleep reports whether one of the first peers is in the middle of a nap when the warm-up begins.
func (p *Plan) StartsAsleep(peer int) bool {
	for nap := range p.Naps(peer) {
		return p.Peers[peer].Joins == 0 && nap.From < -p.Settings.Warmup
	}
	return false
}

// inRun leaves out the spans that ended before the warm-up.
func (p *Plan) inRun(a absence, peer int) iter.Seq[Span] {
	if p.Peers[peer].Task != NoTask {
		a.share = 0
	}
	if !p.Settings.StartsSteady() {
		return p.atNightfall(a, peer)
	}
	return func(yield func(Span) bool) {
		for away := range a.spans(p.Rand(a.purpose, peer), p.Settings.For) {
			if away.To > -p.Settings.Warmup && !yield(away) {
				return
			}
		}
	}
}

// atNightfall has all who are away when the traffic starts go during the warm-up, and nobody return in it.
func (p *Plan) atNightfall(a absence, peer int) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		s, rng := &p.Settings, p.Rand(a.purpose, peer)
		for away := range a.spans(rng, s.For) {
			if away.To <= 0 {
				continue
			}
			if away.From < -s.Warmup {
				away.From = Between(rng, -s.Warmup, 0)
			}
			if !yield(away) {
				return
			}
		}
	}
}

// spans keeps the share of peers away at every moment up to end. It starts long before, so that it has evened out.
func (a absence) spans(rng *rand.Rand, end time.Duration) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		meanPresence := float64(a.shortest+a.longest) / 2 * (1 - a.share) / a.share
		presence := rng.ExpFloat64
		if a.regular {
			presence = func() float64 { return 0.5 + rng.Float64() }
		}
		for at := -20 * a.longest; a.share > 0; {
			from := float64(at) + meanPresence*presence()
			if from >= float64(end) {
				return
			}
			at = time.Duration(from) + Between(rng, a.shortest, a.longest)
			if !yield(Span{time.Duration(from), min(at, end)}) {
				return
			}
		}
	}
}
