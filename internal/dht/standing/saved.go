package standing

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// Saved is the part of a State that outlasts a restart. Its durations are running time.
type Saved struct {
	Seats       []SavedSeat   `cbor:"1,keyasint,omitzero"`
	WholeArc    ring.Arc      `cbor:"2,keyasint,omitzero"`
	WholeAt     int64         `cbor:"3,keyasint,omitzero"`
	WholeAgo    time.Duration `cbor:"4,keyasint,omitzero"`
	Enrolled    int64         `cbor:"5,keyasint,omitzero"`
	Split       bool          `cbor:"6,keyasint,omitzero"`
	Newcomer    bool          `cbor:"7,keyasint,omitzero"`
	Returning   bool          `cbor:"8,keyasint,omitzero"`
	Elders      int           `cbor:"9,keyasint,omitzero"`
	Short       bool          `cbor:"10,keyasint,omitzero"`
	StartedOver int64         `cbor:"11,keyasint,omitzero"`
	Lost        []Lost        `cbor:"12,keyasint,omitzero"`
	LargeFor    time.Duration `cbor:"13,keyasint,omitzero"`
	Surplus     int           `cbor:"17,keyasint,omitzero"`
	Disowned    []Motion      `cbor:"18,keyasint,omitzero"`
	HeardOf     int           `cbor:"19,keyasint,omitzero"`
	// Doubled says that another process may have the peer's key.
	Doubled    bool `cbor:"15,keyasint,omitzero"`
	WasDoubled bool `cbor:"20,keyasint,omitzero"`
	// DoubledFor is the least time for which that holds after a start.
	DoubledFor time.Duration `cbor:"16,keyasint,omitzero"`
	// At is the Unix time of saving. Earlier versions kept none.
	At int64 `cbor:"14,keyasint,omitzero"`
}

// SavedSeat is one member of a saved baseline, or one that has lately left it.
type SavedSeat struct {
	Peer      peerid.Peer `cbor:"1,keyasint,omitzero"`
	Uncounted bool        `cbor:"2,keyasint,omitzero"`
	Dropped   bool        `cbor:"6,keyasint,omitzero"`
	Struck    bool        `cbor:"3,keyasint,omitzero"`
	ForGood   bool        `cbor:"9,keyasint,omitzero"`
	Fences    bool        `cbor:"12,keyasint,omitzero"`
	Guest     bool        `cbor:"13,keyasint,omitzero"`
	// LeftAt is the Unix time at which it left the table, or 0.
	LeftAt int64 `cbor:"5,keyasint,omitzero"`
	// Gone is the time since then, in minutes.
	Gone uint32 `cbor:"7,keyasint,omitzero"`
	// AdmittedAt is as in Vote.
	AdmittedAt int64 `cbor:"10,keyasint,omitzero"`
	// StoredUntil is the latest Unix time at which a retired member may have stored. Earlier versions kept none.
	StoredUntil int64 `cbor:"11,keyasint,omitzero"`
}

// Unsaved reports whether a restart would undo more of the baseline than the gap between the
// shares for Whole and for Split can bear.
func (s *State) Unsaved() bool { return 32*(s.changes-s.saved) > len(s.seats) }

func (s *State) saveSoon() { s.changes += len(s.seats) }

// Save returns what to write, and a function to call once that is synced.
func (s *State) Save(now Time) (saved Saved, synced func()) {
	saved = Saved{
		WholeArc: s.wholeArc, WholeAt: s.wholeAt.Unix, WholeAgo: now.Running - s.wholeAt.Running, Enrolled: s.enrolled,
		Split: s.split, Short: s.short, Newcomer: s.newcomer, Returning: s.returning, Elders: s.elders, StartedOver: s.startedOver, Lost: s.lost,
		Doubled: s.doubled.suspected, DoubledFor: s.doubled.lasts, WasDoubled: s.doubled.lately,
		At: now.Unix, Surplus: s.surplus, Disowned: s.disowned, HeardOf: s.heardOf,
	}
	if s.largeUntil != 0 {
		saved.LargeFor = max(s.largeUntil-now.Running, 1)
	}
	minutesSince := func(then time.Duration) uint32 { return uint32((now.Running - then) / time.Minute) }
	saved.Seats = slices.Grow(saved.Seats, len(s.seats))
	for _, st := range s.seats {
		seat := SavedSeat{
			Peer: st.Peer, Uncounted: !st.counts, Dropped: !st.listed, Struck: st.struck, Guest: st.guest,
			ForGood: st.forGood, Fences: st.fences, AdmittedAt: st.admittedAt, StoredUntil: st.storedUntil,
		}
		if !st.live {
			seat.LeftAt, seat.Gone = max(st.left.Unix, 1), minutesSince(st.left.Running)
		}
		saved.Seats = append(saved.Seats, seat)
	}
	written := s.changes
	return saved, func() { s.saved, s.savedWholeAt = max(s.saved, written), saved.WholeAt }
}

// Restore returns a saved state, which has no level until its first census.
func Restore(self Member, saved Saved, place func(peerid.Peer) ring.Position, now Time) *State {
	s := &State{self: self, lost: saved.Lost, startedAt: now, wholeAt: Time{Running: now.Running - saved.WholeAgo, Unix: saved.WholeAt}}
	s.wholeArc, s.enrolled, s.split, s.newcomer = saved.WholeArc, saved.Enrolled, saved.Split, saved.Newcomer
	s.returning, s.elders, s.short, s.startedOver = saved.Returning, saved.Elders, saved.Short, saved.StartedOver
	s.savedWholeAt, s.rise = saved.WholeAt, rise{under: !s.split, at: now.Running}
	wasDoubled := saved.Doubled || saved.WasDoubled
	s.doubled = doubling{saved.Doubled, wasDoubled, now.Running + saved.DoubledFor, saved.DoubledFor}
	s.surplus, s.disowned, s.heardOf = saved.Surplus, slices.Clip(saved.Disowned), saved.HeardOf
	if s.split {
		s.breaks = 1
	}
	if saved.LargeFor != 0 {
		s.largeUntil = now.Running + saved.LargeFor
	}
	minutesAgo := func(n uint32) time.Duration { return now.Running - time.Duration(n)*time.Minute }
	s.seats = make([]seat, len(saved.Seats))
	for i, st := range saved.Seats {
		s.seats[i] = seat{
			Member: Member{Peer: st.Peer, Pos: place(st.Peer)}, live: st.LeftAt == 0, listed: !st.Dropped, counts: !st.Uncounted, struck: st.Struck,
			forGood: st.ForGood, admittedAt: st.AdmittedAt, votedAt: now.Running, sharedAt: cmp.Or(saved.At, now.Unix),
			left: Time{Running: minutesAgo(st.Gone), Unix: st.LeftAt}, storedUntil: st.StoredUntil,
			fences: st.Fences && !saved.Doubled, guest: st.Guest && !saved.Doubled,
		}
	}
	slices.SortFunc(s.seats, func(a, b seat) int { return order(a.Member, b.Member) })
	s.seats = slices.CompactFunc(s.seats, func(a, b seat) bool { return order(a.Member, b.Member) == 0 })
	return s
}
