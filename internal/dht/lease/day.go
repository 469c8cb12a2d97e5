package lease

import "time"

// A partial mark ends after a day in which the lost could have returned. Nobody can return to replicas
// that are switched off, asleep or cut off, so the date alone does not end it.

// waitGrain is how far a wait gets before that is worth a sync, or a new report.
const waitGrain = 10 * time.Minute

// Waits are the times for which replicas have been running, with a standing, since each mark was set.
type Waits struct{ Doubt, Broken time.Duration }

// Coarse returns what to save and report.
func (w Waits) Coarse() Waits {
	return Waits{w.Doubt.Truncate(waitGrain), w.Broken.Truncate(waitGrain)}
}

// Wait counts a time for which the peer has run with a standing.
func (s State) Wait(ran time.Duration) State {
	if s.DoubtUntil != 0 {
		s.Waited.Doubt = min(s.Waited.Doubt+ran, DoubtLasts)
	}
	if s.BrokenUntil != 0 {
		s.Waited.Broken = min(s.Waited.Broken+ran, DoubtLasts)
	}
	return s
}

// countWaits takes the longest that anyone has waited under marks as late as the peer's. So a sleeper or a newcomer
// does not lengthen the day. A liar can shorten it, but not to before the mark's date.
func (h *History) countWaits(reports []Report) {
	h.Waited = Waits{}
	for i := range reports {
		r := &reports[i].History
		if h.DoubtUntil != 0 && r.DoubtUntil >= h.DoubtUntil {
			h.Waited.Doubt = max(h.Waited.Doubt, min(r.Waited.Doubt, DoubtLasts))
		}
		if h.BrokenUntil != 0 && r.BrokenUntil >= h.BrokenUntil {
			h.Waited.Broken = max(h.Waited.Broken, min(r.Waited.Broken, DoubtLasts))
		}
	}
}

// Age ends a doubt or a break whose day is over: the lost replicas then count as crashed.
func (s State) Age(wall time.Time) State {
	if s.DoubtUntil != 0 && wall.Unix() >= s.DoubtUntil && s.Waited.Doubt >= DoubtLasts {
		s.Owed, s.Forced, s.DoubtUntil, s.Waited.Doubt, s.Rooted, s.Proven = nil, nil, 0, 0, true, s.Active
	}
	if wall.Unix() >= s.BrokenUntil && s.Waited.Broken >= DoubtLasts {
		s.BrokenUntil, s.Waited.Broken, s.OnlySplit = 0, 0, false
	}
	if !s.Partial() {
		s.SureAt = 0
	}
	return s
}
