package lease

import (
	"flag"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// These stories play sets of nine voters against the real State. Most replicas of a set are cut off again and
// again, earlier sets come back, and the voters past the standbys keep no copy.

var stories = flag.Uint64("stories", 60, "the number of random stories of each kind")

const storyPeers = 14

// voter is a peer in a story. bare and writes are on its disk.
type voter struct {
	State
	bare   bool
	writes *big.Int
}

// heardVoter is a reply to a poll.
type heardVoter struct {
	voter
	asked time.Duration
}

type story struct {
	rng   *rand.Rand
	now   time.Duration
	peers [storyPeers]voter
	heard [storyPeers][storyPeers]heardVoter
	side  [storyPeers]int
	views [storyPeers]Set
	past  []Set
	// twist changes a report on its way, for a liar or a broken rule. entrust is State.Entrust, or a broken one.
	twist   func(from int, r *Report)
	entrust func(State, []Report) (State, bool)
	// reforms lets stuck sets re-form, which then save nothing, as in a large network. healed says that all are Whole.
	reforms, healed bool

	// savedAt has an element for each write, which is 0 unless it was saved. The last is under way.
	savedAt    []time.Duration
	writeBegan time.Duration
	acks       map[Name]map[int]bool

	lacked       string
	savedInDoubt int
	// pastGaps counts the writes that a peer in doubt was checked for, since they are newer than its gap.
	pastGaps int
}

func newStory(seed uint64) *story {
	s := &story{rng: rand.New(rand.NewPCG(seed, 9)), now: time.Hour, twist: func(int, *Report) {}, entrust: State.Entrust}
	first := s.viewOf(func(int) bool { return true })
	for i := range s.peers {
		state := State{Named: first, Since: s.now, History: History{Proven: true, Active: true}}
		if i < ring.Replicas {
			state = Founded(first)
		}
		s.peers[i], s.views[i] = voter{state, i >= ring.Replicas, new(big.Int)}, first
	}
	return s
}

func (s *story) wall(at time.Duration) time.Time { return noon.Add(at - time.Hour) }

// viewOf returns the first nine of those that are seen, filled up with others.
func (s *story) viewOf(seen func(int) bool) Set {
	var members, others []int
	for i := range storyPeers {
		if seen(i) {
			members = append(members, i)
		} else {
			others = append(others, i)
		}
	}
	view := setOf(append(members, others...)[:ring.Voters]...)
	s.past = append(s.past, view)
	return view
}

// regroup cuts the peers in two. Each side takes a view of its own, keeps its last, or goes back to an earlier one.
func (s *story) regroup() {
	last := s.views[s.rng.IntN(storyPeers)]
	s.side = [storyPeers]int{}
	if s.rng.IntN(3) == 0 {
		last = s.past[max(0, len(s.past)-1-s.rng.IntN(4))]
	}
	for _, rank := range s.rng.Perm(ring.Replicas)[:s.rng.IntN(4)|1] {
		s.side[last[rank].ID[0]] = 1
	}
	for _, rank := range s.rng.Perm(ring.Voters - ring.Replicas)[:s.rng.IntN(3)] {
		s.side[last[ring.Replicas+rank].ID[0]] = 1
	}
	views := [2]Set{s.viewOf(func(i int) bool { return s.side[i] == 0 && s.rng.IntN(12) > 0 }), last}
	if s.rng.IntN(4) == 0 {
		views[1] = s.viewOf(func(i int) bool { return s.side[i] == 1 || s.rng.IntN(2) == 0 })
	}
	for i := range s.views {
		if s.rng.IntN(20) > 0 {
			s.views[i] = views[s.side[i]]
		}
	}
}

func (s *story) run(span, stuck time.Duration, fault func(i int)) {
	for end := s.now + span; s.now < end; s.now += time.Duration(1 + s.rng.Int64N(int64(80*time.Millisecond))) {
		switch i, n := s.rng.IntN(storyPeers), s.rng.IntN(1000); {
		case n < 200:
			s.follow(i)
		case n < 500:
			s.poll(i)
		case n < 700:
			s.renew(i, stuck)
		case n < 997 || fault == nil:
			s.offerWrite(s.side[i])
		default:
			fault(i)
		}
	}
}

func (s *story) follow(i int) {
	p := &s.peers[i]
	p.State = p.Rename(s.views[i], s.now)
	p.bare = p.bare && !s.holds(i)
}

// holds reports whether a peer keeps a copy. Half of the standbys do.
func (s *story) holds(i int) bool {
	rank := s.peers[i].Named.Rank(idOf(i))
	return rank >= 0 && rank < ring.Replicas+2*(i%2)
}

func (s *story) poll(i int) {
	for j := range storyPeers {
		if j != i && s.side[i] == s.side[j] && s.rng.IntN(4) > 0 {
			s.heard[i][j] = heardVoter{s.peers[j], s.now}
		}
	}
}

// reportsOf returns the polls that name a peer's own set, and its writes together with those that it would copy.
func (s *story) reportsOf(i int) (reports []Report, writes *big.Int) {
	p := &s.peers[i]
	writes = new(big.Int).Set(p.writes)
	for j, h := range s.heard[i] {
		if h.asked == 0 || s.now-h.asked >= Term || !h.Named.Same(p.Named) {
			continue
		}
		r := Report{From: idOf(j), Asked: h.asked, History: h.History, Leased: h.Settled() && h.Fresh(h.asked)}
		if r.VoteOnly = h.bare && s.rng.IntN(3) > 0; !r.VoteOnly {
			writes.Or(writes, h.writes)
		}
		s.twist(j, &r)
		reports = append(reports, r)
	}
	return reports, writes
}

func (s *story) renew(i int, stuck time.Duration) {
	p := &s.peers[i]
	reports, writes := s.reportsOf(i)
	if !s.holds(i) || p.bare {
		if state, ok := s.entrust(p.State, reports); ok {
			p.State, p.bare = state, true
		}
		return
	}
	self := Self{ID: idOf(i), Wall: s.wall(s.now), Ousted: s.healed}
	state, ok := p.Renew(self, reports, s.now, stuck)
	if !ok && s.reforms && s.now-max(p.AsOf, p.Since) >= Patience {
		state, ok = p.Reform(self, reports, self.Wall, s.now-max(p.AsOf, p.Since))
	}
	if !ok {
		return
	}
	if p.State, p.writes = state, writes; p.Partial() && p.GapUntil() == 0 {
		return
	}
	// The dates are held to what the leases alone need, without the rest of Overhang.
	gapEnds := time.Unix(p.GapUntil(), 0).Add(Term - Overhang)
	for w, at := range s.savedAt {
		due := at != 0 && at < p.AsOf && s.wall(at).After(gapEnds)
		if s.pastGaps += btoi(due && p.Partial()); due && p.writes.Bit(w) == 0 && s.lacked == "" {
			s.lacked = fmt.Sprintf("at %v peer %d answers as of %v, without write %d of %v", s.now, i, p.AsOf, w, at)
		}
	}
}

func (s *story) offerWrite(side int) {
	if s.now-s.writeBegan > roundTime {
		s.savedAt, s.writeBegan, s.acks = append(s.savedAt, 0), s.now, map[Name]map[int]bool{}
	}
	w := len(s.savedAt) - 1
	for i := range s.peers {
		p := &s.peers[i]
		replicas := p.Named.Replicas()
		if s.savedAt[w] != 0 || s.side[i] != side || s.rng.IntN(6) > 0 || !replicas.Has(idOf(i)) || !p.Writable(s.now) {
			continue
		}
		if p.Reformed() {
			continue
		}
		name := replicas.Name()
		if s.acks[name] == nil {
			s.acks[name] = map[int]bool{}
		}
		p.writes, s.acks[name][i] = new(big.Int).SetBit(p.writes, w, 1), true
		if len(s.acks[name]) >= ring.Quorum {
			s.savedAt[w], s.savedInDoubt = s.now, s.savedInDoubt+btoi(p.Partial())
		}
	}
}

func (s *story) tell(fault func(i int)) {
	s.run(30*time.Second, 0, nil)
	for range 12 {
		s.regroup()
		span := time.Duration(s.rng.Int64N(int64(40*time.Second))) >> (2 * s.rng.IntN(2))
		s.run(span, []time.Duration{0, Grace, Patience}[s.rng.IntN(3)], fault)
	}
}

func (s *story) heal() {
	view := s.viewOf(func(int) bool { return true })
	for i := range s.peers {
		s.side[i], s.views[i] = 0, view
	}
	s.healed = true
}

// recovers heals the cut, and reports whether all replicas then come to save writes and to answer unflagged.
func (s *story) recovers() bool {
	s.heal()
	s.run(2*time.Minute, Grace, nil)
	return !slices.ContainsFunc(s.peers[:ring.Replicas], func(p voter) bool {
		return s.now-p.AsOf > time.Minute || !p.Settled() || p.Partial()
	})
}

func tellStories(t *testing.T, prepare func(s *story) (fault func(i int))) {
	t.Parallel()
	savedInDoubt, pastGaps := 0, 0
	for seed := range *stories {
		s := newStory(seed)
		s.tell(prepare(s))
		if recovered := s.recovers(); s.lacked != "" || !recovered {
			t.Fatalf("seed %d: recovered %t; %s", seed, recovered, s.lacked)
		}
		savedInDoubt, pastGaps = savedInDoubt+s.savedInDoubt, pastGaps+s.pastGaps
	}
	t.Logf("sets in doubt saved %d writes, and were checked past their gaps %d times", savedInDoubt, pastGaps)
	if savedInDoubt == 0 || pastGaps == 0 {
		t.Fail()
	}
}

func TestVotersGoOnWithoutMostReplicasAndNoAnswerIsWrong(t *testing.T) {
	long.Test(t)
	tellStories(t, func(*story) func(int) { return nil })
}

func TestVotersBearRestartsAndAnOldDisk(t *testing.T) {
	long.Test(t)
	tellStories(t, func(s *story) func(int) {
		unlucky := s.rng.IntN(ring.Voters)
		backup := s.peers[unlucky]
		return func(i int) {
			switch s.rng.IntN(4) {
			case 0:
				backup = s.peers[unlucky]
				return
			case 1:
				i, s.peers[unlucky] = unlucky, backup
			}
			s.peers[i].State, s.heard[i] = s.peers[i].Restarted(s.now+roundTime), [storyPeers]heardVoter{}
		}
	})
}

func TestAVoterThatInventsSetsLeavesNoDoubt(t *testing.T) {
	long.Test(t)
	tellStories(t, func(s *story) func(int) {
		liar := s.rng.IntN(ring.Voters)
		// The living can close this set, and nobody can copy it.
		invented := setOf(20, 21, 22, 0, 1, 2, 3, 4, 5)[:ring.Voters]
		s.twist = func(from int, r *Report) {
			switch lie := s.rng.IntN(3); {
			case from != liar:
			case lie == 0:
				r.Open = union(r.Open, invented)
			case lie == 1:
				r.Owed, r.DoubtUntil = union(r.Owed, invented.Replicas()), noon.Add(DoubtLasts).Unix()
			}
		}
		return nil
	})
}

// At the heal, voters restart, and the stand-ins that are pushed out forget the range.
func TestAReformedSetSavesAgainOnceItsVotersAnswer(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range *stories {
		s := newStory(seed)
		s.reforms = true
		s.tell(nil)
		s.heal()
		anchored := slices.ContainsFunc(s.peers[:ring.Voters], func(p voter) bool { return p.Rooted })
		for i := range s.peers {
			p := &s.peers[i]
			if s.heard[i] = [storyPeers]heardVoter{}; i >= ring.Voters && anchored {
				p.State, p.bare = State{Named: s.views[i], Since: math.MaxInt64 / 2}, true
			} else if s.rng.IntN(3) == 0 {
				p.State = p.Restarted(s.now + roundTime)
			}
		}
		s.run(time.Minute, Grace, nil)
		if last := slices.Max(s.savedAt); s.now-last > 2*roundTime || s.lacked != "" {
			t.Errorf("seed %d: the last write was saved %v ago; %s", seed, s.now-last, s.lacked)
		}
	}
}

func TestTheStoriesCatchEachBrokenRule(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, breakRule := range map[string]func(*story){
		"debts are not passed on": func(s *story) {
			s.twist = func(_ int, r *Report) { r.Owed, r.DoubtUntil = nil, 0 }
		},
		"dates do not travel with debts": func(s *story) {
			s.twist = func(_ int, r *Report) { r.Gaps.Doubt = min(r.Gaps.Doubt, 1) }
		},
		"every open set passes for long left": func(s *story) {
			s.twist = func(_ int, r *Report) { r.Left = make([]time.Duration, len(r.Open)) }
		},
		"voters forget their sets at once": func(s *story) {
			s.entrust = func(state State, _ []Report) (State, bool) {
				state.History = History{Informed: true, Proven: true, Active: true}
				return state, true
			}
		},
	} {
		caught := false
		for seed := uint64(0); seed < 2000 && !caught; seed++ {
			s := newStory(seed)
			breakRule(s)
			if s.tell(nil); s.lacked != "" {
				caught = true
				t.Logf("%s: story %d", name, seed)
			}
		}
		if !caught {
			t.Errorf("no story gave a wrong answer when %s", name)
		}
	}
}
