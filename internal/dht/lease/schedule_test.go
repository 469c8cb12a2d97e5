package lease

import (
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// These tests play the faults of model/lease.pml against the real State, with sets of five, clocks
// and many writes. Data moves only when a report is used, which is the least that callers promise.

const (
	simPeers = 8
	// roundTime is quorum.AnswerLife, within which the acknowledgements of one write fall.
	roundTime = 4 * time.Second
)

var candidateSets = []Set{oldSet, newSet, setOf(2, 3, 4, 5, 6), farSet, setOf(0, 2, 4, 5, 7), setOf(0, 1, 5, 6, 7)}

// disk is what a peer keeps. writes has a bit for each write, and is replaced rather than changed.
type disk struct {
	State
	writes *big.Int
}

type simPeer struct {
	disk
	index  int
	backup disk
	// A peer does nothing before upAt, and talks only to those on its side.
	upAt  time.Duration
	side  int
	heard map[int]poll
}

// poll goes out at asked, reads the other's disk at some later step, and returns at a third.
type poll struct {
	from, to int
	asked    time.Duration
	read     *disk
}

type simulation struct {
	rng   *rand.Rand
	now   time.Duration
	peers [simPeers]simPeer
	polls []poll
	// rename is State.Rename, or a broken one.
	rename func(State, Set, time.Duration) State

	// savedAt has an element for each write, which is 0 unless it was saved. The last is under way.
	savedAt    []time.Duration
	writeBegan time.Duration
	acks       map[int]Name

	// lacked describes the first wrong answer, and answered counts those that could have been wrong.
	lacked   string
	answered int
}

func newSimulation(seed uint64) *simulation {
	s := &simulation{rng: rand.New(rand.NewPCG(seed, 0)), now: time.Hour, rename: State.Rename}
	for i := range s.peers {
		state := State{Named: oldSet, Since: s.now, History: History{Proven: true, Active: true}}
		if oldSet.Has(idOf(i)) {
			state = Founded(oldSet)
		}
		d := disk{state, new(big.Int)}
		s.peers[i] = simPeer{index: i, disk: d, backup: d, heard: map[int]poll{}}
	}
	return s
}

func (s *simulation) up(i int) bool { return s.now >= s.peers[i].upAt }

// run lets peers poll, renew and acknowledge for a while. Now and then it lets fault loose on one.
func (s *simulation) run(span time.Duration, fault func(p *simPeer)) {
	for end := s.now + span; s.now < end; s.now += time.Duration(1 + s.rng.Int64N(int64(40*time.Millisecond))) {
		i := s.rng.IntN(simPeers)
		switch n := s.rng.IntN(100); {
		case !s.up(i):
		case n < 20:
			s.polls = append(s.polls, poll{from: i, to: (i + 1 + s.rng.IntN(simPeers-1)) % simPeers, asked: s.now})
		case n < 75:
			s.advancePoll()
		case n < 85:
			s.renew(i, 0)
		case n < 96:
			s.offerWrite(i)
		case fault != nil:
			fault(&s.peers[i])
		}
	}
}

func (s *simulation) advancePoll() {
	if len(s.polls) == 0 {
		return
	}
	n := s.rng.IntN(len(s.polls))
	p := &s.polls[n]
	from, to := &s.peers[p.from], &s.peers[p.to]
	if p.read == nil && s.up(p.to) && from.side == to.side {
		p.read = new(to.disk)
		return
	}
	if p.read != nil && p.asked >= from.upAt && p.asked > from.heard[p.to].asked {
		from.heard[p.to] = *p
	}
	s.polls = slices.Delete(s.polls, n, n+1)
}

// reportsOf returns the polls that name a peer's own set, and its writes together with theirs.
func (s *simulation) reportsOf(p *simPeer) (reports []Report, writes *big.Int) {
	writes = new(big.Int).Set(p.writes)
	for _, from := range slices.Sorted(maps.Keys(p.heard)) {
		if heard := p.heard[from]; heard.read.Named.Same(p.Named) && s.now-heard.asked < Term {
			reports = append(reports, Report{From: idOf(from), Asked: heard.asked, History: heard.read.History})
			writes.Or(writes, heard.read.writes)
		}
	}
	return reports, writes
}

func (s *simulation) renew(i int, stuck time.Duration) bool {
	p := &s.peers[i]
	reports, writes := s.reportsOf(p)
	state, ok := p.Renew(Self{ID: idOf(i)}, reports, s.now, stuck)
	if !ok {
		return false
	}
	p.disk = disk{state, writes}
	if p.Named.Has(idOf(i)) && p.DoubtUntil == 0 {
		s.answered++
		for w, at := range s.savedAt {
			if at != 0 && at < p.AsOf && p.writes.Bit(w) == 0 && s.lacked == "" {
				s.lacked = fmt.Sprintf("at %v peer %d answers as of %v, without write %d of %v", s.now, i, p.AsOf, w, at)
			}
		}
	}
	return true
}

func (s *simulation) offerWrite(i int) {
	if s.now-s.writeBegan > roundTime {
		s.savedAt, s.writeBegan, s.acks = append(s.savedAt, 0), s.now, map[int]Name{}
	}
	p, w := &s.peers[i], len(s.savedAt)-1
	if s.savedAt[w] != 0 || !p.Named.Has(idOf(i)) || !p.Fresh(s.now) || !p.Settled() {
		return
	}
	p.writes, s.acks[i] = new(big.Int).SetBit(p.writes, w, 1), p.Named.Name()
	agreeing := 0
	for _, name := range s.acks {
		if name == s.acks[i] {
			agreeing++
		}
	}
	if agreeing >= ring.Quorum {
		s.savedAt[w] = s.now
	}
}

func (s *simulation) saved() int {
	return len(slices.DeleteFunc(slices.Clone(s.savedAt), func(at time.Duration) bool { return at == 0 }))
}

// disagree cuts the peers in two at random, again and again. Each side drifts towards a set of its own.
func (s *simulation) disagree(also func(p *simPeer)) {
	for range 12 {
		favourites, share := [2]Set{s.anySet(), s.anySet()}, s.rng.Float64()/2
		for i := range s.peers {
			if s.peers[i].side = 0; s.rng.Float64() < share {
				s.peers[i].side = 1
			}
		}
		s.run(time.Duration(s.rng.Int64N(int64(40*time.Second))), func(p *simPeer) {
			switch n := s.rng.IntN(20); {
			case n == 0:
				p.State = s.rename(p.State, s.anySet(), s.now)
			case n == 1 && also != nil && s.rng.IntN(3) == 0:
				also(p)
			default:
				p.State = s.rename(p.State, favourites[p.side], s.now)
			}
		})
	}
}

func (s *simulation) anySet() Set { return candidateSets[s.rng.IntN(len(candidateSets))] }

func (s *simulation) agreeOn(named Set) {
	for i := range s.peers {
		if p := &s.peers[i]; s.up(i) {
			p.side, p.State = 0, s.rename(p.State, named, s.now)
		}
	}
}

// insist is what a peer does after Patience without a renewal, if no fellow names another set.
func (s *simulation) insist(p *simPeer) {
	stuck := []time.Duration{Patience, Suspicion}[s.now%2]
	if p.Settled() || s.renew(p.index, stuck) {
		return
	}
	reports, writes := s.reportsOf(p)
	if state, ok := p.Reform(Self{ID: idOf(p.index)}, reports, noon, stuck); ok {
		p.disk = disk{state, writes}
	}
}

// restart takes no time, so the peer's earlier reports and acknowledgements may still count.
func (s *simulation) restart(p *simPeer, from disk) {
	p.disk, p.upAt, p.heard = disk{from.Restarted(s.now + roundTime), from.writes}, s.now, map[int]poll{}
}

// expectRecovery demands that in calm all replicas come to answer unflagged, and that none ever lacked a write.
func (s *simulation) expectRecovery(t *testing.T, seed uint64) {
	t.Helper()
	named := s.anySet()
	s.agreeOn(named)
	s.run(Patience, nil)
	s.run(2*time.Minute, s.insist)
	if s.lacked != "" {
		t.Fatalf("seed %d: %s", seed, s.lacked)
	}
	for i, p := range s.peers {
		if named.Has(idOf(i)) && (s.now-p.AsOf > time.Minute || !p.Settled() || p.DoubtUntil != 0) {
			t.Fatalf("seed %d: peer %d is stuck at %+v", seed, i, p.State)
		}
	}
	if s.saved() == 0 || s.answered == 0 {
		t.Fatalf("seed %d saved %d writes and checked %d answers", seed, s.saved(), s.answered)
	}
}

const schedules = 60

func TestNoAnswerLacksAWriteWhileViewsDisagree(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(schedules) {
		s := newSimulation(seed)
		s.disagree(nil)
		s.expectRecovery(t, seed)
	}
}

func TestNoAnswerLacksAWriteThroughRestartsAndAnOldDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(schedules) {
		s := newSimulation(seed)
		unlucky := &s.peers[s.rng.IntN(simPeers)]
		s.disagree(func(p *simPeer) {
			switch {
			case s.rng.IntN(3) == 0:
				p.backup = p.disk
			case p == unlucky:
				s.restart(p, p.backup)
			default:
				s.restart(p, p.disk)
			}
		})
		s.expectRecovery(t, seed)
	}
}

func TestAnswersAreFlaggedFromAReformingUntilTheLostReturn(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(schedules) {
		s := newSimulation(seed)
		s.run(20*time.Second, nil)
		lost := s.peers[:3]
		for i := range lost {
			lost[i].upAt = s.now + 24*time.Hour
		}
		s.agreeOn(farSet)
		s.run(Patience, nil)
		before := s.saved()
		s.run(time.Minute, s.insist)
		if s.saved() == before || s.peers[4].DoubtUntil == 0 {
			t.Fatalf("seed %d: %d writes since the loss, and a survivor is at %+v", seed, s.saved()-before, s.peers[4].State)
		}

		// The lost learn of their eviction before anything else. Then views may go back and forth.
		for i := range lost {
			lost[i].upAt, lost[i].State = s.now, lost[i].Rename(farSet, s.now)
			if s.rng.IntN(2) == 0 {
				s.restart(&lost[i], lost[i].disk)
			}
		}
		s.disagree(nil)
		s.expectRecovery(t, seed)
	}
}

func TestTheSchedulesCatchAPeerThatForgetsItsSets(t *testing.T) {
	for seed := range uint64(schedules) {
		s := newSimulation(seed)
		s.rename = func(state State, named Set, now time.Duration) State {
			state = state.Rename(named, now)
			state.Open = nil
			return state
		}
		if s.disagree(nil); s.lacked != "" {
			return
		}
	}
	t.Error("no schedule gave a wrong answer")
}
