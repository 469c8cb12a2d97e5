package lease

import "time"

// A range waits a day for the lost to return, and then keeps a Loss. Nobody can return to replicas
// that are switched off, asleep or cut off, so the date alone does not end the wait.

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

// Overdue reports whether the peer has waited its day. With a doubt, a later break does not lengthen that.
func (h *History) Overdue(wall time.Time) bool {
	if h.DoubtUntil != 0 {
		return wall.Unix() >= h.DoubtUntil && h.Waited.Doubt >= DoubtLasts
	}
	return h.BrokenUntil != 0 && wall.Unix() >= h.BrokenUntil && h.Waited.Broken >= DoubtLasts
}

// WaitsSince returns the Unix time at which the peer last began to wait.
func (h *History) WaitsSince() int64 {
	return max(h.DoubtUntil, h.BrokenUntil) - int64(DoubtLasts/time.Second)
}
