package standing

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

// Seat is what a voter takes the asker for.
type Seat uint8

// The seats. See the type seat for their meaning.
const (
	Out Seat = iota
	Entering
	Struck
	Missing
	Seated
)

// Motion asks voters whether they have seen a change of the baseline. It has the first 30 bits of a
// member's place, and then its kind. On a public network several keys may have had one place. A motion about
// one of those has 14 bits of the place, 14 of the key, its kind, and then keyed.
type Motion uint32

const (
	enter Motion = iota // it is in the table
	oust                // it is not
	leave               // it gets no votes
	keyed
	kinds = 4
)

const (
	// MaxMotions bounds those of one census.
	MaxMotions = 64
	// lately is less than the silence that it takes to be evicted.
	lately = 8 * time.Second
)

func move(kind Motion, pos ring.Position) Motion { return Motion(pos>>32)/kinds*kinds + kind }

func moveKey(kind Motion, m Member) Motion {
	return Motion(m.Pos>>50)<<18 | Motion(binary.BigEndian.Uint16(m.ID[:])>>2)<<4 | kind<<2 | keyed
}

func (m Motion) isKeyed() bool { return m%kinds == keyed }

func (m Motion) kind() Motion {
	if m.isKeyed() {
		return m / kinds % kinds
	}
	return m % kinds
}

func (m Motion) places() ring.Arc {
	width := ring.Position(kinds << 32)
	if m.isKeyed() {
		width = 1 << 50
	}
	first := ring.Position(m) << 32 / width * width
	return ring.Arc{From: first - 1, To: first + width - 1}
}

// about reports whether a motion may mean a member at one of its places.
func (m Motion) about(member Member) bool { return !m.isKeyed() || m == moveKey(m.kind(), member) }

// propose returns the proposal of a change to a seat.
func (s *State) propose(kind Motion, st *seat) proposal {
	for other := range s.within(ring.Arc{From: st.Pos - 1, To: st.Pos}) {
		if other.listed && other.ID != st.ID {
			return proposal{moveKey(kind, st.Member), st.Member}
		}
	}
	return proposal{move(kind, st.Pos), st.Member}
}

// Vote is a voter's reply to a census.
type Vote struct {
	Seat Seat `cbor:"1,keyasint,omitzero"`
	// Dissent has a bit for each motion whose change the voter has not seen.
	Dissent uint64 `cbor:"2,keyasint,omitzero"`
	// Alive has one for each motion to oust a member that has just spoken to it, to seat one that it has seated, or
	// to drop one that it has never met.
	Alive uint64 `cbor:"7,keyasint,omitzero"`
	// Listed is the number of members that it lists and has not struck, if its table holds the whole ring.
	Listed uint32 `cbor:"8,keyasint,omitzero"`
	// Counted is then the size of its baseline.
	Counted uint32 `cbor:"12,keyasint,omitzero"`
	// Sketch is then the sketch of its baseline, for an asker that compares its own.
	Sketch uint64 `cbor:"14,keyasint,omitzero"`
	// Members is then the size of its table.
	Members uint32 `cbor:"31,keyasint,omitzero"`
	// Returning says that it borrows because it was evicted, and not because it is new. Or else it may be doubled,
	// or may be going back on a vote to drop a member.
	Returning bool `cbor:"10,keyasint,omitzero"`
	// Unbacked says that its own last census found no majority on its side. Two voters that have
	// struck each other would otherwise make a side for a third that has struck neither.
	Unbacked bool `cbor:"9,keyasint,omitzero"`
	// Few says that it found fewer than a quorum there.
	Few bool `cbor:"13,keyasint,omitzero"`
	// Short says that it found less than a Whole share there.
	Short bool `cbor:"15,keyasint,omitzero"`
	// Far says that the asker is outside the inner half of its baseline's arc, and so perhaps beyond a cut along the ring. It has no level to lend there.
	Far bool `cbor:"16,keyasint,omitzero"`
	// LargeFor is the hours for which it will go on allowing for tables that hold part of the ring.
	LargeFor uint8 `cbor:"17,keyasint,omitzero"`
	// Retiring says that it has a Word worth asking for.
	Retiring bool `cbor:"19,keyasint,omitzero"`
	// AdmittedAt is the Unix time at which it last took the asker into a table that had gone on without it, or 0.
	AdmittedAt int64 `cbor:"20,keyasint,omitzero"`

	// The rest is the voter's own standing, for an asker that must borrow.
	Level    Level  `cbor:"3,keyasint,omitzero"`
	Seconds  uint8  `cbor:"4,keyasint,omitzero"`
	Borrowed bool   `cbor:"5,keyasint,omitzero"`
	Reach    uint64 `cbor:"6,keyasint,omitzero"`
	// StartedOver is as in Report.
	StartedOver int64 `cbor:"24,keyasint,omitzero"`

	// Stopping is the Unix time in milliseconds at which the voter began to stop, or 0.
	Stopping int64 `cbor:"25,keyasint,omitzero"`
	// CopyUntil is the Unix time at which it last caught up on a copy of its disk or heard of a fellow's old one, if that was within the hour.
	CopyUntil int64 `cbor:"26,keyasint,omitzero"`
	// Enrolled is as in Report. It is given only among three, where one member's list can cut the others off.
	Enrolled int64 `cbor:"27,keyasint,omitzero"`
	// Full tells a farewell that the voter has no room for a copy.
	Full bool `cbor:"28,keyasint,omitzero"`
	// Resigned says that the voter is not in its own table.
	Resigned bool `cbor:"29,keyasint,omitzero"`
	// FirstSeat says that the asker is entering, and that the voter has never evicted it.
	FirstSeat bool `cbor:"30,keyasint,omitzero"`
}

// Vote answers another peer's census.
func (s *State) Vote(asker Member, motions []Motion, now Time) Vote {
	level, left := s.At(now.Elapsed)
	v := Vote{
		Seat: s.seatOf(asker), Level: level, Seconds: uint8(left / time.Second),
		Borrowed: s.Borrows(), Returning: s.returning || s.doubled.suspected || s.mayRecant(),
		StartedOver: s.startedOver, Unbacked: !s.backed, Few: s.few, Short: s.short, LargeFor: s.largeFor(now),
		Stopping: s.stopping, CopyUntil: s.recentCopyUntil(now), Retiring: s.retiring(now), Resigned: s.resigned(),
	}
	fresh := false
	if st := s.find(asker); st != nil {
		fresh, st.sharedAt = st.fresh(now), max(st.sharedAt, now.Unix)
		v.AdmittedAt, v.FirstSeat = st.admittedAt, st.awaitsFirstSeat() && s.mayLearnSeats()
		s.active(st, now)
		if st.seenAt = now.Elapsed; v.Seat == Seated {
			st.votedAt = now.Running
		}
	}
	if v.Seat == Out {
		s.caller, s.calledAt = asker, now.Elapsed
	}
	s.describeBaseline(&v)
	if v.Counted == ring.Quorum {
		v.Enrolled = s.enrolled
	}
	if level == Split && !s.Borrows() {
		v.Reach = s.horizons[0].reach
	}
	if !s.isNear(asker.Pos) {
		v.Far, v.Level, v.Seconds = true, CutOff, 0
	}
	for i, m := range motions[:min(len(motions), MaxMotions)] {
		agrees, alive := s.weigh(m, now)
		agrees = agrees && (m.kind() != oust || !fresh)
		if agrees && m.kind() == leave {
			s.disown(m)
		}
		v.Dissent, v.Alive = v.Dissent|uint64(btoi(!agrees))<<i, v.Alive|uint64(btoi(alive))<<i
	}
	return v
}

func (s *State) resigned() bool {
	own := s.find(s.self)
	return own == nil || !own.live
}

// describeBaseline lets the asker see whether it has missed members. A borrower's votes may have seated
// some, so it tells of them too, but not of the long gone that are still in a returner's old table.
func (s *State) describeBaseline(v *Vote) {
	if s.arc.From != s.arc.To {
		return
	}
	switch _, unstruck := s.listedButGuests(); {
	case !s.Borrows():
		total, _ := s.size()
		v.Listed, v.Counted, v.Sketch, v.Members = uint32(unstruck), uint32(total), s.sketch(), uint32(s.live())
	default:
		v.Listed = uint32(max(unstruck-s.surplus, 0))
	}
}

// isNear reports whether a place is in the inner half of the table, as it is and as it was when last Whole.
// A table around that place then has most of the same members.
func (s *State) isNear(pos ring.Position) bool {
	inner := func(arc ring.Arc) bool {
		self := s.self.Pos
		return arc.From == arc.To || ring.Arc{From: self - (self-arc.From)/2, To: self + (arc.To-self)/2}.Contains(pos)
	}
	return inner(s.arc) && inner(s.wholeArc)
}

func (s *State) seatOf(m Member) Seat {
	switch st := s.find(m); {
	case st == nil && len(s.seats) > 0 && !s.arc.Contains(m.Pos):
		return Seated // tables are not centred alike, and we know nothing against it
	case st == nil || !st.listed:
		return Out
	case !st.counts && (!s.arc.Contains(m.Pos) || st.live && !s.wholeArc.Contains(m.Pos)):
		// The table has only moved over it. It can be neither seated nor forgotten until we are Whole,
		// so to hold that against it would keep both from ever being so.
		return Seated
	case !st.counts:
		return Entering
	case st.struck:
		return Struck
	case !st.live:
		return Missing
	default:
		return Seated
	}
}

// weigh says whether this peer has seen a motion's change, and gives its bit of Vote.Alive.
func (s *State) weigh(m Motion, now Time) (agrees, alive bool) {
	var met, live, welcome, seated, standing, unstruck bool
	for st := range s.within(m.places()) {
		if !m.about(st.Member) {
			continue
		}
		// A restart must not take a strike back.
		live, unstruck = live || st.live, unstruck || st.listed && !st.struck || st.struckIn > s.saved && s.Unsaved()
		met, welcome = true, welcome || st.live && !st.guest
		alive, seated = alive || st.spoke(now.Elapsed), seated || st.live && st.counts && !st.struck
		standing = standing || st.votedAt != 0 && now.Running-st.votedAt < Term // it may still be Whole on our vote
	}
	switch m.kind() {
	case enter:
		return welcome || !s.arc.Contains(m.places().To), seated
	case oust:
		return !live && !standing, live && alive
	case leave:
		return !unstruck && !standing, !met && s.arc.From == s.arc.To
	default:
		return false, false
	}
}

// proposal is a motion and the member that it is about.
type proposal struct {
	Motion
	subject Member
}

// proposals draws the changes to put to the voters. Evictions that a re-formed set may be waiting for come first.
func (s *State) proposals(level Level, rng *rand.Rand) []proposal {
	var urgent, others []proposal
	near, learns := s.around(s.self.Pos, SplitRanks), s.mayLearnSeats()
	for i := range s.seats {
		st := &s.seats[i]
		if st.listed && !st.live && near.Contains(st.Pos) {
			urgent = append(urgent, s.propose(oust, st))
		}
		switch {
		case st.live && (st.struck && level != CutOff || !st.counts && level == Whole), learns && st.awaitsFirstSeat():
			others = append(others, s.propose(enter, st))
		case st.struck && !st.live && st.fences && level == Whole:
			urgent = append(urgent, s.propose(leave, st))
		case st.struck && !st.live && level != CutOff:
			others = append(others, s.propose(leave, st))
		}
	}
	rng.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	drawn := append(urgent, others...)[:min(len(urgent)+len(others), MaxMotions)]
	slices.SortFunc(drawn, func(a, b proposal) int { return cmp.Compare(a.Motion, b.Motion) }) // they then travel in fewer bytes
	return drawn
}

// splitReach finds how far behind its place a Split peer may save writes.
func (s *State) splitReach(c *Census) uint64 {
	if c.count(func(v *voter) bool { return v.sides() && !v.Few }) < ring.Quorum {
		return 0 // the rest may be Whole with two silent, so two must not save writes with borrowers' help
	}
	if s.large() {
		return 0 // nor may its borrowers
	}
	if total, _ := s.size(); total > SplitRanks+1 {
		return uint64(s.self.Pos - s.nth(s.self.Pos, -1, SplitRanks))
	}
	return math.MaxUint64
}
