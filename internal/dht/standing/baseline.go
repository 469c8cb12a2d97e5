package standing

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

const (
	// SplitRanks is the most members of its baseline that may lie between a Split peer and a range
	// for whose re-formed set it saves writes.
	SplitRanks = 24
	// memoryRanks is how near a member must be for its departure to be remembered.
	memoryRanks = 128
)

// seat is a peer's record of one member. The member is, in turn:
//
//	entering  listed, live           in the table, but not yet in most voters' tables
//	seated    listed, counts, live   in the baseline
//	missing   not live               evicted, perhaps by one side of a cut; we still exchange votes
//	struck    struck                 missing while we were Whole; its votes and ours no longer make a side
//	dropped   not listed             struck by most voters; remembered only for roll calls
//
// Whoever is listed here may count elsewhere already. So it takes a share of the listed to be Whole, as
// well as of those who count.
type seat struct {
	Member
	live, listed, counts, struck bool
	// ousted says that most voters had it evicted at the last census, and contested that one had just heard from it.
	ousted, contested bool
	// guest says that it came while this peer was Split, and has had no vote for a seat from it.
	guest bool
	// fences says that dropping it fences it.
	fences bool
	// On the lease clock, seenAt is when it last spoke to us, and cameAt when it first entered the table in this run, or 0.
	seenAt, cameAt time.Duration
	// In running time, votedAt is when we last seated it in a vote.
	votedAt, seatedAt time.Duration
	// activeAt is when it last asked or answered a census, on the lease clock, or 0.
	activeAt time.Duration
	// farewellAt is when it last asked whether it could be spared, on the lease clock, or 0.
	farewellAt time.Duration
	// forGood says that this peer has since had word that it will never return.
	forGood bool
	// sharedAt is the last Unix time at which it may have been on a side with this peer.
	sharedAt int64
	// admittedAt is the Unix time at which it last entered a table that had gone on without it, or 0.
	admittedAt int64
	// left is when it left the table, or was dropped.
	left Time
	// storedUntil is, once it is given up, the latest Unix time at which it may have stored for some side.
	storedUntil int64
	// struckIn is the count of changes at which it was struck.
	struckIn int
}

// fresh reports whether it was seated within a Term. Levels may then still rest on a baseline without it,
// so it has no part in ousting anyone, as a voter or as an asker.
func (st *seat) fresh(now Time) bool { return st.seatedAt != 0 && now.Running-st.seatedAt < Term }

// longGone reports whether this peer has run for a day since the member left.
func (st *seat) longGone(now Time) bool { return now.Running-st.left.Running > LostAfter }

// mayHaveStoredUntil returns the latest Unix time at which it may have stored for some side.
func (st *seat) mayHaveStoredUntil(now Time) int64 {
	if st.listed {
		return now.Unix
	}
	return max(st.left.Unix, st.storedUntil)
}

// spoke reports whether it has spoken to this peer lately.
func (st *seat) spoke(now time.Duration) bool { return st.seenAt != 0 && now-st.seenAt < lately }

// baseline is the members whose votes count, among those that have lately been in the table.
type baseline struct {
	seats []seat // in ring order
	// arc is what the table covers, and wholeArc what it covered when the peer was last Whole.
	arc, wholeArc ring.Arc
	// changes counts the changes of the seats, and saved those that would outlast a restart.
	changes, saved int
}

func order(a, b Member) int {
	return cmp.Or(cmp.Compare(a.Pos, b.Pos), bytes.Compare(a.ID[:], b.ID[:]))
}

// Follow takes in the table: its arc, and its members in ring order.
func (s *State) Follow(arc ring.Arc, members iter.Seq[Member], now Time) {
	s.arc, s.peak = arc, s.peak.with(s.live(), now)
	next, known := 0, len(s.seats)
	passTo := func(m *Member) {
		for ; next < known && (m == nil || order(s.seats[next].Member, *m) < 0); next++ {
			if st := &s.seats[next]; st.live && arc.Contains(st.Pos) {
				st.live, st.ousted, st.contested, st.left = false, false, false, now
				st.fences = s.mayFence(st.Member, now)
			}
		}
	}
	for m := range members {
		if passTo(&m); next < known && order(s.seats[next].Member, m) == 0 {
			st := &s.seats[next]
			if !st.live {
				s.noteLost(st, now)
				st.sharedAt, st.admittedAt = now.Unix, now.Unix
				s.changes++
			}
			if st.fences && !st.listed {
				s.saveSoon() // a restart must not bring the fence back
			}
			st.guest = st.guest || !st.listed && s.hosts()
			st.Member, st.live, st.listed, st.fences = m, true, true, false
			next++
		} else {
			st := seat{Member: m, live: true, listed: true, guest: s.hosts(), cameAt: now.Elapsed, sharedAt: now.Unix}
			if known > 0 && !s.Borrows() {
				st.admittedAt = now.Unix
			}
			s.seats = append(s.seats, st)
			s.changes++
		}
	}
	if passTo(nil); len(s.seats) > known {
		slices.SortFunc(s.seats, func(a, b seat) int { return order(a.Member, b.Member) })
	}
}

func (b *baseline) search(pos ring.Position) int {
	return sort.Search(len(b.seats), func(i int) bool { return b.seats[i].Pos >= pos })
}

func (b *baseline) find(m Member) *seat {
	for i := b.search(m.Pos); i < len(b.seats) && b.seats[i].Pos == m.Pos; i++ {
		if b.seats[i].ID == m.ID {
			return &b.seats[i]
		}
	}
	return nil
}

// within yields the seats on an arc.
func (b *baseline) within(arc ring.Arc) iter.Seq[*seat] {
	return func(yield func(*seat) bool) {
		n, first := len(b.seats), b.search(arc.From+1)
		for i := range n {
			if st := &b.seats[(first+i)%n]; !arc.Contains(st.Pos) || !yield(st) {
				return
			}
		}
	}
}

// around returns the arc that reaches n members of the baseline to each side of pos.
func (b *baseline) around(pos ring.Position, n int) ring.Arc {
	if total, _ := b.size(); total <= 2*n+1 {
		return ring.Arc{From: pos, To: pos}
	}
	return ring.Arc{From: b.nth(pos, -1, n) - 1, To: b.nth(pos, 1, n)}
}

// nth returns the place of the baseline's nth member from pos, one way round, or of the last that there is.
func (b *baseline) nth(pos ring.Position, step, n int) (at ring.Position) {
	at, count, first := pos, len(b.seats), b.search(pos)+min(step, 0)
	for i := 0; i < count && n > 0; i++ {
		if st := &b.seats[(first+i*step+count)%count]; st.counts && st.Pos != pos {
			at, n = st.Pos, n-1
		}
	}
	return at
}

// size counts the baseline's members, and those of them that are in the table.
func (b *baseline) size() (total, live int) {
	for i := range b.seats {
		total, live = total+btoi(b.seats[i].counts), live+btoi(b.seats[i].counts && b.seats[i].live)
	}
	return total, live
}

// lopsided reports whether a sparse table has lost most of the baseline to one side of a place. The two
// sides may differ much in number, so a peer right at a cut along the ring could otherwise be Whole.
func (b *baseline) lopsided(at ring.Position) bool {
	if b.wholeArc.From == b.wholeArc.To {
		return false
	}
	for _, half := range [...]ring.Arc{{From: b.wholeArc.From, To: at}, {From: at, To: b.wholeArc.To}} {
		lead := 0
		for st := range b.within(half) {
			if st.counts && b.arc.Contains(st.Pos) {
				lead += btoi(st.live) - btoi(!st.live)
			}
		}
		if lead < 0 {
			return true
		}
	}
	return false
}

// sketch has a bit for the place of each member of a small baseline. Two differ in no more bits than members.
func (b *baseline) sketch() uint64 { return b.sketchOf(func(st *seat) bool { return st.counts }) }

func (b *baseline) sketchOf(which func(*seat) bool) (places uint64) {
	total := 0
	for i := range b.seats {
		has := btoi(which(&b.seats[i]))
		if total += has; total > 64 {
			return 0
		}
		places |= uint64(has) << (b.seats[i].Pos % 64)
	}
	return places
}

// Knows reports whether a member is in the table or has lately been.
func (s *State) Knows(m Member) bool { return s.find(m) != nil }

// Voters yields the other members of the baseline and of the table.
func (s *State) Voters() iter.Seq[Member] {
	return func(yield func(Member) bool) {
		for i := range s.seats {
			if st := &s.seats[i]; st.listed && st.ID != s.self.ID && !yield(st.Member) {
				return
			}
		}
	}
}

// Alone reports whether there is no other voter.
func (s *State) Alone() bool {
	for range s.Voters() {
		return false
	}
	return true
}

// changing reports whether enough of the baseline is entering or leaving to sway a census.
func (b *baseline) changing() bool {
	total, live := b.size()
	entering := 0
	for i := range b.seats {
		entering += btoi(b.seats[i].live && !b.seats[i].counts)
	}
	return 32*entering > total || 8*(total-live) > total
}

// Absentee is a member that has left the table.
type Absentee struct {
	Member
	// Until is the latest Unix time at which it may have stored for some side.
	Until int64
	// Stale says that this peer has been on no side with it since the time asked about, and only had it in an old table.
	Stale bool
}

// shareSide notes that the peer may be part of a side, and so may all in its table.
func (b *baseline) shareSide(now Time) {
	for i := range b.seats {
		if st := &b.seats[i]; st.live {
			st.sharedAt = max(st.sharedAt, now.Unix)
		}
	}
}

// Roll is the members on an arc, in ring order.
type Roll struct {
	Members []Member
	// Absent has the Retired too, if they may have stored since the time asked about.
	Absent  []Absentee
	Retired []Member
	// Whole says that the table holds the whole ring. Otherwise Members stop at its edge.
	Whole bool
}

// Roll returns who is on an arc, and who has left it and may have stored since a Unix time.
func (s *State) Roll(arc ring.Arc, since int64, now Time) Roll {
	roll := Roll{Whole: s.arc.From == s.arc.To}
	for st := range s.within(arc) {
		if st.retired() {
			roll.Retired = append(roll.Retired, st.Member)
		}
		switch until := st.mayHaveStoredUntil(now); {
		case st.live && !roll.Whole && !(ring.Arc{From: arc.From, To: s.arc.To}).Contains(st.Pos):
		case st.live:
			roll.Members = append(roll.Members, st.Member)
		case st.ID != s.self.ID && until >= since:
			roll.Absent = append(roll.Absent, Absentee{st.Member, until, st.sharedAt < since})
		}
	}
	for _, l := range s.lost {
		m, until := l.member(), max(l.LeftAt, l.StoredUntil)
		if since != 0 && until >= since && arc.Contains(m.Pos) && s.find(m) == nil {
			roll.Absent = append(roll.Absent, Absentee{Member: m, Until: until})
		}
	}
	return roll
}

// String describes the baseline for a log.
func (s *State) String() string {
	total, live := s.size()
	struck := 0
	for i := range s.seats {
		struck += btoi(s.seats[i].struck)
	}
	return fmt.Sprintf("%d, of which %d live and %d struck; enrolled %t, breaks %d", total, live, struck, !s.Borrows(), s.breaks)
}

func (b *baseline) enter(st *seat, now Time) {
	if !st.counts || st.struck {
		b.changes++
		st.counts, st.struck, st.guest, st.seatedAt = true, false, false, now.Running
	}
}

func (b *baseline) strike(st *seat) {
	if !st.struck {
		b.changes++
		st.struck, st.struckIn = true, b.changes
	}
}

func (b *baseline) drop(st *seat, at Time) {
	b.changes++
	st.live, st.listed, st.counts, st.struck, st.guest, st.left = false, false, false, false, false, at
}

// listed counts the listed members, and those of them that are not struck.
func (b *baseline) listed() (all, unstruck int) {
	for i := range b.seats {
		all, unstruck = all+btoi(b.seats[i].listed), unstruck+btoi(b.seats[i].listed && !b.seats[i].struck)
	}
	return all, unstruck
}

// Saw notes that a member has just spoken to this peer.
func (s *State) Saw(m Member, now time.Duration) {
	if st := s.find(m); st != nil {
		st.seenAt = now
	}
}

// tidy forgets what lies outside the table, and dropped members that no roll call will ask for.
func (s *State) tidy(now Time) {
	near := s.around(s.self.Pos, memoryRanks)
	s.wholeArc = s.arc
	s.seats = slices.DeleteFunc(s.seats, func(st seat) bool {
		if !st.listed && near.Contains(st.Pos) && st.longGone(now) {
			s.noteLost(&st, now)
		}
		return !s.arc.Contains(st.Pos) || !st.listed && (!near.Contains(st.Pos) || st.longGone(now))
	})
	s.forgetReturned(now)
}
