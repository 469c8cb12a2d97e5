package replica

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// roll is the progress of a stretch's roll call. Older tables share its arrays.
type roll struct {
	// began is when it did. Earlier polls say nothing of what a peer may have stored since.
	began time.Duration
	// seeks is the date of the loss whose members it calls, or 0 if it is for a doubt.
	seeks   int64
	present []lease.Present
	ask     []overlay.Member
}

func (r *roll) same(other *roll) bool {
	return r.began == other.began && slices.EqualFunc(r.present, other.present, func(a, b lease.Present) bool { return a.From == b.From })
}

// noteBreak marks the stretches in which others may have gone on without this peer since sureAt.
func (t *table) noteBreak(which func(*stretch) bool, sureAt int64, wall time.Time, onlySplit bool) {
	for i := range t.stretches {
		if s := &t.stretches[i]; which(s) {
			s.State, s.roll, s.fenced = s.Break(sureAt, wall, onlySplit), roll{}, false
			if s.confirmed != nil {
				s.confirmed = new(s.confirmed.Break(sureAt, wall, onlySplit))
			}
		}
	}
}

// mayHaveRivals reports whether peers that this one cannot reach may be saving writes for a stretch now.
func (l *leasing) mayHaveRivals(s *stretch, stands standing.Report) bool {
	if stands.Level == standing.Split || len(stands.Contested) < ring.Quorum || len(s.Named) == 0 {
		return stands.Level == standing.Split
	}
	self, _ := l.Overlay.Self()
	passed := ring.Arc{From: s.Lo - 1, To: s.Lo + max(l.Rules.Position(s.lastReplica())-s.Lo, self.Pos-s.Lo)}
	return quorum.Count(stands.Contested, passed.Contains) >= ring.Quorum
}

// callRolls takes the partners' answers to roll calls. It ends doubts and losses where those suffice, and otherwise
// stops waiting once the day is over, or the operator has accepted the loss.
func (l *leasing) callRolls(t *table, stands standing.Report, now time.Duration) {
	l.calling = false
	for i := range t.stretches {
		s := &t.stretches[i]
		if stands.Level != standing.Whole || !s.held() || s.CallSince() == 0 || l.mayHaveRivals(s, stands) {
			s.roll = roll{}
			continue
		}
		if s.roll.began == 0 || s.roll.seeks != s.seeks() {
			s.roll = roll{began: now, seeks: s.seeks()}
		}
		if !s.Fresh(now) || !s.Settled() || s.confirmed != nil {
			continue // its own set is polled anyway, and an anchor there would make the call needless
		}
		if l.takeAttendance(s); s.Partial() {
			l.callRoll(s, stands, now)
		} else {
			l.seekLost(s, stands)
		}
		l.calling = l.calling || len(s.roll.ask) > 0
	}
	l.takeNotedLoss(t)
	l.acceptLosses(t)
	l.Overlay.SetDoubtful(slices.ContainsFunc(t.stretches, func(s stretch) bool {
		return s.rank < ring.Replicas && (s.DoubtUntil != 0 || s.Partial() && s.Fresh(now))
	}))
}

func (l *leasing) callRoll(s *stretch, stands standing.Report, now time.Duration) {
	givesUp := l.stopsWaiting(s, stands)
	if !s.Rooted && !givesUp {
		s.roll = roll{} // it has no past, so it calls only to learn whom it will miss
		return
	}
	known := l.Overlay.Roll(ring.Arc{From: s.Lo - 1, To: s.Lo - 1}, s.CallSince())
	present := append([]lease.Present{l.ownAnswer(s, known, stands)}, s.roll.present...)
	markPushedOut(present, known.Members)
	call := lease.Roll{
		From: s.Lo, Members: known.Members, Whole: known.Whole, Retired: known.Retired,
		Present: present, Place: l.Rules.Position, Now: now,
	}
	state, progress := s.Call(call, l.Clock.Now())
	if len(progress.Ask) != len(s.roll.ask) || !state.Partial() {
		l.Log.Debug("called the roll", "to", s.Hi, "whole", !state.Partial(), "present", len(s.roll.present),
			"constant", progress.Constant, "unheard", progress.Unheard, "asking", len(progress.Ask))
	}
	s.State, s.roll.ask = state, progress.Ask
	if s.Partial() && givesUp && now-s.roll.began >= lease.Forbearance { // by then all who can have answered
		l.giveUp(s, call)
	}
	if !s.Partial() {
		s.roll = roll{}
	}
}

func (l *leasing) ownAnswer(s *stretch, known standing.Roll, stands standing.Report) lease.Present {
	return lease.Present{
		Report:     lease.Report{From: l.self, History: s.History, Memory: l.renewer.Memory},
		Attendance: l.attendance(known, stands, s.CallSince()), Restarted: !s.Proven,
	}
}

// markPushedOut takes the members in ring order, from the range on.
func markPushedOut(present []lease.Present, members []standing.Member) {
	holders := members[:min(len(members), window)]
	for i := range present {
		present[i].PushedOut = !slices.ContainsFunc(holders, func(m standing.Member) bool { return m.ID == present[i].From })
	}
}

// takeAttendance notes the partners that have answered the roll call, and have nothing left to copy.
func (l *leasing) takeAttendance(s *stretch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, m := range s.roll.ask {
		p := l.partners[m.ID]
		if p == nil || p.source.lying() || !p.covers(s.span) || l.handovers.offers.AnyOpenBy(m.ID, s.span) {
			continue
		}
		a := p.before(l.repair.progressIn(p.source, s.span).uncopied)
		if a == nil || a.attendance == nil || a.asked < s.roll.began || a.attendedSince > s.CallSince() {
			continue
		}
		present := lease.Present{Report: lease.Report{From: m.ID, Asked: a.asked}, Attendance: *a.attendance, Member: m}
		rival, loss := false, lease.Loss{}
		for _, reported := range a.stretches {
			if _, hit := overlap(reported.Span, s.span); hit && !reported.Bare {
				if rival = rival || reported.Named != s.name; !reported.History.Proven {
					present.History, present.Restarted = reported.History, true
				}
				if brought := reported.History.Loss; brought.Stands() && (!loss.Stands() || brought.Since < loss.Since) {
					loss = brought
				}
			}
		}
		present.Loss = loss
		if a.memory != nil {
			present.Memory = *a.memory
		}
		if i := slices.IndexFunc(s.roll.present, func(known lease.Present) bool { return known.From == m.ID }); i >= 0 {
			s.roll.present = slices.Clone(s.roll.present)
			known := &s.roll.present[i]
			known.Renew(present.Attendance, l.Rules.Position, l.Clock.Now())
			known.Restarted = known.Restarted && (present.Restarted || rival)
			if !rival && s.MaySaveUnseen(m.ID) { // its disk may since have lost those writes
				known.Report, known.Restarted, known.CopyUntil = present.Report, present.Restarted, present.CopyUntil
			}
		} else if !rival && (a.memory != nil || !present.Restarted) {
			s.roll.present = append(slices.Clip(s.roll.present), present)
		}
	}
}

// attend answers a poll that is a roll call. Only a Whole peer knows who was lost, and whether it was itself.
func (r *Replica) attend(poll wire.Poll, stands standing.Report) *lease.Attendance {
	if poll.RollSince == 0 || stands.Level != standing.Whole {
		return nil
	}
	self, _ := r.Overlay.Self()
	view, passed := r.Overlay.View(), ring.Arc{From: poll.Arc.From, To: self.Pos}
	// It names those after itself too. No later member may have known them, and one poll can be for ranges on both sides.
	answer := r.attendance(r.Overlay.Roll(ring.Arc{From: poll.Arc.From, To: poll.Arc.From}, poll.RollSince), stands, poll.RollSince)
	for _, m := range view.Successors(self.Pos+1, lease.MaxNext) {
		answer.Next = append(answer.Next, m.Peer)
	}
	for _, m := range view.Predecessors(self.Pos, lease.MaxNext) {
		if passed.Contains(m.Pos) {
			answer.Before = append(answer.Before, m.Peer)
		}
	}
	return &answer
}

func (r *Replica) attendance(known standing.Roll, stands standing.Report, since int64) lease.Attendance {
	answer := lease.Attendance{Enrolled: stands.Enrolled, CopyUntil: r.stamps.copyUntil(r.Clock.Now())}
	answer.StartedOver = stands.StartedOver
	answer.Starts, answer.Disk = r.stamps.startsSince(since)
	for _, a := range known.Absent[:min(len(known.Absent), wire.MaxAbsentees)] {
		answer.Absent = append(answer.Absent, lease.Absentee{Peer: lease.Tag(a.ID), Pos: a.Pos, Until: a.Until})
		if a.Stale {
			answer.Stale = append(answer.Stale, lease.Tag(a.ID))
		}
		if slices.Contains(known.Retired, a.Member) {
			answer.Retired = append(answer.Retired, lease.Tag(a.ID))
		}
	}
	return answer
}

// maySaveReformed reports whether this peer may acknowledge writes at a position whose set has re-formed.
func (r *Replica) maySaveReformed(s *stretch, p ring.Position, level standing.Level) bool {
	if s.fenced && level == standing.Whole || r.Overlay.Confirms(p, r.Rules.Position(s.lastReplica())) {
		return true
	}
	// A set can do nothing more once most of it is gone for good, whatever the network's size.
	ended := func(set lease.Set) bool { return quorum.Count(set, r.Overlay.Retired) >= set.Majority() }
	mayGoOn := func(set lease.Set) bool {
		elsewhere := quorum.Count(set, func(m peerid.Peer) bool { return !s.Named.Has(m.ID) && !r.Overlay.Retired(m) })
		return elsewhere >= min(ring.Quorum, set.Majority())
	}
	return level == standing.Whole && !slices.ContainsFunc(s.Forced, mayGoOn) &&
		(slices.ContainsFunc(s.Forced, ended) || r.followsTheRetired(s, p))
}

// followsTheRetired reports whether most of a position's voters are retired, and too few others have left to go on
// there. Their successors may have been too far from it to know any of its sets.
func (r *Replica) followsTheRetired(s *stretch, p ring.Position) bool {
	roll := r.Overlay.Roll(ring.Arc{From: p - 1, To: r.Rules.Position(s.lastReplica())}, 0)
	return len(roll.Retired) > ring.Voters/2 && len(roll.Absent)-len(roll.Retired) < ring.Quorum
}
