package standing

import (
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/lab/long"
)

func TestASmallSideStopsAndTheRestDropIt(t *testing.T) {
	w := newWorld(t, 30, 1)
	island, rest := w.peers[:7], w.peers[7:]
	expectBreaks := w.watchBreaks()

	w.cut(island)
	w.run(40 * time.Second)
	w.expect(CutOff, island...)
	w.expect(Whole, rest...)
	w.expectBaseline(30, island...)
	w.expectBaseline(23, rest...)

	w.heal()
	w.run(30 * time.Second)
	w.expectOneNetwork()
	expectBreaks(island...)
}

// The first seven come to see 16 of the 30 that they remember, which is a Split share, and then 22, which is a Whole one.
func TestAGrowingIslandCannotCountOnThoseWhoDroppedIt(t *testing.T) {
	w := newWorld(t, 30, 1)
	for _, size := range []int{7, 12, 16, 19, 22} {
		w.cut(w.peers[:size])
		w.run(40 * time.Second)
		w.expect(CutOff, w.peers[:size]...)
		w.expect(Whole, w.peers[size:]...)
	}
	w.run(time.Minute)
	w.expect(CutOff, w.peers[:22]...)
	w.expectBaseline(8, w.peers[22:]...)

	w.heal()
	w.run(time.Minute)
	w.expectOneNetwork()
}

func TestSleepersThatWakeOnAMinorityDoNotMakeItASide(t *testing.T) {
	w := newWorld(t, 30, 1)
	sleepers, island, rest := w.peers[:8], w.peers[:14], w.peers[14:]
	nap(sleepers, true)
	w.run(time.Minute)
	w.cut(island)
	w.run(time.Minute)

	nap(sleepers, false)
	w.run(time.Minute)
	w.expect(CutOff, island...)
	w.expect(Whole, rest...)
}

func TestOnlyAMajorityGoesOnSplitAndHealsWithABreak(t *testing.T) {
	w := newWorld(t, 20, 1)
	left, right := w.peers[:11], w.peers[11:]
	expectBreaks := w.watchBreaks()

	w.cut(left)
	w.run(time.Minute)
	w.expect(Split, left...)
	w.expect(CutOff, right...)
	w.expectBaseline(20, w.peers...)
	if !w.savesWithout(left[0], right[0]) || w.savesWithout(right[0], left[0]) {
		t.Fatal("it is not just the majority that saves writes")
	}

	w.heal()
	w.run(30 * time.Second)
	w.expectOneNetwork()
	expectBreaks(w.peers...)
}

func TestEvenHalvesStopAndResumeTogether(t *testing.T) {
	w := newWorld(t, 20, 1)
	w.cut(w.peers[:10])
	w.run(time.Minute)
	w.expect(CutOff, w.peers...)

	w.heal()
	w.run(30 * time.Second)
	w.expectOneNetwork()
}

func TestThirdsAllStopAndResumeTogether(t *testing.T) {
	w := newWorld(t, 30, 1)
	w.cut(w.peers[:10], w.peers[10:20])
	w.run(time.Minute)
	w.expect(CutOff, w.peers...)

	w.heal()
	w.run(30 * time.Second)
	w.expectOneNetwork()
}

func TestASplitPeerSavesOnlyForRangesNearIt(t *testing.T) {
	w := newWorld(t, 60, 1)
	w.cut(w.ring[1:30])
	w.run(time.Minute)
	first := w.ring[30]
	if !w.savesWithout(first, w.ring[30-SplitRanks]) || w.savesWithout(first, w.ring[30-SplitRanks-1]) {
		t.Errorf("it does not save for exactly %d ranks", SplitRanks)
	}
}

func TestAcrossABridgeBothEndsWaitForMostVotersToEvict(t *testing.T) {
	w := newWorld(t, 20, 1)
	left, right, bridge := w.peers[:4], w.peers[4:8], w.peers[8:]
	w.bridge(left, right)
	w.run(2 * time.Minute)
	w.expect(Whole, bridge...)
	w.expectBaseline(20, w.peers...)
	if w.savesWithout(left[0], right[0]) || w.savesWithout(right[0], left[0]) {
		t.Fatal("one end saves without the other, which the bridge still votes for")
	}
	if contested := left[0].Report(w.now.Elapsed).Contested; len(contested) != len(right) {
		t.Fatalf("one end knows of %d peers that may be whole without it", len(contested))
	}

	w.cut(right)
	w.run(40 * time.Second)
	w.expect(CutOff, right...)
	if !w.savesWithout(left[0], right[0]) {
		t.Fatal("writes do not resume once the bridge has lost that end too")
	}
}

func TestANewcomerBorrowsUntilItIsSeated(t *testing.T) {
	w := newWorld(t, 10, 1)
	old := slices.Clone(w.peers)
	w.census(old...)
	w.skip(5 * time.Second)
	newcomer := w.join(old[0], 1)[0]

	w.census(newcomer)
	if level, left := newcomer.At(w.now.Elapsed); level != Whole || left != Term-5*time.Second || !newcomer.Borrows() {
		t.Fatalf("%v is %v for %v, and its lenders are whole for %v", newcomer, level, left, Term-5*time.Second)
	}
	w.run(30 * time.Second)
	w.expectOneNetwork()
}

func TestBorrowersCannotKeepEachOtherWhole(t *testing.T) {
	w := newWorld(t, 10, 1)
	island := append(w.join(w.peers[0], 5), w.peers[0])
	w.census(island...)
	w.expect(Whole, island...)

	w.cut(island)
	w.run(Term)
	w.expect(CutOff, island...)
	w.run(time.Minute)
	w.expect(CutOff, island...)
}

func TestNewcomersDoNotMakeABareMajorityWhole(t *testing.T) {
	w := newWorld(t, 12, 1)
	left, right := slices.Clone(w.peers[:7]), w.peers[7:]
	w.cut(right)
	w.run(time.Minute)

	joined := w.join(left[0], 20)
	w.run(time.Minute)
	w.expect(Split, slices.Concat(left, joined)...)
	w.expectBaseline(12, left...)
}

func TestAShortNapIsNoBreakAndALongOneIs(t *testing.T) {
	w := newWorld(t, 10, 1)
	expectBreaks := w.watchBreaks()
	for _, long := range []bool{false, true} {
		nap(w.peers[:1], true)
		w.run(5*time.Second + time.Minute*time.Duration(btoi(long)))
		nap(w.peers[:1], false)
		w.run(30 * time.Second)
		w.expectOneNetwork()
		expectBreaks(w.peers[:btoi(long)]...)
	}
}

func TestOnlyAMajorityStartsOverAfterADay(t *testing.T) {
	w := newWorld(t, 20, 1)
	most, rest := w.peers[:11], w.peers[11:]
	w.cut(most)
	w.run(time.Minute)
	w.skip(LostAfter - 3*time.Minute)
	w.run(time.Minute)
	w.expect(Split, most...)

	w.run(2 * time.Minute)
	w.expect(Whole, most...)
	w.expectBaseline(11, most...)
	w.skip(30 * LostAfter)
	w.run(time.Minute)
	w.expect(CutOff, rest...)

	w.heal()
	w.run(time.Minute)
	w.expectOneNetwork()
}

func TestACutThatMovesAsTheDayEndsLeavesOneSide(t *testing.T) {
	long.Test(t)
	for after := range 30 {
		w := newWorld(t, 20, 1)
		w.cut(w.peers[:11])
		w.run(time.Minute)
		w.skip(LostAfter - time.Minute)
		w.run(time.Duration(2*after) * time.Second)

		w.cut(w.peers[:8])
		w.run(2 * time.Minute)
		if w.level(w.peers[0]) != CutOff && w.level(w.peers[19]) != CutOff {
			t.Errorf("both sides have a level if the cut moves %d s after the day", 2*after)
		}
	}
}

func TestARestartKeepsTheBaselineButNotTheLevel(t *testing.T) {
	w := newWorld(t, 20, 1)
	nap(w.peers[:4], true)
	w.run(time.Minute)
	most := w.peers[4:13]
	w.cut(most)
	w.run(time.Minute)

	for _, p := range most {
		encoded, err := cbor.Marshal(p.disk)
		if p.disk = (Saved{}); err != nil || cbor.Unmarshal(encoded, &p.disk) != nil {
			t.Fatal("the saved state does not encode", err)
		}
		breaks := p.breaks
		if w.restart(p); !p.WasSplit() || p.breaks == breaks {
			t.Fatalf("%v has forgotten the split", p)
		}
	}
	w.expect(CutOff, most...)
	w.expectBaseline(16, most...)
	w.run(20 * time.Second)
	w.expect(Split, most...)
}

func TestAVoterAgreesToADropOnlyOnceItsStrikeIsSaved(t *testing.T) {
	w := newWorld(t, 10, 1)
	gone, voter, asker := w.peers[0], w.peers[1], w.peers[2]
	nap(w.peers[:1], true)
	w.skip(Term)
	w.evict(voter, gone)
	voter.Conclude(w.ask(voter), w.now)
	dissents := func() bool {
		return voter.Vote(asker.self, []Motion{move(leave, gone.self.Pos)}, w.now).Dissent != 0
	}

	_, synced := voter.Save(w.now)
	if !dissents() {
		t.Error("it agrees while a restart could take the strike back")
	}
	if synced(); dissents() {
		t.Error("it dissents with the strike on disk")
	}
}

func TestANewcomerInASplitSavesOnlyWhereARollCallWouldHearOfIt(t *testing.T) {
	long.Test(t)
	w := newWorld(t, 120, 1)
	left, right := slices.Clone(w.ring[:58]), slices.Clone(w.ring[58:])
	w.cut(left)
	w.run(time.Minute)
	joined := w.join(right[0], 20)
	w.run(time.Minute)
	w.expect(Split, joined...)

	var far, near int
	for _, p := range joined {
		switch pos, saves := p.self.Pos, p.Confirms(p.self.Pos, p.self.Pos, w.now.Elapsed); {
		case pos > left[0].self.Pos && pos < left[58-SplitRanks].self.Pos:
			if far++; saves {
				t.Errorf("%v saves where no peer nearby knows it", p)
			}
		case pos > right[0].self.Pos && pos < right[50].self.Pos:
			if near++; !saves {
				t.Errorf("%v does not save among its own side", p)
			}
		}
	}
	if far == 0 || near == 0 {
		t.Fatalf("%d newcomers are far and %d near", far, near)
	}
}

func TestAPeerThatMissedAQuickTurnoverBorrows(t *testing.T) {
	w := newWorld(t, 9, 1)
	slow, leavers := w.peers[0], slices.Clone(w.peers[6:])
	// It votes, and takes no census of its own until the rest have dropped three in turn.
	for _, leaver := range leavers {
		nap([]*peer{leaver}, true)
		w.evict(slow, leaver)
		slow.due = w.now.Elapsed + time.Hour
		w.run(40 * time.Second)
	}
	slow.due = 0
	w.run(time.Minute)
	w.expect(Whole, w.peers[:6]...)
}
