package standing

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// To the others a stop is the same as a cut, and they bear only so many at a time. So a peer whose stop would be one too
// many runs on until they have dropped those before it. That changes no rule, since a peer may run for as long as it likes.
// Nor does it leave with one of a range's last copies, however long the others take to copy that.

// StopPatience bounds the wait for a drop. It outlasts an eviction, and the votes that the evicted were last given.
const StopPatience = 5 * Term / 2

// floor returns the least baseline that is still Whole, with a vote to spare, without a fifth of a network's members.
func floor(members int) int {
	least := ring.Quorum
	for !spares(least-members/5, least) {
		least++
	}
	return least
}

// peak is the largest that the table has lately been, and the running time until which it was.
type peak struct {
	members int
	at      time.Duration
}

// with returns the peak, given that the table has had some members until now. One run of stops shares a peak.
func (p peak) with(members int, now Time) peak {
	if members >= p.members || now.Running-p.at > 4*StopPatience {
		return peak{members, now.Running}
	}
	return p
}

func (b *baseline) live() (n int) {
	for i := range b.seats {
		n += btoi(b.seats[i].live)
	}
	return n
}

// Duties are what the others count on a peer for.
type Duties struct {
	// Sets are those of which it is a member, and that some peer has yet to retire.
	Sets [][]peerid.Peer
	// Copies has, for each range that it holds, the others that are known to hold all of it.
	Copies [][]peerid.ID
	// Reported is Copies by the others' last word, which a cut does not end as it does a lease.
	// Where the peer has heard nothing in this run, it has the holders of its sets.
	Reported [][]peerid.ID
}

// Farewell is a census by which a stopping peer finds out whether the others can spare it.
type Farewell struct {
	// Census has the peer among its silent voters, and likewise those who began to stop before it.
	*Census
	// HasHeld says that an earlier round has found members that stay, and that were to copy from this peer.
	HasHeld bool
	self    Member
	// since is when it began to stop.
	since  int64
	level  Level
	duties Duties
	// members has the peers that are in the table.
	members map[peerid.ID]bool
	// peak is the table's, and stopping has the voters that are stopping too.
	peak     int
	stopping map[peerid.ID]bool
	// earlier has the voters that have not spoken since the latest member came.
	earlier map[peerid.ID]bool
	// neighbours are the members that would tell this peer of their stops, and whether they have.
	neighbours map[peerid.ID]bool
	// former are those of them that had left the table before this peer's start.
	former map[peerid.ID]bool
}

// BeginFarewell notes that the peer has been stopping since a Unix time in milliseconds.
// It asks its neighbours and the members of its sets first.
func (s *State) BeginFarewell(since int64, duties Duties, now Time, rng *rand.Rand) *Farewell {
	s.stopping = since
	listed, _ := s.listed()
	counted, _ := s.size()
	c := &Census{began: now, lead: doubtLead, sparse: s.arc.From != s.arc.To, listed: listed, counted: counted, sketch: s.sketch()}
	first, neighbours, former := slices.Concat(duties.Sets...), map[peerid.ID]bool{}, map[peerid.ID]bool{}
	for st := range s.within(s.around(s.self.Pos, quickSample/2)) {
		if st.listed && st.ID != s.self.ID {
			first, neighbours[st.ID] = append(first, st.Peer), neighbours[st.ID] || st.hasLeft()
			former[st.ID] = st.left.Elapsed == 0 && s.Misses(st.ID)
		}
	}
	s.draw(c, first, fullSample, rng)
	own, members := cmp.Or(s.find(s.self), &seat{}), map[peerid.ID]bool{}
	for i := range c.voters {
		// A newcomer has just seated everyone, and knows only of those who came after it that they are new.
		v := &c.voters[i]
		v.spared, v.fresh = v.gone, v.fresh && s.find(v.Member).cameAt > own.cameAt
		members[v.ID] = members[v.ID] || s.find(v.Member).live
	}
	if own.listed {
		c.voters, c.opening = slices.Insert(c.voters, 0, voter{Member: s.self, counts: own.counts, spared: true}), c.opening+1
	}
	c.opening = max(c.opening, quickSample)
	level, _ := s.At(now.Elapsed)
	members[s.self.ID] = own.live
	return &Farewell{
		Census: c, self: s.self, since: since, level: level, duties: duties, members: members,
		peak: s.peak.with(s.live(), now).members, stopping: map[peerid.ID]bool{}, earlier: s.quietSinceLatestCame(),
		neighbours: neighbours, former: former,
	}
}

// NoteFarewell notes that a member is about to stop.
func (s *State) NoteFarewell(of Member, now Time) {
	if st := s.find(of); st != nil {
		st.farewellAt = now.Elapsed
	}
	if of == s.caller {
		s.calledAt = 0
	}
}

// hasLeft reports whether the member's silence is explained. One that waits to stop says farewell again and again.
func (st *seat) hasLeft() bool {
	return st.forGood || st.farewellAt != 0 && st.seenAt-st.farewellAt < Term
}

// MostAreStopping reports whether this peer and those that have lately said farewell leave no majority.
func (s *State) MostAreStopping(now Time) bool {
	listed, _ := s.listed()
	staying := 0
	for i := range s.seats {
		st := &s.seats[i]
		stops := st.ID == s.self.ID || st.farewellAt != 0 && now.Elapsed-st.farewellAt < StopPatience
		staying += btoi(st.listed && !stops)
	}
	return judge(staying, listed) == CutOff
}

// Judge gives a farewell's verdict. A newcomer that is preparing to join is none of its voters, but shows that the
// network is not being shut down. The others may be able to spare this peer once that has joined.
func (s *State) Judge(f *Farewell, now Time) Verdict {
	hasCalled := s.calledAt != 0 && now.Elapsed-s.calledAt < lately
	isVoter := slices.ContainsFunc(f.voters, func(v voter) bool { return v.Member == s.caller })
	verdict := f.Verdict()
	if verdict == InVain && f.level == Whole && hasCalled && !isVoter {
		return Needed
	}
	return verdict
}

// EndFarewell notes that the peer is no longer stopping.
func (s *State) EndFarewell() { s.stopping = 0 }

func (s *State) quietSinceLatestCame() map[peerid.ID]bool {
	var latest time.Duration
	for i := range s.seats {
		latest = max(latest, s.seats[i].cameAt)
	}
	quiet := map[peerid.ID]bool{}
	for i := range s.seats {
		if st := &s.seats[i]; st.ID != s.self.ID && max(st.seenAt, st.cameAt) < latest {
			quiet[st.ID] = true
		}
	}
	return quiet
}

// Hear takes a vote. A peer that has stopped storing gives an empty one.
func (f *Farewell) Hear(from peerid.Peer, vote Vote) {
	if vote == (Vote{}) {
		return
	}
	if vote.Stopping != 0 {
		f.stopping[from.ID] = true
	}
	if vote.Stopping == 0 || cmp.Or(cmp.Compare(vote.Stopping, f.since), bytes.Compare(from.ID[:], f.self.ID[:])) > 0 {
		f.Census.Hear(from, vote)
	}
}

// Verdict is what a farewell tells the peer to do.
type Verdict uint8

// The verdicts.
const (
	// Spared says that the others can do without it.
	Spared Verdict = iota
	// Needed says that they can once they have dropped those who stopped before it.
	Needed
	// InVain says that it should not wait for that.
	InVain
	// Holding says that it has one of a range's last copies, which members that stay can take over.
	Holding
	// Stranded says that it has such a copy, and is cut off from members that may be running.
	Stranded
)

// Decided reports whether a sample shows the peer spared. In a small network any one voter may have more to say.
func (f *Farewell) Decided() bool {
	return f.shows(f.Answers(), f.asked) && judge(f.Answers(), f.peakShare()) == Whole &&
		f.bearable() && !f.HasLastCopies()
}

// Verdict judges by the votes so far.
func (f *Farewell) Verdict() Verdict {
	switch {
	case f.mustHandOn():
		return Holding
	case f.stranded():
		return Stranded
	case f.level != Whole || !f.members[f.self.ID]:
		return InVain
	}
	verdict := f.verdictOnSeat()
	if verdict == Spared && f.HasLastCopies() && f.others(func(v *voter) bool { return v.Full }) > 0 {
		return InVain
	}
	return verdict
}

func (f *Farewell) stays(v *voter) bool { return v.heard && !f.stopping[v.ID] }

// running counts those who have answered, stopping or not, and this peer.
func (f *Farewell) running() int { return f.others(f.stays) + len(f.stopping) + 1 }

// HasLastCopies reports whether fewer than a quorum of whole copies of some range will outlast this peer's.
func (f *Farewell) HasLastCopies() bool {
	short := func(holders []peerid.ID) bool { return f.outlasting(holders) < ring.Quorum }
	return slices.ContainsFunc(f.duties.Copies, short)
}

// HasOnlyCopy reports whether no whole copy of some range is known to outlast this peer's.
func (f *Farewell) HasOnlyCopy() bool {
	return slices.ContainsFunc(f.duties.Copies, func(holders []peerid.ID) bool { return f.outlasting(holders) == 0 })
}

func (f *Farewell) outlasting(holders []peerid.ID) int {
	return f.others(func(v *voter) bool { return v.heard && slices.Contains(holders, v.ID) })
}

// mustHandOn reports whether some range is short of copies without this peer, and a member that stays could make one.
// Under the floor the whole network may be stopping, and would move all its data to the last few.
// Only the very last copy waits then.
func (f *Farewell) mustHandOn() bool {
	needed := ring.Quorum
	if f.running() < floor(f.peakShare()) {
		needed = 1
	}
	return judge(f.running(), f.asked) != CutOff && slices.ContainsFunc(f.duties.Copies, func(holders []peerid.ID) bool {
		takes := func(v *voter) bool {
			return f.stays(v) && f.members[v.ID] && v.Level != CutOff && !v.Full && !slices.Contains(holders, v.ID)
		}
		return f.outlasting(holders) < needed && f.others(takes) > 0
	})
}

// stranded tells a cut from a network that has stopped, whose members have said farewell before they fell silent.
// In a cut the silent are taken to run on, with the copies that they last reported.
// A restart forgets the farewells, so nobody is waited for who had left by then.
func (f *Farewell) stranded() bool {
	heard := f.Heard()
	var silent []peerid.ID
	for id, left := range f.neighbours {
		if !left && !f.stopping[id] && !slices.ContainsFunc(heard, func(p peerid.Peer) bool { return p.ID == id }) {
			silent = append(silent, id)
		}
	}
	// Fewer than half are no side, and may have said farewell while this peer was off or asleep.
	share := 50
	if f.HasHeld {
		share = manyShare
	}
	isCut := judge(f.running(), f.asked) == CutOff && reaches(share, len(silent), len(f.neighbours)+1)
	return isCut && slices.ContainsFunc(f.duties.Reported, func(holders []peerid.ID) bool {
		beyond, takers := 0, 0
		for _, id := range silent {
			holds := slices.Contains(holders, id)
			beyond, takers = beyond+btoi(holds), takers+btoi(!holds && !f.former[id])
		}
		return f.outlasting(holders)+beyond < ring.Quorum && takers > 0
	})
}

// verdictOnSeat judges whether the others can do without the peer's votes.
//
// The first stops of a whole network look like those of a part, and its baseline must not follow them down to the last few.
// Any four in five that return must be a Whole share of it.
// So it is helped down to its floor, and no further.
func (f *Farewell) verdictOnSeat() Verdict {
	staying, running, least := f.others(f.stays), f.running(), floor(f.peakShare())
	// A small network bears two silent members, but cannot drop them. That stops it only if it goes on replacing machines.
	replacing := f.others(func(v *voter) bool { return !v.heard && f.earlier[v.ID] }) > 0
	jams := replacing && !spares(f.Answers(), f.asked) && spares(running, f.asked)
	if !jams {
		least = max(least, ring.Replicas)
	}
	helps := running >= least && judge(staying, least) != CutOff
	// The last that may wait leaves those after it a baseline with nobody missing. They do not overtake it.
	lags := func(v *voter) bool { return int(v.Counted) > f.counted }
	last := f.Answers() < least && (least < f.asked || f.others(lags) > 0)
	switch {
	case f.propsUpALongerList():
		return Needed
	case f.bearable() && (!helps || !last && !jams):
		return Spared
	case helps, f.awaitsDoubled():
		return Needed
	default:
		return InVain
	}
}

// propsUpALongerList reports whether a voter is Whole only with this peer, and can use it to drop silent members that
// this peer does not list. It misses nobody itself, so that takes no baseline below its own.
func (f *Farewell) propsUpALongerList() bool {
	return f.running() == f.listed && f.others(func(v *voter) bool {
		listed := int(max(v.Listed, v.Counted))
		return v.Level == Whole && listed > f.listed && judge(f.Answers(), listed) != Whole && spares(f.running(), listed)
	}) > 0
}

// awaitsDoubled reports whether the others would be Whole but for voters that may be doubled or have just returned.
// That passes within seconds while this peer runs on, and never once it has stopped.
func (f *Farewell) awaitsDoubled() bool {
	return judge(f.Answers(), f.asked) == Whole && f.others(func(v *voter) bool { return v.Returning }) > 0 &&
		!f.carries(func(v *voter) bool { return v.heard })
}

// peakShare is the part of the peak that those who were asked stand for.
func (f *Farewell) peakShare() int { return f.peak * f.asked / max(f.listed, 1) }

// bearable reports whether the others will be Whole without the peer, and each of its sets will have a majority.
func (f *Farewell) bearable() bool {
	heard := f.Heard()
	for _, set := range f.duties.Sets {
		left := 0
		for _, p := range set {
			left += btoi(slices.ContainsFunc(heard, func(v peerid.Peer) bool { return v.ID == p.ID }))
		}
		if 2*left <= len(set) {
			return false
		}
	}
	// A voter may have yet to drop those whom this peer has, or to seat those who make up for the silent.
	established := f.others(func(v *voter) bool { return v.heard && v.counts && !v.fresh })
	lacksShare := func(v *voter) bool {
		counted := int(v.Counted)
		differs := counted != f.counted || v.Sketch != f.sketch
		votes := min(established, counted-(f.listed-len(heard)))
		return v.Level == Whole && counted > 0 && differs && judge(max(votes, 0), counted) != Whole
	}
	return f.carries(func(v *voter) bool { return v.heard }) && (f.asked < f.listed || f.others(lacksShare) == 0)
}
