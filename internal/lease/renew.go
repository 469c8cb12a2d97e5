package lease

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/ring"
)

const (
	// Term is how long after its polls began a peer may answer. With the time that relays keep a
	// page, it stays under the 10 s within which a saved post must appear.
	Term = 7500 * time.Millisecond
	// Patience is how long a peer goes without a majority before it re-forms the set. By then
	// the standing of any replicas on the small side of a cut has run out.
	Patience = 25 * time.Second
	// Suspicion is how long it goes without one before it takes on a set that only one peer lists.
	Suspicion = Patience + 2*Term
	// DoubtLasts is how long answers stay partial when lost replicas never return.
	DoubtLasts = 24 * time.Hour
)

// History is what a peer knows of the past of one stretch, apart from the set it names now.
type History struct {
	_ struct{} `cbor:",toarray"`
	// Open are earlier sets that may still save writes, or hold some that this peer lacks.
	Open []Set
	// Owed are sets that were given up when the replicas re-formed without them.
	Owed []Set
	// Rooted means that every write since the founding is here, or went to a set listed or named.
	Rooted bool
	// DoubtUntil is the Unix time until which answers are partial, after a re-forming; else 0.
	DoubtUntil int64
	// Proven and Active mean that since it last started, with a disk that might be an old one,
	// the peer has caught up with all writes, or with those since the re-forming.
	Proven, Active bool
	// ProvenIn is, until it is Proven again, the last run in which it was.
	ProvenIn uint32 `cbor:"-"`
	// BrokenUntil is the Unix time until which answers are partial, because other peers may have re-formed
	// the set without this one's knowledge; else 0. Rooted then holds only of the writes before SureAt.
	BrokenUntil int64 `cbor:"-"`
	// SureAt is, in doubt or after a break, the Unix time at which no set was unknown yet.
	SureAt int64 `cbor:"-"`
	// Waited holds each mark beyond its date, until replicas have been running for a day of it.
	Waited Waits `cbor:"-"`
}

// Partial reports whether saved writes may be lacking in spite of a lease.
func (h *History) Partial() bool { return h.DoubtUntil != 0 || h.BrokenUntil != 0 }

// Report is another peer's history, from a poll at which it named the same set as we do, and
// after which everything that it held was copied.
type Report struct {
	From peerid.ID
	// Asked is when the poll began, on the lease clock.
	Asked time.Duration
	History
	Memory Memory
	// NoMemory says that the poll did not ask for it.
	NoMemory bool
	// Liar says that the peer has been caught lying, and that the report shows only that it answers.
	// It could have been a witness by saying that we lack nothing, so taking it for one gives it
	// no new power, and it can no longer put a set in doubt by refusing to be one.
	Liar bool
}

// Self is the peer that renews.
type Self struct {
	ID     peerid.ID
	Memory Memory
}

// State is a peer's standing in one stretch of the ring.
type State struct {
	Named Set
	History
	// Since is when the peer began to name this set. Older reports say nothing about the sets between.
	Since time.Duration
	// AsOf is the time before which every saved write is here.
	AsOf time.Duration
	// called is the latest DoubtUntil that a roll call of this peer has answered.
	called int64
}

// Founded returns the state of a peer that holds everything ever written.
func Founded(named Set) State {
	return State{Named: named, History: History{Rooted: true, Proven: true, Active: true}}
}

// Fresh reports whether the peer may answer reads.
func (s *State) Fresh(now time.Duration) bool { return s.AsOf > 0 && now-s.AsOf < Term }

// Settled reports whether the named set is the only one open, so that it may save writes.
func (s *State) Settled() bool { return len(s.Open) == 0 && s.AsOf >= s.Since }

// Rename makes the peer name another set, which leaves the one before it open.
func (s State) Rename(named Set, now time.Duration) State {
	if !s.Named.Same(named) {
		s.Open, s.Since = without(union(s.Open, s.Named), named), max(s.Since, now)
	}
	s.Named = named
	s.bound()
	return s
}

// bound pools the lists that have grown too long. A history that has lost a member proves nothing about the past.
func (h *History) bound() {
	for _, list := range [...]*[]Set{&h.Open, &h.Owed} {
		if Bounded(*list) {
			continue
		}
		pool := poolOf(*list)
		*list, h.Rooted = []Set{pool[max(len(pool)-MaxPool, 0):]}, h.Rooted && len(pool) <= MaxPool
	}
}

// Restarted returns the state after a restart, when the disk may be an old one. Only polls from
// since on count: by then no writer still counts on an acknowledgement from before the restart.
func (s State) Restarted(since time.Duration) State {
	s.Proven, s.Active, s.Since, s.AsOf = false, false, since, 0
	return s
}

// Jumped keeps the waits that were running at a time from ending sooner because the lease clock has since jumped.
func (s State) Jumped(after, by time.Duration) State {
	if after < s.Since+Term {
		s.Since += by
	}
	return s
}

// Renew advances the state as far as the reports allow, and says whether they sufficed. stuck is how
// long they have not. A peer with a whole history joins others' doubt only when out of Patience.
func (s State) Renew(self Self, reports []Report, now, stuck time.Duration) (State, bool) {
	if now < s.Since {
		return s, false
	}
	usable := append(make([]Report, 0, len(reports)+1), Report{From: self.ID, Asked: now, History: s.History, Memory: self.Memory})
	for _, r := range reports {
		if r.Asked >= s.Since && now-r.Asked < Term {
			usable = append(usable, s.discount(r))
		}
	}
	slices.SortStableFunc(usable, func(a, b Report) int { return cmp.Compare(b.Asked, a.Asked) })

	for _, in := range [...]scope{unbroken, whole} {
		if group := newestQuorum(s.Named, usable, in); s.mayJoin(self.ID, group) {
			s.History = Founded(nil).History
			if in == whole {
				s.Rooted = false
				s.inherit(group)
				s.countWaits(usable)
			}
			s.AsOf = max(s.AsOf, group[len(group)-1].Asked)
			return s, true
		}
	}
	if s.Rooted && s.DoubtUntil == 0 && stuck < Patience {
		return s, false
	}
	group := newestQuorum(s.Named, seconded(s.Named, usable, stuck), sinceReforming)
	if !s.mayJoin(self.ID, group) {
		return s, false
	}
	if group[0].From != self.ID {
		s.Owed = union(s.Owed, s.Open...)
	}
	for _, r := range group {
		s.Owed, s.DoubtUntil = union(s.Owed, r.Owed...), max(s.DoubtUntil, r.DoubtUntil)
	}
	s.inherit(group)
	s.countWaits(usable)
	s.Open, s.Active, s.AsOf = nil, true, max(s.AsOf, group[len(group)-1].Asked)
	s.bound()
	return s, true
}

// mayJoin reports whether the peer may take a quorum's word. One that leaves the peer out has not
// seen to the peer's own open sets, which others may yet start to use on its last report. So a
// member of any set first waits for that report to expire.
func (s *State) mayJoin(self peerid.ID, group []Report) bool {
	if group == nil {
		return false
	}
	witness := s.Named.Has(self) || slices.ContainsFunc(s.Open, func(open Set) bool { return open.Has(self) })
	return group[0].From == self || !witness || len(s.Open) == 0 || group[len(group)-1].Asked >= s.Since+Term
}

// Reform gives up on the open sets, so that writes can go on, and marks answers partial.
// It needs reports from a majority of the named set.
func (s State) Reform(self Self, reports []Report, wall time.Time, stuck time.Duration) (State, bool) {
	group := slices.DeleteFunc(seconded(s.Named, append([]Report{{From: self.ID, History: s.History, Memory: self.Memory}}, reports...), stuck), func(r Report) bool {
		return r.From != self.ID && (!s.Named.Has(r.From) || r.Asked < s.Since)
	})
	owed := s.Owed
	for _, r := range group {
		owed = union(union(owed, r.Open...), r.Owed...)
	}
	present := len(group)
	if !s.Named.Has(self.ID) {
		present--
	}
	if present < s.Named.Majority() {
		return s, false
	}
	if !witnessed(s.Named, s.Named, group, whole) {
		owed = union(owed, s.Named)
	}
	s.inherit(group)
	s.Open, s.Owed, s.Active = nil, owed, true
	s.SureAt = earlier(s.RollSince(), wall.Add(-stuck-Term).Unix())
	s.DoubtUntil = wall.Add(DoubtLasts).Unix()
	s.countWaits(group)
	s.bound()
	return s, true
}

// seconded leaves out those that list a set which no other does, for as long as the rest may do. Whoever
// takes on an invented set is in doubt for a day. The first report is the peer's own.
func seconded(named Set, reports []Report, stuck time.Duration) []Report {
	if stuck >= Suspicion {
		return reports
	}
	kept := reports[:1:1]
	for _, r := range reports[1:] {
		alone := func(s Set) bool {
			return !s.Same(named) && !slices.ContainsFunc(reports, func(other Report) bool {
				return other.From != r.From && (covers(other.Open, s) || covers(other.Owed, s))
			})
		}
		if !slices.ContainsFunc(r.Owed, alone) && !slices.ContainsFunc(r.Open, alone) {
			kept = append(kept, r)
		}
	}
	if len(reports)-len(kept) >= named.Majority() {
		return reports // too many to be liars
	}
	return kept
}

// scope is the part of the past that a quorum accounts for.
type scope uint8

const (
	unbroken       scope = iota // every write
	whole                       // those of the sets that its members know of
	sinceReforming              // those of the re-formed set
)

// newestQuorum returns a quorum from the shortest prefix of reports that holds one, in their order.
// It prefers one with the first report, which is the peer's own.
func newestQuorum(named Set, reports []Report, in scope) []Report {
	greatest := quorum(named, reports, in)
	for n := named.Majority(); n < len(greatest); n++ {
		if group := quorum(named, greatest[:n], in); group != nil && group[0].From == greatest[0].From {
			return group
		}
	}
	return greatest
}

// quorum finds the greatest group in which every set that a member needs has enough witnesses.
// Dropping those whose needs are not met means that a liar who lists dead sets only excludes itself.
func quorum(named Set, group []Report, in scope) []Report {
	for witnessed(named, named, group, in) && slices.ContainsFunc(group, func(r Report) bool { return r.anchors(in) }) {
		unmet := func(s Set) bool { return !witnessed(s, named, group, in) }
		needy := func(r Report) bool {
			return slices.ContainsFunc(r.Open, unmet) || in != sinceReforming && slices.ContainsFunc(r.Owed, unmet)
		}
		first := slices.IndexFunc(group, needy)
		if first < 0 {
			return group
		}
		group = slices.Concat(group[:first], slices.DeleteFunc(slices.Clone(group[first+1:]), needy))
	}
	return nil
}

// anchors reports whether a history reaches back far enough to say which sets could have saved writes.
func (h *History) anchors(in scope) bool {
	if in == sinceReforming {
		return h.DoubtUntil != 0
	}
	return h.Rooted && (in == whole || h.BrokenUntil == 0)
}

// witnessed reports whether the group holds a steady majority of a set, or else all of it but one, which
// is two of any three that saved a write. A member
// that has forgotten the set cannot say what followed it, and is no witness. So a pool has none.
func witnessed(s, named Set, group []Report, in scope) bool {
	if s.IsPool() {
		return false
	}
	present, steady, liars := 0, 0, 0
	for i := range group {
		r := &group[i]
		if r.Liar {
			if s.Has(r.From) && len(s) == ring.Replicas {
				liars = 1 // however many there are, so that two honest members are always heard
			}
		} else if s.Has(r.From) && (r.anchors(in) || r.Rooted || s.Same(named) || holds(r.Open, s) || holds(r.Owed, s)) {
			present++
			if r.Proven || in == sinceReforming && r.Active {
				steady++
			}
		}
	}
	if len(s) > 0 && steady+liars >= s.Majority() {
		return true
	}
	if len(s) == 0 || present+liars < len(s)-btoi(len(s) >= ring.Quorum && liars == 0) {
		return false
	}
	// The restarted could have saved a write by themselves. If one's disk has gone back, so may all of theirs.
	return in == sinceReforming || len(s)-liars-steady < s.Majority() || onlyRestarted(s, group)
}

// Equal reports whether two histories say the same. Either's Waited then holds for both.
func (h *History) Equal(other *History) bool {
	return h.Rooted == other.Rooted && h.DoubtUntil == other.DoubtUntil && h.Proven == other.Proven && h.Active == other.Active &&
		h.ProvenIn == other.ProvenIn && h.BrokenUntil == other.BrokenUntil && h.SureAt == other.SureAt &&
		slices.EqualFunc(h.Open, other.Open, Set.Same) && slices.EqualFunc(h.Owed, other.Owed, Set.Same)
}

// String describes the history for a log.
func (h *History) String() string {
	return fmt.Sprintf("open %d, owed %d, rooted %t, doubt %t, broken %t, proven %t",
		len(h.Open), len(h.Owed), h.Rooted, h.DoubtUntil != 0, h.BrokenUntil != 0, h.Proven)
}
