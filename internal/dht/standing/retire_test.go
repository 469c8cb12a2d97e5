package standing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// loseMost returns a network of 20 in which only some are left, and are cut off.
func loseMost(t *testing.T, left int) (w *world, survivors, dead []*peer) {
	w = newWorld(t, 20, 1)
	survivors, dead = w.peers[:left], w.peers[left:]
	nap(dead, true)
	w.run(time.Minute)
	w.expect(CutOff, survivors...)
	return w, survivors, dead
}

func TestAMinorityGoesOnOnceItIsTold(t *testing.T) {
	for _, left := range []int{1, 2, 3, 5, 10} {
		t.Run(fmt.Sprint(left), func(t *testing.T) {
			w, survivors, dead := loseMost(t, left)
			tell(survivors[:left/2], dead)
			w.run(2 * time.Minute)
			w.expect(CutOff, survivors...)
			w.expectBaseline(20, survivors...)

			w.restart(survivors[0])
			tell(survivors[left/2:], dead)
			w.run(30 * time.Second)
			w.expect(Whole, survivors...)
			w.expectBaseline(left, survivors...)

			nap(dead, false)
			w.run(time.Minute)
			w.expectOneNetwork()
		})
	}
}

// The dead may have helped the one that is out of reach to drop the survivors.
func TestAMinorityMustRetireEveryoneThatItMisses(t *testing.T) {
	w, survivors, dead := loseMost(t, 7)
	tell(survivors, dead[1:])
	w.run(2 * time.Minute)
	w.expect(CutOff, survivors...)
}

// Only those near a dropped member remember it, so only they can be told.
func TestDroppedMembersAreRetiredAmongMoreThanRememberThem(t *testing.T) {
	long.Test(t)
	w := foundWorld(t, 1, 1)
	for range 530 {
		w.add(New)
	}
	saved := Saved{WholeAt: w.now.Unix, Enrolled: 1}
	for _, p := range w.ring {
		saved.Seats = append(saved.Seats, SavedSeat{Peer: p.self.Peer})
	}
	dead, rest := w.ring[:5], w.ring[5:]
	for _, p := range rest {
		p.disk = saved
		for _, q := range rest {
			p.table[q] = true
		}
		w.restart(p)
	}
	nap(dead, true)
	vote := func(rounds int) {
		for range rounds {
			w.skip(round)
			w.census(rest...)
		}
	}
	vote(8)
	w.expectBaseline(len(rest), rest...)
	tell(rest[:memoryRanks/2], dead)
	if vote(2); rest[0].IsRetired(dead[0].self) {
		t.Error("the word of a quarter has carried")
	}
	tell(rest, dead)
	if vote(3); !rest[0].IsRetired(dead[0].self) {
		t.Error("the word of all has not carried")
	}
}

func TestAWordLapsesWhenItsMemberReturns(t *testing.T) {
	w, survivors, away := loseMost(t, 3)
	tell(survivors[:1], away)
	nap(away, false)
	w.run(time.Minute)

	w.cut(survivors)
	w.run(time.Minute)
	tell(survivors[1:2], away)
	w.run(time.Minute)
	w.expect(CutOff, survivors...)
}

func TestNoWordRetiresAMemberThatAnswers(t *testing.T) {
	w := newWorld(t, 9, 1)
	for range 30 {
		tell(w.peers[1:], w.peers[:1])
		w.run(time.Second)
		w.expectOneNetwork()
	}
}

func TestBorrowersWhoseLendersAreRetiredTakeABaseline(t *testing.T) {
	w, survivors, dead := loseMost(t, 4)
	makeReturning(survivors)
	tell(survivors, dead)
	w.run(time.Minute)
	w.expect(Whole, survivors...)
	w.expectBaseline(4, survivors...)
}

func TestOnlyOneOfAPairTakesTheOthersLeave(t *testing.T) {
	w := newWorld(t, 2, 1)
	first, second := w.peers[0], w.peers[1]
	for _, pair := range [][2]*peer{{first, second}, {second, first}} {
		pair[0].stopping = 1
		pair[1].TakeLeave(pair[0].self, w.now)
	}
	w.cut(slices.Clone(w.peers[:1]))
	w.run(time.Minute)
	w.expect(CutOff, first)
	w.expect(Whole, second)
}

func TestSurvivorsNeedNoWordOnAMemberThatTheyNeverKnew(t *testing.T) {
	w, survivors, dead := loseMost(t, 4)
	for _, p := range survivors[1:] {
		w.evict(p, dead[0])
		p.seats = slices.DeleteFunc(p.seats, func(st seat) bool { return st.ID == dead[0].self.ID })
	}
	makeReturning(survivors[1:])
	tell(survivors, dead)
	w.run(time.Minute)
	w.expect(Whole, survivors...)
}

// lostAmongMany returns 600 members in ring order, who have all evicted the one just before the first.
func lostAmongMany(t *testing.T) (w *world, rest, dead []*peer) {
	w = foundWorld(t, 1, 1)
	for range 600 {
		w.add(Found)
	}
	rest, dead = w.ring[1:], w.ring[:1]
	for _, p := range rest {
		w.admit(p, w.peers...)
		for i := range p.seats {
			p.enter(&p.seats[i], w.now)
		}
		p.grant(Whole, w.now, w.now.Elapsed+Term)
	}
	nap(dead, true)
	for _, p := range rest {
		w.evict(p, dead...)
	}
	return w, rest, dead
}

func TestMostOfThoseWhoRememberAMemberRetireIt(t *testing.T) {
	long.Test(t)
	for name, story := range map[string]struct {
		told             int
		dropped, retired bool
	}{
		"everybody":                   {600, true, true},
		"most of the near":            {600 - memoryRanks + 1, true, true},
		"half of the near":            {600 - memoryRanks, true, false},
		"a minority, while it counts": {300, false, false},
		"a majority, while it counts": {301, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			w, rest, dead := lostAmongMany(t)
			if story.dropped {
				w.dropEverywhere(rest, dead[0])
			}
			tell(rest[:story.told], dead)
			if got := rest[0].Retire(w.wordsOf(rest[1:]), w.now); len(got) != btoi(story.retired) {
				t.Fatalf("%d are retired", len(got))
			}
		})
	}
}

func TestTheNearAloneRetireNoMemberThatCounts(t *testing.T) {
	w, rest, dead := lostAmongMany(t)
	tell(slices.Concat(rest[:memoryRanks], rest[600-memoryRanks:]), dead)
	if got := rest[0].Retire(w.wordsOf(rest[1:]), w.now); len(got) > 0 {
		t.Fatal("256 of 600 have retired it")
	}
}

func TestTheFarCannotOutvoteThoseWhoRememberAMember(t *testing.T) {
	w, rest, dead := lostAmongMany(t)
	w.dropEverywhere(rest, dead[0])
	words := w.wordsOf(rest[1:])
	for _, liar := range rest[memoryRanks:][:290] {
		words[liar.self.ID] = Word{Gone: []peerid.ID{dead[0].self.ID}}
	}
	if got := rest[0].Retire(words, w.now); len(got) > 0 {
		t.Fatal("290 of 600 have retired it")
	}
}

func (w *world) dropEverywhere(peers []*peer, gone *peer) {
	for _, p := range peers {
		p.drop(p.find(gone.self), w.now)
		p.tidy(w.now)
	}
}

func (w *world) wordsOf(peers []*peer) map[peerid.ID]Word {
	words := map[peerid.ID]Word{}
	for _, p := range peers {
		words[p.self.ID] = p.Word(w.now)
	}
	return words
}
