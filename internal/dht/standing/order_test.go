package standing

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

// These stories take single steps, so that a cut falls in the middle of a change of the baseline.
// The check is the one that run makes every second.

func TestACutWhileSomeHaveSeatedANewcomer(t *testing.T) {
	w := newWorld(t, 5, 1)
	newcomer := w.join(w.peers[0], 1)[0]
	w.census(newcomer)
	for _, p := range w.peers[2:] {
		w.admit(p, newcomer)
	}
	w.census(w.peers[3:]...)

	w.cut(w.peers[:3])
	w.run(2 * time.Minute)
}

func TestACutWhileSomeHaveYetToHearOfTheNewcomers(t *testing.T) {
	w := newWorld(t, 25, 1)
	behind := w.peers[:3]
	joined := w.join(w.peers[0], 7)
	w.census(joined...)
	for _, p := range w.peers[len(behind):] {
		w.admit(p, joined...)
	}
	for range 10 {
		w.census(w.peers[len(behind):]...)
	}

	w.cut(w.peers[:18])
	w.run(2 * time.Minute)
}

func TestAnOustedPeerIsNoLongerWholeOnEarlierVotes(t *testing.T) {
	w := newWorld(t, 19, 1)
	left, right, bridge := w.peers[:4], w.peers[4:8], w.peers[8:]
	w.bridge(left, right)
	w.run(time.Minute)
	w.census(right...)

	w.cut(right)
	for _, p := range bridge {
		w.evict(p, right...)
	}
	w.census(left...)
	w.checkSides()
}

func TestThoseWhoMissedADropCannotMakeASideOfTheDroppedAndTheirDroppers(t *testing.T) {
	long.Test(t)
	w := newWorld(t, 100, 1)
	first, second, third, rest := w.peers[:17], w.peers[17:28], w.peers[28:40], w.peers[40:]
	w.cut(slices.Concat(first, second))
	for _, p := range slices.Concat(third, rest) {
		w.evict(p, first...)
	}
	w.skip(Term) // votes for the first run out
	for range 3 {
		w.census(slices.Concat(third, rest)...)
	}
	w.expectBaseline(83, rest...)

	w.cut(rest)
	w.run(time.Minute)
}

func TestACutWhileSomeHaveTakenAStrikeBack(t *testing.T) {
	w := newWorld(t, 6, 1)
	napper, slow, quick := w.peers[0], w.peers[1:3], w.peers[3:]
	nap(w.peers[:1], true)
	for _, p := range w.peers[1:] {
		w.evict(p, napper)
	}
	w.skip(Term)
	w.census(w.peers[1:]...)
	w.census(quick...)
	w.expectBaseline(5, quick...)

	nap(w.peers[:1], false)
	for _, p := range slow {
		w.admit(p, napper)
	}
	w.census(slow...)
	w.cut(quick)
	w.run(2 * time.Minute)
}

func TestABorrowerCannotMakeABaselineOfThoseWhomTheRestHaveDropped(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, 5, seed)
		dropped := slices.Clone(w.peers[3:])
		w.cut(dropped)
		w.run(40 * time.Second)
		newcomer := w.join(w.peers[0], 1)[0]
		w.run(20 * time.Second)
		w.expect(Whole, newcomer)

		w.cut(append(dropped, newcomer))
		w.run(6 * time.Second)
		w.cut(append(dropped, newcomer, w.peers[1]))
		w.run(2 * time.Minute)
	}
}

func TestACutWhileOneSideHasSeatedACrowdThatTheOtherOnlyLists(t *testing.T) {
	w := newWorld(t, 10, 1)
	slow := slices.Clone(w.peers[:4])
	crowd := w.join(w.peers[0], 6)
	w.census(crowd...)
	for _, p := range w.peers {
		w.admit(p, crowd...)
	}
	w.census(w.peers[len(slow):]...)

	w.cut(slow)
	w.run(2 * time.Minute)
}

func TestAPeerThatWasJustSeatedGetsNoVotesToOust(t *testing.T) {
	w := newWorld(t, 10, 1)
	voter, gone, elder := w.peers[0], w.peers[1], w.peers[2]
	nap([]*peer{gone}, true)
	w.run(40 * time.Second)
	newcomer := w.join(voter, 1)[0]
	w.run(10 * time.Second)
	w.expectBaseline(10, voter)
	agrees := func(asker *peer) bool {
		return voter.Vote(asker.self, []Motion{move(oust, gone.self.Pos)}, w.now).Dissent == 0
	}

	if !agrees(elder) || agrees(newcomer) {
		t.Errorf("it agrees with an elder: %t, and with the newcomer: %t", agrees(elder), agrees(newcomer))
	}
	if w.run(Term); !agrees(newcomer) {
		t.Error("it still dissents a Term later")
	}
}

func TestAClockThatJumpsEndsNoPromise(t *testing.T) {
	w := newWorld(t, 10, 1)
	voter, gone, asker := w.peers[0], w.peers[1], w.peers[2]
	voter.Vote(gone.self, nil, w.clock(voter))
	w.evict(voter, gone)
	agrees := func() bool {
		return voter.Vote(asker.self, []Motion{move(oust, gone.self.Pos)}, w.clock(voter)).Dissent == 0
	}

	if voter.jumped = time.Hour; agrees() {
		t.Error("it ousts a member that is still Whole on its vote")
	}
	if w.skip(Term); !agrees() {
		t.Error("it still dissents a Term later")
	}
}
