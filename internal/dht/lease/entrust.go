package lease

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// EntrustFrom is the time from which polls can let a voter with no copy retire its sets. A lease that
// holds then began after the last report in which the voter named another set had expired.
func (s *State) EntrustFrom() time.Duration { return s.Since + 2*Term }

// Entrusted reports whether Entrust has nothing left to do.
func (s *State) Entrusted() bool { return s.Informed && s.Proven && len(s.Open) == 0 }

// Entrust is Renew for a voter that keeps no copy. It retires its sets once most of the named replicas
// have renewed past them, since whoever needs its vote next will look for the past among those.
func (s State) Entrust(reports []Report) (State, bool) {
	heirs, sure := 0, 0
	for _, r := range reports {
		if s.isHeir(&r) {
			heirs, sure = heirs+1, sure+btoi(r.DoubtUntil == 0)
		}
	}
	majority := s.Named.Replicas().Majority()
	// One that was a replica may yet be asked for an owed set's writes, and must then say what it owes itself.
	if heirs < majority || sure < majority && s.DoubtUntil != 0 {
		return s, false
	}
	s.History, s.AsOf = History{Informed: true, Proven: s.Proven || sure >= majority, Active: true}, 0
	return s, true
}

func (s *State) isHeir(r *Report) bool {
	return r.Leased && r.Rooted && !r.Reformed() && r.Asked >= s.EntrustFrom() && s.Named.Replicas().Has(r.From)
}

// withLeave takes the sets that a peer has passed over off its own report, once most replicas have renewed past them.
// Their voters may have forgotten them by then. One of those replicas may be a liar, who could have said so.
func (s *State) withLeave(self peerid.ID, reports []Report) []Report {
	if !s.Reformed() {
		return reports
	}
	heirs, liars, cleared := 0, 0, slices.Clone(reports)
	for i := range cleared {
		switch r := &cleared[i]; {
		case r.From == self:
			r.Forced = nil
		case r.Liar && s.Named.Replicas().Has(r.From):
			liars = 1
		case s.isHeir(r):
			heirs++
		}
	}
	if heirs+liars < ring.Quorum {
		return reports
	}
	return cleared
}
