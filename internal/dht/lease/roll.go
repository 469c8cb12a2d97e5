package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
)

// While a peer was evicted or on one side of a split, others may have re-formed its sets and saved
// writes that no set it knows of has. They keep those until the present replicas lack nothing. So
// the peer calls the roll: it copies from everyone who could have been among them.

// RollLength is how many members a roll call goes past that have been in the baseline throughout.
// A Whole side's sets lie before the fifth of those, and a Split side's before the SplitRanks-th.
const RollLength = standing.SplitRanks + ring.Replicas + ring.Quorum

// MaxNext bounds Attendance.Next and Before, and maxBeyond how far a call follows those. Past that it waits for the day.
const MaxNext, maxBeyond = 8, 512

// Attendance is a peer's answer to a roll call.
type Attendance struct {
	// Enrolled is the Unix time since which it has been in the baseline, or 0 if it is not.
	Enrolled int64 `cbor:"1,keyasint,omitzero"`
	// Absent are those whom it has lost from its table, from the range onwards.
	Absent []Absentee `cbor:"2,keyasint,omitzero"`
	// Next are the members after it, by which a call goes on beyond the caller's table.
	Next []peerid.Peer `cbor:"3,keyasint,omitzero"`
	// Before are the last members between the range and itself. Right after the range nobody has those among their Next.
	Before []peerid.Peer `cbor:"4,keyasint,omitzero"`
	// CopyUntil is the last Unix time at which it ran on a copy of its disk and had yet to catch up, or 0.
	CopyUntil int64 `cbor:"5,keyasint,omitzero"`
	// Stale are the tags of the Absent with whom it has shared no side since the break, and whom it only had in an old table.
	Stale []uint32 `cbor:"6,keyasint,omitzero"`
	// Starts is how many of its runs have begun since the break. If any has, Disk is its lineage.
	Starts uint8   `cbor:"7,keyasint,omitzero"`
	Disk   Lineage `cbor:"8,keyasint,omitzero"`
	// Retired are the tags of the Absent that are gone for good.
	Retired []uint32 `cbor:"9,keyasint,omitzero"`
	// StartedOver is the Unix time at which its side last gave up on members while it was not Whole, or 0.
	StartedOver int64 `cbor:"10,keyasint,omitzero"`
}

// Within reports whether it lists no more than an answer may.
func (a *Attendance) Within(maxAbsent int) bool {
	return max(len(a.Absent), len(a.Stale), len(a.Retired)) <= maxAbsent && max(len(a.Next), len(a.Before)) <= MaxNext &&
		int(a.Starts) <= len(a.Disk) && len(a.Disk) <= MaxRuns
}

// vouchesFor reports whether it names a peer, and not just from an old table.
func (a *Attendance) vouchesFor(tag uint32) bool {
	return slices.ContainsFunc(a.Next, func(p peerid.Peer) bool { return Tag(p.ID) == tag }) ||
		slices.ContainsFunc(a.Absent, func(lost Absentee) bool { return lost.Peer == tag }) && !slices.Contains(a.Stale, tag)
}

// names reports whether it has a peer among its neighbours, or among those that it has lost.
func (a *Attendance) names(tag uint32) bool {
	return slices.ContainsFunc(slices.Concat(a.Next, a.Before), func(p peerid.Peer) bool { return Tag(p.ID) == tag }) ||
		slices.ContainsFunc(a.Absent, func(lost Absentee) bool { return lost.Peer == tag })
}

// Renew takes a later answer of the same peer. Nobody whom it has named is forgotten: one
// that is back in its table has not been heard for that, and one that has left it is absent.
func (a *Attendance) Renew(later Attendance, place func(peerid.Peer) ring.Position, wall time.Time) {
	a.Stale = slices.DeleteFunc(slices.Clone(later.Stale), a.vouchesFor)
	for _, p := range a.Next {
		if !slices.ContainsFunc(later.Next, func(next peerid.Peer) bool { return next.ID == p.ID }) {
			later.Absent = append(slices.Clip(later.Absent), Absentee{Peer: Tag(p.ID), Pos: place(p), Until: wall.Unix()})
		}
	}
	for _, lost := range later.Absent {
		if len(a.Absent) < maxBeyond && !slices.ContainsFunc(a.Absent, func(known Absentee) bool { return known.Peer == lost.Peer }) {
			a.Absent = append(slices.Clip(a.Absent), lost)
		}
	}
	a.Next, a.Starts, a.Disk, a.Retired = later.Next, later.Starts, later.Disk, later.Retired
	a.StartedOver = max(a.StartedOver, later.StartedOver)
}

// Absentee is a peer that may have been storing until a Unix time.
type Absentee struct {
	_     struct{} `cbor:",toarray"`
	Peer  uint32   // its Tag
	Pos   ring.Position
	Until int64
}

// Present is a peer that has answered a roll call. It takes no more writes in the range but under our
// set, and all that it held has been copied.
type Present struct {
	// Report has when it was last asked, and its history of the range if Restarted.
	Report
	Attendance
	Member standing.Member
	// Restarted says that it has a history of the range, and has not caught up since it last started.
	Restarted bool
	// PushedOut says that it is neither a replica nor a standby, so it will not catch up, and will soon forget its history.
	PushedOut bool
}

// Roll is what a peer knows when it calls the roll for a range.
type Roll struct {
	// From is the range's first position.
	From ring.Position
	// Members are those of the view from the range onwards. Whole says that they go all the way round.
	Members []standing.Member
	Whole   bool
	// Retired are gone for good. They are unheard like any others, wherever they can have saved writes.
	Retired []standing.Member
	// Present has the caller first.
	Present []Present
	Place   func(peerid.Peer) ring.Position
	// Now is the time on the lease clock.
	Now time.Duration
}

// Break notes that other peers may have re-formed the set at any time since sureAt.
// onlySplit says that this peer has had a majority all along.
func (s State) Break(sureAt int64, wall time.Time, onlySplit bool) State {
	if s.Rooted {
		s.OnlySplit = onlySplit && (s.BrokenUntil == 0 || s.OnlySplit)
		s.SureAt = earlier(s.RollSince(), max(sureAt, 1))
		s.BrokenUntil = cmp.Or(s.BrokenUntil, wall.Add(DoubtLasts).Unix()) // or nightly breaks would wait for ever
		s.Gaps.Broken, s.called = openGap(wall), 0
	}
	return s
}

// inherit takes on the best claim to the past among a group's members.
func (h *History) inherit(group []Report) {
	for i := range group {
		switch r := &group[i].History; {
		case !r.Rooted || h.anchors(unbroken) && !r.anchors(unbroken):
		case !h.Rooted || r.anchors(unbroken) && !h.anchors(unbroken):
			h.Rooted, h.BrokenUntil, h.SureAt, h.OnlySplit = true, r.BrokenUntil, r.SureAt, r.OnlySplit
		default:
			h.BrokenUntil, h.SureAt = max(h.BrokenUntil, r.BrokenUntil), max(h.SureAt, r.SureAt)
			h.OnlySplit = h.OnlySplit || r.OnlySplit
		}
	}
}

// shareBreak keeps a fellow's report from giving the peer a better claim to the past than it has.
func (s *State) shareBreak(r *Report) {
	if s.BrokenUntil != 0 {
		r.BrokenUntil, r.SureAt, r.OnlySplit = s.BrokenUntil, s.SureAt, s.OnlySplit
		r.Gaps.Broken = max(r.Gaps.Broken, s.Gaps.Broken)
	}
}

// withoutExcused does that for a fellow whose open sets the peer's own leases may excuse. The fellow's claim rests on
// those sets, and a lease after a break says nothing of them.
func (s *State) withoutExcused(r Report) Report {
	if s.AsOf > 0 && slices.ContainsFunc(r.Left, func(left time.Duration) bool { return left < s.AsOf+Term }) {
		s.shareBreak(&r)
	}
	return r
}

// listsEverySet reports whether no majority can have formed a set that the history lacks. A roll call still hears
// whom it can, against liars and old disks. But the retired then matter only where they are owed.
func (h *History) listsEverySet() bool { return !h.Reformed() && (h.BrokenUntil == 0 || h.OnlySplit) }

// RollSince returns the Unix time since which a roll call must account for everyone, or 0 if
// there is no partial mark that one could end.
func (h *History) RollSince() int64 {
	if !h.Rooted || !h.Partial() {
		return 0
	}
	return h.partialSince()
}

func (h *History) partialSince() int64 {
	if h.SureAt == 0 { // it took on the doubt of peers without a past
		return max(h.DoubtUntil-int64((DoubtLasts+Suspicion+Term)/time.Second), 1)
	}
	return h.SureAt
}

// CallSince is RollSince, or else the same for the members that a loss misses.
func (h *History) CallSince() int64 {
	switch {
	case h.Partial():
		return h.partialSince()
	case len(h.Loss.Missing) > 0:
		return max(h.Loss.Since, 1)
	}
	return 0
}

// Progress is how far a roll call has come.
type Progress struct {
	// Ask are the members that have yet to answer, and those that must answer again.
	Ask []standing.Member
	// Constant counts those that have been in the baseline throughout, and Unheard those that may hold writes which the caller lacks.
	Constant, Unheard int
}

// Call ends the partial mark if fewer than a quorum of those who may hold writes are unheard. The
// peer must be Whole and have a lease. No call gives it a past.
func (s State) Call(roll Roll, wall time.Time) (State, Progress) {
	t, progress, done := s.tallyRoll(roll)
	if s.Rooted && done && progress.Unheard < ring.Quorum && !slices.ContainsFunc(s.Owed, roll.mostlyCopies) {
		return s.conclude(roll, progress, wall)
	}
	if done && len(t.unheard)+s.unnamed(&t) < ring.Quorum {
		// Only restarts are in the way, and those peers may have caught up since they answered.
		// Or a fellow has only heard a later run.
		for _, m := range roll.Members {
			p := t.present[Tag(m.ID)]
			mayLag := p != nil && (p.Restarted || p.fellBack(roll.Present, true))
			if mayLag && p != &roll.Present[0] && !slices.Contains(progress.Ask, m) {
				progress.Ask = append(progress.Ask, m)
			}
		}
	}
	return s, progress
}

// tallyRoll counts the unheard, and reports whether the call has gone far enough along the ring.
func (s *State) tallyRoll(roll Roll) (t tally, progress Progress, done bool) {
	t = tally{roll: roll, present: map[uint32]*Present{}, unheard: map[uint32]bool{}}
	for i := range roll.Present {
		t.present[Tag(roll.Present[i].From)] = &roll.Present[i]
	}
	since := s.partialSince()
	progress, t.guides, t.walked.To, done = roll.walk(t.present, since)
	t.walked.From = roll.From - 1
	for _, m := range progress.Ask {
		t.miss(m)
	}
	s.countNamed(&t, false)
	// A side has three members. If two cannot speak for it, one peer's word on its newcomers and its disks must do.
	restored := restoredSince(roll.Present, since, false)
	if len(t.unheard)+s.unnamed(&t)+restored >= ring.Quorum-1 || s.mayHaveOutlivedASide(roll.Present[0]) {
		s.countNamed(&t, true)
		restored = restoredSince(roll.Present, since, true)
	}
	unheard := len(t.unheard) + s.unnamed(&t)
	progress.Ask = t.ask
	progress.Unheard = unheard + max(restored, distrusted(roll.Present, unheard > 0, t.missesOnlyTheRetired()))
	return t, progress, done
}

// mayHaveOutlivedASide reports whether a peer has given up on members that may have gone on without it.
func (h *History) mayHaveOutlivedASide(p Present) bool {
	return !h.listsEverySet() && p.StartedOver >= h.partialSince()
}

// unnamed counts a newcomer that nobody is left to name.
// Two of the retired may have been a majority, and saved with it.
func (s *State) unnamed(t *tally) int {
	missesRetired := func(p Present) bool {
		return slices.ContainsFunc(p.Retired, func(tag uint32) bool { return t.unheard[tag] })
	}
	present := t.roll.Present
	return btoi(slices.ContainsFunc(present, missesRetired) && slices.ContainsFunc(present, s.mayHaveOutlivedASide))
}

// conclude ends the partial mark on answers that would suffice, unless too many of them have run out.
func (s State) conclude(roll Roll, progress Progress, wall time.Time) (State, Progress) {
	asOf := s.AsOf
	for _, p := range roll.Present[1:] {
		if !s.MaySaveUnseen(p.From) {
			continue
		}
		progress.Ask = append(progress.Ask, p.Member)
		if s.counts(p.Report, roll.Now) {
			asOf = min(asOf, p.Asked)
		} else {
			progress.Unheard++
		}
	}
	if progress.Unheard < ring.Quorum {
		s.History = History{Rooted: true, Proven: true, Active: true, Loss: s.Loss}
		s.AsOf, s.called = asOf, wall.Add(asOf-roll.Now+DoubtLasts).Unix()
	}
	return s, progress
}

// MaySaveUnseen reports whether a peer can have saved writes since it answered, which no lease of ours has brought.
// Its answer then runs out as a report does. With the voters' leave, only the sets that are owed have such writes.
func (h *History) MaySaveUnseen(id peerid.ID) bool {
	return h.MayLackSets() || slices.ContainsFunc(h.Owed, func(owed Set) bool { return owed.Has(id) })
}

// tally is who has answered a roll call, and who has not, by their tags.
type tally struct {
	roll    Roll
	walked  ring.Arc
	guides  []guide
	present map[uint32]*Present
	unheard map[uint32]bool
	ask     []standing.Member
}

func (t *tally) counted(tag uint32) bool { return t.present[tag] != nil || t.unheard[tag] }

func (t *tally) missesOnlyTheRetired() bool {
	retired := map[uint32]bool{}
	for _, m := range t.roll.Retired {
		if t.unheard[Tag(m.ID)] {
			retired[Tag(m.ID)] = true
		}
	}
	return len(retired) > 0 && len(retired) == len(t.unheard)
}

func (t *tally) miss(m standing.Member) {
	t.ask, t.unheard[Tag(m.ID)] = append(t.ask, m), true
}

// countNamed adds the members of owed sets to the unheard, and those whom two answers name, or a lone one.
func (s *State) countNamed(t *tally, lone bool) {
	// Voters that are gone for good stand in for the vote to spare, as they would for a mere restart in distrusted.
	voters := slices.DeleteFunc(slices.Concat(s.Owed...), func(p peerid.Peer) bool {
		return s.listsEverySet() && t.roll.isRetired(Tag(p.ID))
	})
	owed := append(slices.Concat(replicasOf(s.Owed)...), voters...)
	for _, p := range append(owed, t.roll.strangers(t.present, t.walked, lone)...) {
		if !t.counted(Tag(p.ID)) {
			t.miss(standing.Member{Peer: p, Pos: t.roll.Place(p)})
		}
	}
	for _, a := range s.absentees(t.roll, t.walked, lone) {
		if t.counted(a.Peer) || s.listsEverySet() && t.roll.isRetired(a.Peer) {
			continue
		}
		t.unheard[a.Peer] = true
		// Beyond the table, only the guide that passed over it can tell of its return.
		if i := slices.IndexFunc(t.guides, func(g guide) bool { return g.gap.Contains(a.Pos) }); i >= 0 && !slices.Contains(t.ask, t.guides[i].Member) {
			t.ask = append(t.ask, t.guides[i].Member)
		}
	}
}

func (roll *Roll) lists(tag uint32) bool {
	return slices.ContainsFunc(roll.Members, func(m standing.Member) bool { return Tag(m.ID) == tag })
}

func (roll *Roll) isRetired(tag uint32) bool {
	return slices.ContainsFunc(roll.Retired, func(m standing.Member) bool { return Tag(m.ID) == tag })
}

// guide is a member on whose word a call has stepped over a gap beyond the caller's table.
type guide struct {
	standing.Member
	gap ring.Arc
}

// walk goes along the ring from the range, for as far as anyone may have saved writes for it. It stops
// sooner, and is not done, where that depends on answers that have yet to come.
func (roll *Roll) walk(present map[uint32]*Present, since int64) (progress Progress, guides []guide, end ring.Position, done bool) {
	var last standing.Member
	var next []peerid.Peer
	pass := func(m standing.Member) {
		if p := present[Tag(m.ID)]; p == nil {
			progress.Ask = append(progress.Ask, m)
		} else {
			progress.Constant += btoi(p.Enrolled != 0 && p.Enrolled <= since)
			last, next = m, p.Next
		}
		end = m.Pos
	}
	for _, m := range roll.Members {
		if pass(m); progress.Constant == RollLength || progress.Constant+len(progress.Ask) >= RollLength+ring.Quorum {
			return progress, guides, end, progress.Constant == RollLength
		}
	}
	if roll.Whole {
		return progress, guides, roll.From - 1, true
	}
	// No Split peer saves writes for a range outside its table, so beyond ours only a Whole side's sets can lie.
	for beyond := 0; progress.Constant < ring.Replicas; beyond++ {
		if len(next) == 0 || beyond == maxBeyond {
			return progress, guides, end, false
		}
		m := standing.Member{Peer: next[0], Pos: roll.Place(next[0])}
		if len(roll.Members) > 0 && m.ID == roll.Members[0].ID && beyond > 0 {
			return progress, guides, roll.From - 1, true
		}
		if next = next[1:]; m.Pos-roll.From > end-roll.From {
			guides = append(guides, guide{last, ring.Arc{From: end, To: m.Pos}})
			pass(m)
		}
	}
	return progress, guides, end, true
}

// strangers returns those on an arc who have not answered, and whom two members have among their neighbours, or a lone one. The
// caller may have yet to hear of them, if they joined the other side or it joined this one.
func (roll *Roll) strangers(present map[uint32]*Present, arc ring.Arc, lone bool) (found []peerid.Peer) {
	namedBy := map[peerid.Peer]peerid.ID{}
	for _, p := range roll.Present {
		for _, next := range slices.Concat(p.Next, p.Before) {
			if present[Tag(next.ID)] != nil {
				continue
			}
			if other, named := namedBy[next]; !named && !lone {
				namedBy[next] = p.From
			} else if other != p.From && !slices.Contains(found, next) && arc.Contains(roll.Place(next)) {
				found = append(found, next)
			}
		}
	}
	return found
}

// absentees returns those on an arc whom the caller or two others have lately lost, or a lone other that may have been on their side.
func (s *State) absentees(roll Roll, arc ring.Arc, lone bool) (lost []Absentee) {
	namedBy := map[uint32]peerid.ID{}
	for i, p := range roll.Present {
		for _, a := range p.Absent {
			if a.Until < s.partialSince() || !arc.Contains(a.Pos) || s.listsEverySet() && slices.Contains(p.Retired, a.Peer) {
				continue
			}
			if other, named := namedBy[a.Peer]; i == 0 || lone && !slices.Contains(p.Stale, a.Peer) || named && other != p.From {
				lost = append(lost, a)
			}
			namedBy[a.Peer] = p.From
		}
	}
	return lost
}

// discount takes from a fellow's report a doubt that our own roll call has since ended.
func (s *State) discount(r Report) Report {
	if r.DoubtUntil != 0 && r.DoubtUntil <= s.called {
		r.Owed, r.Forced, r.DoubtUntil, r.Proven = nil, nil, 0, r.Proven || r.Active
	}
	return r
}

// earlier returns the earlier of two Unix times, of which 0 is none.
func earlier(a, b int64) int64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}
