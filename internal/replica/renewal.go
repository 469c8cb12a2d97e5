package replica

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/replica/handover"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/standing"
)

// renew applies the partners' reports to every stretch in the window.
func (l *leasing) renew(t *table, level standing.Level, now time.Duration) (next *table) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wall := l.Clock.Now()
	l.renewer = lease.Self{ID: l.self, Memory: l.stamps.recall()}
	next = &table{stretches: make([]stretch, 0, len(t.stretches))}
	for _, s := range t.stretches {
		if slices.Contains(l.requested, s.name) {
			s.confirmed = nil
		}
		if !s.held() || s.resting(now) {
			next.stretches = append(next.stretches, s)
			continue
		}
		if s.tried = now; level == standing.Whole {
			s.State = s.Age(wall)
		}
		for _, s := range l.cutToReports(s) {
			l.renewStretch(&s, now, wall)
			next.stretches = append(next.stretches, s)
		}
	}
	l.requested = nil
	next.coalesce()
	return next
}

// resting reports whether an attempt to renew would be wasted. After a cut there are hundreds of
// sets to look through, and every reply to a poll would set that off.
func (s *stretch) resting(now time.Duration) bool {
	return s.Settled() && now-s.AsOf < restFor || s.longStuck() && now-s.tried < restFor
}

func (s *stretch) longStuck() bool { return s.stuckFor() > beat }

func (s *stretch) stuckFor() time.Duration {
	if s.stuck.IsZero() {
		return 0
	}
	return time.Since(s.stuck)
}

// cutToReports splits a stretch wherever the history of a partner that names the same set changes.
func (l *leasing) cutToReports(s stretch) []stretch {
	var ends []ring.Position
	for _, p := range l.partners {
		for _, reported := range p.stretches {
			if reported.Named == s.name && s.Lo <= reported.Span.Hi && reported.Span.Hi < s.Hi && len(ends) < window {
				ends = append(ends, reported.Span.Hi)
			}
		}
	}
	if s.Settled() && s.Fresh(l.lastStep) && l.lastStep-s.AsOf < ageing {
		ends = nil // nothing is amiss, so a liar must not make us split
	}
	slices.Sort(ends)
	var pieces []stretch
	for _, end := range append(slices.Compact(ends), s.Hi) {
		piece := s
		piece.Hi, s.Lo = end, end+1
		pieces = append(pieces, piece)
	}
	return pieces
}

func (l *leasing) renewStretch(s *stretch, now time.Duration, wall time.Time) {
	heard := l.reportsOn(s, now)
	// An old disk can catch up where it has a history, and still lack what it saved in a range that it has forgotten.
	l.suspect = l.suspect || !l.steady && s.MayBeOld(l.renewer, heard.all)
	stuck := min(s.stuckFor(), s.dissent.quietFor())
	if stuck >= lease.Term && l.passesBannedQuorum(s) {
		stuck = max(stuck, lease.Patience) // the banned were within their juries' reach, so this is no cut to wait out
	}
	desperate := stuck >= lease.Patience
	if l.weighProposals(s, heard, now, wall, stuck); s.confirmed != nil {
		s.noteStuck(heard)
		return
	}
	state, ok := s.Renew(l.renewer, heard.copied, now, stuck)
	if ok {
		day := wall.Add(lease.DoubtLasts).Unix()
		state.DoubtUntil, state.BrokenUntil = min(state.DoubtUntil, day), min(state.BrokenUntil, day)
		if !s.lately(now) {
			s.resumed, s.roll = wall, roll{}
		}
		s.State, s.stuck, l.steady = state, time.Time{}, l.steady || state.Proven && !l.suspect
		l.handovers.renewed(s)
		return
	}
	// A restarted peer may need every fellow, and one of those can keep it copying for ever.
	waitedOut := s.Rooted && !s.Proven && s.DoubtUntil == 0 && now-s.Since > 2*lease.Patience
	onlyOffers := false
	if len(heard.offering) > 0 {
		_, onlyOffers = s.Renew(l.renewer, slices.Concat(heard.copied, heard.offering), now, stuck)
	}
	if _, ok := s.Renew(l.renewer, heard.all, now, stuck); onlyOffers || ok && !waitedOut {
		// The peers are there; only their data is not here yet.
		s.stuck = time.Time{}
		if onlyOffers || !heard.copying {
			l.handovers.urge(s)
		}
		return
	}
	if desperate && now-l.chosen > beat/4 {
		l.Log.Debug("no quorum for a range", "to", s.Hi, "rank", s.rank, "named", s.Named, "history", &s.History,
			"reports", len(heard.all), "copied", len(heard.copied), "dissenters", len(heard.dissenters))
	}
	if s.noteStuck(heard); desperate && s.dissent.quietFor() >= lease.Patience && !s.awaitsConfirmation() {
		// Copies under way are not waited for: they would give no quorum either.
		if state, ok := s.Reform(l.renewer, heard.copied, wall, stuck); ok {
			if s.DoubtUntil == 0 && s.Named.Has(l.self) {
				l.Log.Warn("most replicas of a range are lost; its answers are partial until they return", "from", s.Lo, "to", s.Hi)
			}
			s.State, s.stuck = state, time.Now()
			signal(l.wake)
		}
		if waitedOut || !heard.copying {
			l.handovers.urge(s)
		}
	}
}

// noteStuck follows a failed renewal.
func (s *stretch) noteStuck(h hearing) {
	if s.stuck.IsZero() {
		s.stuck = time.Now()
	}
	s.dissent.note(h)
}

// hearing is what the partners have lately said about one stretch.
type hearing struct {
	// all name our set. Of those, copied come from partners whose data is all here, and offering
	// from those of whose data only some hand-overs are not.
	all, copied, offering []lease.Report
	// proposed are not among them, since they only propose our set.
	proposed []lease.Report
	copying  bool
	// dissenters are the members of our sets that name another.
	dissenters []peerid.ID
}

// reportsOn reuses the memory of its last result.
func (l *leasing) reportsOn(s *stretch, now time.Duration) (h hearing) {
	h.all, h.copied = l.reports[0][:0], l.reports[1][:0]
	defer func() { l.reports = [...][]lease.Report{h.all, h.copied} }()
	var liars []lease.Report
	for id, p := range l.partners {
		if now-p.asked >= lease.Term {
			continue
		}
		history, named, ok := p.reportOn(s.span)
		switch {
		case p.source.lying():
			liars = append(liars, lease.Report{From: id, Asked: p.asked, Liar: true})
		case !ok:
		case named != s.name:
			if p.member && (s.Named.Has(id) || slices.ContainsFunc(s.Open, func(open lease.Set) bool { return open.Has(id) })) {
				h.dissenters = append(h.dissenters, id)
			}
		default:
			report := lease.Report{From: id, Asked: p.asked, History: history, NoMemory: p.memory == nil}
			if p.memory != nil {
				report.Memory = *p.memory
			}
			uncopied, withheld := l.repair.uncopied(p.source, s.span)
			offers := l.handovers.offers.StageOf(id, s.span)
			if withheld || offers == handover.Stalled {
				continue // one that keeps its data from us is as good as silent
			}
			if p.proposes(s.span) {
				h.proposed = append(h.proposed, report)
			} else if h.all = append(h.all, report); uncopied {
				h.copying = true
			} else if offers == handover.Open {
				h.offering = append(h.offering, report)
			} else {
				h.copied = append(h.copied, report)
			}
		}
	}
	if (len(h.dissenters) > 0 || len(s.dissent.heeded) > 0) && l.anyBanned(s.Open, 1) {
		h.dissenters, s.dissent = nil, dissent{} // every table obeys a ban within seconds, so these are accomplices
	}
	if !h.copying && s.hasWaitedForTheHonest(now) {
		h.all, h.copied = append(h.all, liars...), append(h.copied, liars...)
	}
	return h
}
