// Package standing decides how much of the network a peer can count on, by dynamic voting. It does
// no I/O: the caller asks the voters that a Census names, and passes in their votes.
//
// A peer is Whole with the votes of 62% of its baseline and Split with a majority, so only one side of
// a cut goes on. That needs both sides to mean the same baseline. So a member joins or
// leaves it only once 62% of it have seen the change, and a voter that has seen a member leave no
// longer votes for it. docs/design/cuts.md gives the argument, and model/standing.pml checks it.
package standing

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// Level says how much of the network a peer can reach.
type Level uint8

// The levels, from worst to best.
const (
	// CutOff means that others may have replaced this peer: it must not acknowledge, answer or evict.
	CutOff Level = iota
	// Split means that this side saves writes, but has too few votes to spare to vouch for its answers.
	Split
	// Whole means that no other side of a cut can be going on.
	Whole
)

// String returns the level in words.
func (l Level) String() string {
	switch l {
	case Whole:
		return "whole"
	case Split:
		return "split"
	default:
		return "cut off"
	}
}

const (
	// Term is how long a level holds, from the start of the census that found it.
	Term = 18 * time.Second
	// LostAfter is the running time after which a bare majority may give up on an evicted member.
	LostAfter = 24 * time.Hour
	// LongAway is an absence after which others may have stopped waiting. Their days did not all begin together.
	LongAway = LostAfter - time.Hour
)

// Member is a storing peer and its place.
type Member struct {
	peerid.Peer
	Pos ring.Position
}

// Time is one moment on each clock. Levels run out by Elapsed, which never runs slow. The day, and promises
// to others, run out by Running, which never runs fast. Unix dates what peers tell each other about the past.
type Time struct {
	Elapsed, Running time.Duration
	Unix             int64
}

// State is one peer's standing and the baseline that it rests on.
type State struct {
	self Member
	baseline

	level Level
	until time.Duration
	// checkedAt is the start of the last census that gave a level, and wholeAt of the last that gave Whole.
	checkedAt time.Duration
	wholeAt   Time
	startedAt Time
	// savedWholeAt is the Unix time of wholeAt on disk, and copyUntil is the latest that NoteCopy was told.
	savedWholeAt, copyUntil int64
	// startedOver is the Unix time at which it, or the side that it joined, last gave up on members while not Whole, or 0.
	startedOver int64
	// lost is replaced when it changes, since a Saved may share it.
	lost []Lost
	// found is what the last census found, whether or not that became the level.
	found Level
	// unsure says that it was a quick one, and too near a bound to go by.
	unsure bool
	// backed says that it found most of the baseline on this peer's side.
	backed bool
	// few says that it found fewer than a quorum there.
	few bool
	// relieved says that a quorum of those who answered it, or all, were Whole on baselines of their own.
	relieved bool
	// short says that it found less than a Whole share of the firm members there.
	short bool
	// doubtedVotes is how many of its votes came from peers that are returning or may be doubled.
	doubtedVotes int
	// urged says that most of those who answered it had a word on members that are gone for good.
	urged bool
	// heldBackAt is the start of the first census in a row that gave no level since the voters may be behind, or 0.
	heldBackAt time.Duration
	// contested are the places of the evicted neighbours that voters still hear from.
	contested []ring.Position
	// horizons say where a Split peer may save writes for a re-formed set: its own, or else its lenders'.
	horizons []horizon

	// enrolled is since when the peer has been in the others' baselines, or 0 if it is not. Its own
	// baseline then says nothing, and it borrows the level of those who have one.
	enrolled int64
	// borrowsSince is the start of its first census since it last was, or 0.
	borrowsSince time.Duration
	// newcomer says that it never has been, nor has it been Split or evicted, so its table is no one side's.
	newcomer bool
	// moved says that it has come from another place, where voters may still miss it.
	moved bool
	// elders is how many members could go on without it, by its lenders' last word, or 0 if none has said.
	elders int
	// returning says that it borrows because it was evicted.
	returning bool
	// surplus is how many more members it then listed than its lenders did, when they last said.
	surplus int
	// disowned are the motions to drop a member for which it has voted as a newcomer.
	disowned []Motion
	// heardOf is how many members its voters have listed, if that has been more than it does
	// since it last seated or dropped one, or else 0.
	heardOf int
	doubled doubling
	rise    rise
	// split is set from a Split level until the next Whole one.
	split  bool
	breaks int
	// splitBreak is the number of the last break at which it went straight from Whole to Split, or 0.
	splitBreak int
	// largeUntil is the running time until which some table may hold only part of the ring, or 0.
	largeUntil time.Duration
	// clearUntil is the elapsed time until which every side of a cut will allow for such tables.
	clearUntil time.Duration

	// deadlockedAt is the running time since which every search has found all to be stuck.
	deadlockedAt *time.Duration

	peak peak
	// caller is the last peer outside the table to have asked for a vote, and calledAt is when, on the lease clock.
	caller   Member
	calledAt time.Duration
	// stopping is the Unix time in milliseconds at which it began to stop, or 0.
	stopping int64
}

// New returns the state of a newcomer.
func New(self Member, now Time) *State {
	return &State{self: self, wholeAt: Time{Elapsed: now.Elapsed, Running: now.Running}, newcomer: true}
}

// Found returns the state of a network's only member.
func Found(self Member, now Time) *State {
	s := New(self, now)
	s.seats = []seat{{Member: self, live: true, listed: true, counts: true}}
	s.enrol(1)
	s.grant(Whole, now, now.Elapsed+Term)
	return s
}

// Succeed makes s the state of a peer that had another at its last place.
func (s *State) Succeed(old *State) {
	if len(old.seats) > 0 {
		s.breaks += old.breaks + btoi(!old.Alone())
		s.moved = old.self.Pos != s.self.Pos
	}
}

// Report is what a peer's storing side needs to know of its standing.
type Report struct {
	Level Level
	// Breaks counts the times that others may have begun to save writes without this peer.
	Breaks int
	// WholeAt is the Unix time at which it was last Whole.
	WholeAt int64
	// Enrolled is the Unix time since which it has been in the baseline, or 0 if it is not.
	Enrolled int64
	// StartedOver is the Unix time at which its side last gave up on silent members while it was not Whole, or 0.
	StartedOver int64
	// Contested are the places of neighbours that it has evicted, and that its voters still hear from. They
	// may be Whole too, beyond a cut that others bridge, and may re-form a set that passes over them.
	Contested []ring.Position
	// Large says that some table may hold only part of the ring. No side then saves writes unless it is Whole.
	Large bool
	// Doubled says that another process may have this peer's key.
	Doubled bool
	// WasDoubled says that this has been so within a day. Where tables differ, both processes can have been Whole since.
	WasDoubled bool
	splitBreak int
}

// OnlySplitSince reports whether the peer has kept a majority through any breaks since it had so many.
func (r Report) OnlySplitSince(breaks int) bool {
	return r.Breaks == breaks || r.Breaks == breaks+1 && r.Breaks == r.splitBreak && r.splitBreak != 0
}

// Saves reports whether the level lets the peer acknowledge writes.
func (r Report) Saves() bool { return r.Level == Whole || r.Level == Split && !r.Large }

// Report returns the standing at a time.
func (s *State) Report(now time.Duration) Report {
	level, _ := s.At(now)
	return Report{
		Level: level, Breaks: s.breaks, WholeAt: s.wholeAt.Unix, Large: s.large(),
		Enrolled: s.enrolled, StartedOver: s.startedOver, Contested: s.contested, Doubled: s.doubled.suspected,
		WasDoubled: s.doubled.lately, splitBreak: s.splitBreak,
	}
}

// At returns the level at a time, and for how long it holds.
func (s *State) At(now time.Duration) (Level, time.Duration) {
	if now >= s.until {
		return CutOff, 0
	}
	return s.level, s.until - now
}

// Borrows reports whether the level rests on other peers' word.
func (s *State) Borrows() bool { return s.enrolled == 0 }

// MayLeave reports whether the peer may give up its baseline, as it must for a new place. It comes back as a
// borrower, so others must be left to lend: a network of borrowers is cut off.
func (s *State) MayLeave(now time.Duration) bool {
	level, _ := s.At(now)
	return level == Whole && (s.relieved || s.Borrows())
}

// WasSplit reports whether the peer has been Split since it was last Whole.
func (s *State) WasSplit() bool { return s.split }

// ConnectedSince reports whether the wider network has answered since a time. Lenders may be cut
// off with us on levels from before, so theirs show that only a Term later.
func (s *State) ConnectedSince(t time.Duration) bool {
	if s.Borrows() {
		t += Term
	}
	return s.checkedAt > t
}

// Break notes that this peer was evicted, so that others may have gone on without it.
func (s *State) Break() { s.breaks, s.newcomer = s.breaks+1, false }

// Lapse ends the level at once.
func (s *State) Lapse() { s.level, s.until = CutOff, 0 }

// Confirms reports whether the peer may save writes at pos for a re-formed set that ends at last.
// The members that the set passes over must be evicted by most voters, or they could still be
// Whole. A Split peer must also be near, so that they can find it when the split has healed.
// In a large network it may pass only over a convicted quorum, and other sets need fences.
// It does not wait for those at the convicted places, who would keep no rule anyway.
func (s *State) Confirms(pos, last ring.Position, now time.Duration, convicted ...ring.Position) bool {
	level, _ := s.At(now)
	if level == CutOff || level == Split && !s.reaches(pos) || s.large() && (level != Whole || len(convicted) == 0) {
		return false
	}
	return s.Ousted(ring.Arc{From: pos - 1, To: last}, convicted...)
}

// Ousted reports whether most voters have evicted all that have left an arc, and any standing that they gave those
// has run out. It does not wait for those at the convicted places.
func (s *State) Ousted(arc ring.Arc, convicted ...ring.Position) bool {
	for st := range s.within(arc) {
		if st.listed && !st.live && !st.ousted && !slices.Contains(convicted, st.Pos) {
			return false
		}
	}
	return true
}

// horizon is how far behind its place a roll call is sure to reach a member.
type horizon struct {
	from  ring.Position
	reach uint64
}

// sponsors is how many lenders a roll call must reach, to learn of a borrower that it never knew:
// two may be unheard, and two must name it.
const sponsors = 4

func (s *State) reaches(pos ring.Position) bool {
	after, reaching := 0, 0
	for _, h := range s.horizons {
		if h.from-pos >= s.self.Pos-pos { // a roll call hears of those between the range and who answers
			after, reaching = after+1, reaching+btoi(uint64(h.from-pos) <= h.reach)
		}
	}
	return reaching > 0 && reaching >= min(sponsors, after)
}

func (s *State) grant(level Level, began Time, until time.Duration) {
	s.level, s.until, s.checkedAt, s.rise = level, until, began.Elapsed, rise{}
	if level == Whole {
		if began.Unix/redateEvery != s.wholeAt.Unix/redateEvery {
			s.saveSoon()
		}
		s.wholeAt, s.deadlockedAt = began, nil
		s.welcomeGuests()
	}
	if s.split != (level == Split) {
		s.split = level == Split
		s.saveSoon()
	}
	s.shareSide(began)
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}
