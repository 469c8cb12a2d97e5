package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A set that a peer has named stays open until it is witnessed. After a mass loss the view passes
// through dozens of sets, with members that are dead or never hear of them, and peers that have
// restarted make no majority. One such set would leave its range in doubt for a day.
//
// So a stretch without a lease then only proposes its set. A proposal counts for nothing, and is
// forgotten without trace when the view moves on. It is confirmed once the proposals would give a
// quorum, or a partner that has seen as much asks for it.

const (
	// confirmPatience is how long re-forming waits for partners to confirm.
	confirmPatience = 3 * beat
	// Partners' proposals are taken up once the near view has been calm for calmFor, or the set has lasted
	// for calmLimit. If the view moves on while only some have confirmed, the rest can never be its witnesses.
	calmFor, calmLimit = 4 * time.Second, 15 * time.Second
)

// firm returns the state without any proposal, which is what a restart goes back to.
func (s *stretch) firm() *lease.State { return cmp.Or(s.confirmed, &s.State) }

// rename makes the stretch name a set, or propose it if it has no lease and is wary, restarted or without a quorum.
func (s *stretch) rename(named lease.Set, wary bool, now time.Duration) {
	if s.Named.Same(named) {
		s.State = s.Rename(named, now)
		return
	}
	before := *s.firm()
	lacksQuorum := s.Rooted && !s.stuck.IsZero()
	if wary = s.confirmed != nil || (wary || !s.Proven || lacksQuorum) && !s.Fresh(now); wary && !before.Named.Same(named) {
		s.confirmed = &before
	} else {
		s.confirmed = nil
	}
	s.State, s.asking = before.Rename(named, now), time.Time{}
}

func (s *stretch) sameProposal(other *stretch) bool {
	a, b := s.confirmed, other.confirmed
	return a == b || a != nil && b != nil && a.Named.Same(b.Named) && a.Equal(&b.History) && a.Since == b.Since && a.AsOf == b.AsOf
}

// weighProposals confirms the stretch's set, and asks the partners to, if that would get it further.
func (l *leasing) weighProposals(s *stretch, h hearing, now time.Duration, wall time.Time, stuck time.Duration) {
	asking := s.asking
	if s.asking = (time.Time{}); s.confirmed == nil && len(h.proposed) == 0 {
		return
	}
	if now-l.stirred < calmFor && now-s.Since < calmLimit {
		// Steady peers that know the past can close a set whether or not they have named it, so they need no calm.
		h.proposed = slices.DeleteFunc(slices.Clone(h.proposed), func(r lease.Report) bool {
			return !r.Proven || stuck >= lease.Patience
		})
	}
	hoped := slices.Concat(h.all, h.proposed)
	then, helps := s.Renew(l.renewer, hoped, now, stuck)
	if !helps && stuck >= lease.Patience {
		then, helps = s.Reform(l.renewer, hoped, wall, stuck)
	}
	if !helps {
		return
	}
	s.confirmed = nil
	without, ok := s.Renew(l.renewer, h.all, now, stuck)
	gains := !ok || without.DoubtUntil != 0 && then.DoubtUntil == 0 || without.Reformed() && !then.Reformed()
	if len(h.proposed) > 0 && gains {
		if s.asking = asking; asking.IsZero() {
			s.asking = time.Now()
			l.nextHurry = time.Time{}
		}
	}
}

func (s *stretch) awaitsConfirmation() bool {
	return !s.asking.IsZero() && time.Since(s.asking) < confirmPatience
}

// toConfirm returns the sets that we ask a partner to confirm.
func (t *table) toConfirm(p *partner) (names []lease.Name) {
	for i := range t.stretches {
		s := &t.stretches[i]
		proposed := func(reported wire.Stretch) bool { return reported.Proposed && reported.Named == s.name }
		if !s.asking.IsZero() && !slices.Contains(names, s.name) && slices.ContainsFunc(p.stretches, proposed) {
			names = append(names, s.name)
		}
	}
	return names
}

// noteRequests passes a partner's requests on to the leasing loop. It needs Replica.mu.
func (r *Replica) noteRequests(t *table, names []lease.Name) {
	for i := range t.stretches {
		if s := &t.stretches[i]; s.confirmed != nil && slices.Contains(names, s.name) && !slices.Contains(r.requested, s.name) {
			r.requested = append(r.requested[:min(len(r.requested), wire.MaxStretches)], s.name)
			r.wake.Raise()
		}
	}
}
