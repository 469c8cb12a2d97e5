package lease

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

// History is what a peer knows of the past of one stretch, apart from the set it names now.
type History struct {
	_ struct{} `cbor:",toarray"`
	// Open are earlier sets that may still save writes, or hold some that this peer lacks.
	Open []Set
	// Owed are the replicas of earlier sets that were passed over before most of them had been copied.
	Owed []Set
	// Rooted means that every write since the founding is here, or went to a set listed or named.
	Rooted bool
	// DoubtUntil is the Unix time until which it waits for a set that was passed over; else 0.
	DoubtUntil int64
	// Proven and Active mean that since it last started, with a disk that might be an old one,
	// the peer has caught up with all writes, or with all but those of the sets passed over.
	Proven, Active bool
	// ProvenIn is, until it is Proven again, the last run in which it was.
	ProvenIn uint32 `cbor:"-"`
	// BrokenUntil is the Unix time until which it waits for other peers, who may have re-formed
	// the set without this one's knowledge; else 0. Rooted then holds only of the writes before SureAt.
	BrokenUntil int64 `cbor:"-"`
	// OnlySplit says that the peer kept a majority throughout the break, so that no other side had one.
	OnlySplit bool `cbor:"-"`
	// SureAt is, in doubt or after a break, the Unix time at which no set was unknown yet.
	SureAt int64 `cbor:"-"`
	// Waited holds each mark beyond its date, until replicas have been running for a day of it.
	Waited Waits `cbor:"-"`
	// Gaps date the two marks, and Loss is what is left of those whose wait is over.
	Gaps Gaps `cbor:"-"`
	Loss Loss `cbor:"-"`
	// Forced are sets that were passed over without most of their voters. They may be going on beyond a cut.
	Forced []Set `cbor:"-"`
	// Informed is what a voter with no copy has in place of Rooted: every write since the founding
	// is with most replicas of a set listed or named, or is owed by them.
	Informed bool `cbor:"-"`
	// Left is when the peer stopped naming each of Open, on the lease clock. It is empty if that is not known.
	Left []time.Duration `cbor:"-"`
}

// Reformed reports whether the set goes on without the leave of the voters before it.
func (h *History) Reformed() bool { return len(h.Forced) > 0 }

// Shifted returns the history as it reads on a lease clock that is ahead by some time.
func (h History) Shifted(by time.Duration) History {
	h.Left = slices.Clone(h.Left)
	for i := range h.Left {
		h.Left[i] += by
	}
	return h
}

// Partial reports whether the peer waits for others who may hold saved writes that it lacks, in spite of a lease.
func (h *History) Partial() bool { return h.DoubtUntil != 0 || h.BrokenUntil != 0 }

// State is a peer's standing in one stretch of the ring.
type State struct {
	Named Set
	History
	// Since is when the peer began to name this set. Older reports say nothing about the sets between.
	Since time.Duration
	// AsOf is the time before which every saved write is here.
	AsOf time.Duration
	// called is the latest DoubtUntil that a roll call of this peer has answered, under the set that it names.
	called  int64
	ballots ballots
	// waitedOut says that a lease under that set has already waited for Suspicion.
	waitedOut bool
}

// Founded returns the state of a peer that holds everything ever written.
func Founded(named Set) State {
	return State{Named: named, History: History{Rooted: true, Proven: true, Active: true}}
}

// Fresh reports whether the peer may answer reads.
func (s *State) Fresh(now time.Duration) bool { return s.AsOf > 0 && now-s.AsOf < Term }

// Settled reports whether the named set is the only one open.
func (s *State) Settled() bool { return len(s.Open) == 0 && s.AsOf >= s.Since }

// Writable reports whether a replica of the named set may acknowledge. Other voters' comings and goings do not stop it.
func (s *State) Writable(now time.Duration) bool {
	return s.Fresh(now) && !slices.ContainsFunc(s.Open, func(open Set) bool { return !open.sameReplicas(s.Named) })
}

// Rename makes the peer name another set, which leaves the one before it open.
func (s State) Rename(named Set, now time.Duration) State {
	if before := s.History; !s.Named.Same(named) {
		s.Open, s.Since, s.Left = without(union(s.Open, s.Named), named), max(s.Since, now), nil
		s.waitedOut = false
		s.called = 0 // a set that others still owe may have been back, and keeps its date if it is lost again
		for _, open := range s.Open {
			s.Left = append(s.Left, min(before.leftAt(slices.IndexFunc(before.Open, open.Same)), s.Since))
		}
	}
	s.Named = named
	s.bound()
	return s
}

// leftAt returns when the peer stopped naming the open set at an index, or the end of time if that is not known.
func (h *History) leftAt(i int) time.Duration {
	if i < 0 || len(h.Left) != len(h.Open) {
		return math.MaxInt64
	}
	return h.Left[i]
}

// bound pools the lists that have grown too long. A history that has lost a member proves nothing about the past.
func (h *History) bound() {
	for _, list := range [...]*[]Set{&h.Open, &h.Owed, &h.Forced} {
		if Bounded(*list) {
			continue
		}
		pool := poolOf(*list)
		*list, h.Left = []Set{pool[max(len(pool)-MaxPool, 0):]}, nil
		if len(pool) > MaxPool {
			h.Rooted, h.Informed = false, false
		}
	}
}

// Restarted returns the state after a restart, when the disk may be an old one. Only polls from
// since on count: by then no writer still counts on an acknowledgement from before the restart.
func (s State) Restarted(since time.Duration) State {
	s.Proven, s.Active, s.Since, s.AsOf, s.Left = false, false, since, 0, nil
	return s
}

// Jumped keeps the waits that were running at a time from ending sooner because the lease clock has since jumped.
func (s State) Jumped(after, by time.Duration) State {
	if after < s.Since+Term {
		s.Since += by
	}
	if by != 0 {
		s.History = s.Shifted(by)
	}
	return s
}

func (h *History) sets() []Set { return slices.Concat(h.Open, h.Owed, h.Forced) }

// lists reports whether a set with the same replicas is open or owed.
func (h *History) lists(s Set) bool {
	return slices.ContainsFunc(h.Open, s.sameReplicas) || covers(h.Owed, s.Replicas())
}

// doubt begins a day's wait for a set that has been out of reach for some time.
func (h *History) doubt(wall time.Time, stuck time.Duration) {
	h.SureAt = earlier(cmp.Or(h.SureAt, h.RollSince()), wall.Add(-stuck-Term).Unix())
	h.DoubtUntil = wall.Add(DoubtLasts).Unix()
}

// backdate keeps SureAt from passing a debt that stands. A roll call names only those who were lost since, so the last
// one would take the debt for hearsay, and leave no mark. A peer goes by its own date, and by what three fellows say.
// One with no past gets a mark in any case, and so believes any fellow.
func (h *History) backdate(own *History, named Set, heard []Report) {
	isOwed := func(s Set) bool { return covers(h.Owed, s) }
	stands := func(of *History) bool {
		return of.DoubtUntil != 0 && (len(of.Owed) == 0 || slices.ContainsFunc(of.Owed, isOwed))
	}
	if h.SureAt = h.partialSince(); stands(own) && (own.Rooted || !h.Rooted) {
		h.SureAt = min(h.SureAt, own.partialSince())
	}
	var dates []int64
	for i := range heard {
		if r := &heard[i]; named.Has(r.From) && stands(&r.History) && (r.Rooted || !h.Rooted) {
			dates = append(dates, r.partialSince())
		}
	}
	if needed := max(ring.Quorum*btoi(h.Rooted), 1); len(dates) >= needed {
		slices.Sort(dates)
		h.SureAt = min(h.SureAt, dates[needed-1])
	}
}

// Equal reports whether two histories say the same. Either's Waited then holds for both.
func (h *History) Equal(other *History) bool {
	return h.Rooted == other.Rooted && h.Informed == other.Informed && h.OnlySplit == other.OnlySplit &&
		h.Proven == other.Proven && h.Active == other.Active && h.ProvenIn == other.ProvenIn &&
		h.DoubtUntil == other.DoubtUntil && h.BrokenUntil == other.BrokenUntil && h.SureAt == other.SureAt &&
		h.Gaps == other.Gaps && h.Loss.equal(&other.Loss) &&
		slices.Equal(h.Left, other.Left) && slices.EqualFunc(h.Forced, other.Forced, Set.Same) &&
		slices.EqualFunc(h.Open, other.Open, Set.Same) && slices.EqualFunc(h.Owed, other.Owed, Set.Same)
}

// String describes the history for a log.
func (h *History) String() string {
	return fmt.Sprintf("open %d, owed %d, forced %d, rooted %t, doubt %t, broken %t, lost %t, proven %t",
		len(h.Open), len(h.Owed), len(h.Forced), h.Rooted, h.DoubtUntil != 0, h.BrokenUntil != 0, h.Loss.Stands(), h.Proven)
}
