package standing

import (
	"slices"
	"testing"
	"time"
)

// In these stories a cut falls while the sides' baselines differ by one change, and one side then
// gains voters whom the other side's baseline lacks. The check is the one that run makes every second.

// seatOnOneSide has n newcomers enter every table, and be seated only by themselves and the quick.
func (w *world) seatOnOneSide(n int, quick []*peer) (joined []*peer) {
	joined = w.join(w.peers[0], n)
	w.census(joined...)
	for _, p := range w.peers {
		w.admit(p, joined...)
	}
	w.census(slices.Concat(quick, joined)...)
	return joined
}

// joinBehindTheCut adds n newcomers to one side, and to its tables.
func (w *world) joinBehindTheCut(n int, side []*peer) {
	joined := w.join(side[0], n)
	side = slices.Concat(side, joined)
	w.cut(side)
	for _, p := range side {
		w.admit(p, joined...)
	}
}

func TestNewcomersDoNotOutweighThoseWhomTheOtherSideHasSeated(t *testing.T) {
	w := newWorld(t, 25, 1)
	quick, slow := slices.Clone(w.peers[:7]), slices.Clone(w.peers[7:])
	w.seatOnOneSide(6, quick)
	w.joinBehindTheCut(20, slow)
	w.run(2 * time.Minute)
	w.expect(Split, slow...)
	w.expect(CutOff, quick...)

	w.heal()
	w.run(time.Minute)
	w.expectOneNetwork()
}

func TestNewcomersDoNotMakeASideOfThoseWhoMissedASeating(t *testing.T) {
	w := newWorld(t, 10, 1)
	quick, slow := slices.Clone(w.peers[:6]), slices.Clone(w.peers[6:])
	crowd := w.seatOnOneSide(6, quick)
	w.joinBehindTheCut(6, slow)
	w.run(2 * time.Minute)
	w.expect(Whole, slices.Concat(quick, crowd)...)
	w.expect(CutOff, slow...)
}

func TestStrikingNewcomersDoesNotMakeASideOfThoseWhoMissedTheirSeating(t *testing.T) {
	w := newWorld(t, 10, 1)
	quick, slow := slices.Clone(w.peers[:6]), slices.Clone(w.peers[6:])
	var taken []*Census
	for _, p := range slow {
		taken = append(taken, w.ask(p))
	}
	crowd := w.seatOnOneSide(6, quick)
	for i, p := range slow {
		w.evict(p, crowd...)
		w.conclude(p, taken[i])
	}

	w.cut(slow)
	w.run(2 * time.Minute)
	w.expect(CutOff, slow...)
}

func TestAFounderSeatsACrowdThoughSomeOfItIsSilent(t *testing.T) {
	w := foundWorld(t, 20, 1)
	w.census(w.peers[1:]...)
	for _, p := range w.peers {
		w.admit(p, w.peers...)
	}
	nap(w.peers[16:], true)
	w.census(w.peers[0])
	w.expectBaseline(20, w.peers[0])
	w.run(time.Minute)
	w.expect(Whole, w.peers[:16]...)
}

// dropOnOneSide has the quick drop ten of forty before a cut parts them from the rest. So sixteen
// are a side there. The slow have only struck the ten, and the idle not even that. The ten then return to those.
func dropOnOneSide(t *testing.T, idlers int) (w *world, idle []*peer) {
	w = newWorld(t, 40, 1)
	quick, gone, rest := w.peers[:16], w.peers[16:26], w.peers[26:]
	idle, slow := rest[:idlers], rest[idlers:]
	w.cut(gone)
	for _, p := range slices.Concat(quick, rest) {
		w.evict(p, gone...)
	}
	w.skip(Term)
	w.census(slices.Concat(quick, slow)...)
	for range 20 {
		w.census(quick...) // one that stops before it has every vote drops nobody
	}
	w.expectBaseline(30, quick...)

	w.cut(quick)
	for _, p := range rest {
		w.admit(p, gone...)
	}
	return w, idle
}

func TestThoseWhomTheOtherSideHasDroppedMakeNobodyWhole(t *testing.T) {
	w, _ := dropOnOneSide(t, 0)
	w.run(2 * time.Minute)
	w.expect(Split, w.peers[:16]...)
	w.expect(CutOff, w.peers[16:]...)

	w.heal()
	w.run(time.Minute)
	w.expectOneNetwork()
}

func TestAPeerThatMissedAStrikeGoesByItsVoters(t *testing.T) {
	w, idle := dropOnOneSide(t, 1)
	w.run(time.Minute)
	for _, p := range w.peers[27:] {
		w.restart(p)
	}
	w.run(time.Minute)
	w.expect(Split, w.peers[:16]...)
	w.expect(CutOff, idle...)
}

func TestTheStruckWhoAreBackLeaveNoRoomForMoreStrikes(t *testing.T) {
	w := newWorld(t, 40, 1)
	few, first, second := w.peers[:9], w.peers[9:19], w.peers[19:27]
	for _, p := range few {
		w.evict(p, first...)
	}
	w.census(few...)
	for _, p := range few {
		c := w.ask(p) // the first come back too late for its motions
		w.admit(p, first...)
		w.evict(p, second...)
		w.conclude(p, c)
	}

	w.cut(few)
	w.run(2 * time.Minute)
	w.expect(CutOff, few...)
}

// Seven of sixteen are no side, and those who have struck each other must still come together.
func TestStruckSleepersGoOnWithTheRestAfterARetirement(t *testing.T) {
	w := newWorld(t, 16, 1)
	sleepers, awake, lost := w.peers[:2], w.peers[2:7], w.peers[7:]
	nap(sleepers, true)
	for _, p := range slices.Concat(awake[1:], lost) {
		w.evict(p, sleepers...)
		w.census(p)
	}
	nap(lost, true)
	w.run(time.Minute)
	w.expect(CutOff, awake...)

	nap(sleepers, false)
	w.run(2 * time.Minute)
	w.expect(CutOff, w.peers[:7]...)
	tell(w.peers[:7], lost)
	w.run(time.Minute)
	w.expect(Whole, w.peers[:7]...)
}

// Those who were cut off later have borrowed a level that was about to end, and so no longer know whom they struck.
func TestReturningPeersDoNotMakeASideOfTheDropped(t *testing.T) {
	w := newWorld(t, 25, 1)
	first, later := w.peers[:7], w.peers[7:12]
	w.cut(first)
	w.run(time.Minute)
	nap(later, true)
	w.run(time.Minute)

	makeReturning(later)
	nap(later, false)
	w.cut(w.peers[:12])
	for _, p := range later {
		w.admit(p, first...)
	}
	w.run(2 * time.Minute)
	w.expect(CutOff, first...)
}

func TestAClockThatJumpsDoesNotEndTheDay(t *testing.T) {
	w := newWorld(t, 10, 1)
	island := slices.Clone(w.peers[:2])
	w.cut(island)
	w.run(time.Minute)
	w.joinBehindTheCut(2, island)
	w.run(10 * time.Second)
	island = append(island, w.peers[10:]...)
	for _, p := range island {
		p.jumped = 400 * LostAfter
	}
	w.run(time.Minute)
	w.expect(CutOff, island...)
}

func TestADayAsleepIsNoDay(t *testing.T) {
	w := newWorld(t, 12, 1)
	early := w.peers[:7]
	nap(w.peers[7:], true)
	w.run(time.Minute)
	w.now.Elapsed += 2 * LostAfter
	w.now.Unix += int64(2 * LostAfter / time.Second)
	w.run(time.Minute)
	w.restart(early[0])
	w.run(time.Minute)
	w.expect(Split, early...)

	w.skip(LostAfter)
	w.run(time.Minute)
	w.expect(Whole, early...)
}
