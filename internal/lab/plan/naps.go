package plan

import (
	"iter"
	"time"
)

// Span is a stretch of a run.
type Span struct{ From, To time.Duration }

// Stalls yields, in order, the spans in which a peer is frozen.
func (p *Plan) Stalls(peer int) iter.Seq[Span] {
	return p.absences("stalls", peer, p.Settings.Stalls, 2*time.Second, 10*time.Second)
}

// Naps yields, in order, the spans in which a peer is asleep.
func (p *Plan) Naps(peer int) iter.Seq[Span] {
	return p.absences("naps", peer, p.Settings.Sleepers, 30*time.Second, 5*time.Minute)
}

// absences keeps the given share of peers away at every moment of the traffic.
// The process starts long before, so that it has evened out. Peers that are
// away when the traffic starts go during the warm-up, and not all at once.
func (p *Plan) absences(purpose string, peer int, share float64, shortest, longest time.Duration) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		if share == 0 {
			return
		}
		s, rng := &p.Settings, p.Rand(purpose, peer)
		meanPresence := float64(shortest+longest) / 2 * (1 - share) / share
		for at := -20 * longest; ; {
			from := float64(at) + meanPresence*rng.ExpFloat64()
			if from >= float64(s.For) {
				return
			}
			away := Span{From: time.Duration(from)}
			at = away.From + Between(rng, shortest, longest)
			if away.To = min(at, s.For); away.To <= 0 {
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
