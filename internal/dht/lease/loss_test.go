package lease

import (
	"slices"
	"testing"
	"time"
)

var (
	lostSet  = setOf(3, 4, 10, 11, 12)
	lostOnes = []int{10, 11, 12}
	tomorrow = noon.Add(DoubtLasts)
	aLoss    = Loss{Until: noon.Unix(), Since: cutAt, Missing: tagsOf(lostOnes...), Spare: 2}
)

func tagsOf(peers ...int) (tags []uint32) {
	for _, n := range peers {
		tags = append(tags, Tag(idOf(n)))
	}
	return tags
}

func marked(l Loss) History {
	h := caughtUp
	h.Loss = l
	return h
}

func TestWhichWaitsLeaveALoss(t *testing.T) {
	others := span(20, 23)
	gone := func(namers ...int) Roll { return rollOf(100).without(lostOnes, cutAt, namers...).answeredAt(now) }
	unrooted := inDoubt(lostSet)
	unrooted.Rooted = false
	for name, c := range map[string]struct {
		state   State
		roll    Roll
		missing []int
	}{
		"it knew the owed":                 {inDoubt(lostSet), gone(0), lostOnes},
		"three others knew them":           {inDoubt(lostSet), gone(1, 2, 3), lostOnes},
		"two others say that they did":     {inDoubt(lostSet), gone(1, 2), nil},
		"nobody knew them":                 {inDoubt(lostSet), gone(), nil},
		"others have left since":           {inDoubt(lostSet), gone(0).without(others, cutAt, 0), lostOnes},
		"it was away, and three have left": {broken, gone(0), lostOnes},
		"two say that three have left":     {broken, gone(1, 2), nil},
		"it kept a majority":               {Founded(oldSet).Break(cutAt, noon, true), gone(0), nil},
		"it has no past":                   {unrooted, rollOf(14).without(lostOnes, cutAt, 0).answeredAt(now), lostOnes},
	} {
		for i := range c.roll.Present {
			c.roll.Present[i].Asked = now
		}
		s := c.state.GiveUp(c.roll, tomorrow, Lost)
		if s.Partial() || s.Loss.Stands() != (c.missing != nil) || !slices.Equal(s.Loss.Missing, tagsOf(c.missing...)) {
			t.Errorf("%s: %v with %+v", name, &s.History, s.Loss)
		}
	}
}

func TestALossEndsWhenOneOfThreeIsBackOnItsOwnDisk(t *testing.T) {
	back := []Present{{}, {Report: Report{From: idOf(10)}}}
	if found := aLoss.Find(back); found.Stands() || found.Until != aLoss.Until {
		t.Errorf("after a return: %+v", found)
	}
	back[1].CopyUntil = cutAt
	afterBackup := aLoss.Find(back)
	if back[1].CopyUntil = 0; !new(afterBackup.Find(back)).Stands() {
		t.Error("a backup ends it, at least once nothing shows it to be one")
	}
	second := Loss{Until: tomorrow.Unix(), Missing: tagsOf(20, 21, 22), Spare: 2}
	back = back[:1]
	for _, r := range reports(caughtUp, 20, 21, 22) {
		back = append(back, Present{Report: r})
	}
	if !new(aLoss.plus(second).Find(back)).Stands() {
		t.Error("the end of a second loss ends the first")
	}
}

// Stand-ins have given up on the holders of a mark, which they never saw.
func TestTheEndOfALaterLossLeavesAnEarlierOne(t *testing.T) {
	later := Loss{Until: tomorrow.Unix(), Since: tomorrow.Unix() - 200, Missing: tagsOf(1, 2, 3), Spare: 2}
	returner := Present{Report: Report{From: idOf(1), History: marked(aLoss)}}
	if l := later.Find([]Present{{}, returner}); !l.Stands() || !slices.Equal(l.Missing, aLoss.Missing) {
		t.Errorf("a stand-in is left with %+v", l)
	}
	found := Loss{Until: later.Until, Since: later.Since, State: Found}
	heard := reports(marked(found), 1, 2, 3, 4)
	s, _ := State{Named: oldSet, History: marked(aLoss)}.Renew(Self{ID: idOf(0)}, heard, now, 0)
	if !s.Loss.Stands() || s.Loss.compare(&found) <= 0 {
		t.Errorf("a returner is left with %+v", s.Loss)
	}
}

// The stand-ins have given up on holders that were themselves still waiting.
func TestTheEndOfALaterLossLeavesAnEarlierDoubt(t *testing.T) {
	later := Loss{Until: tomorrow.Unix(), Since: noon.Unix() + 60, Missing: tagsOf(0, 1, 2), Spare: 2}
	back := []Present{{Report: Report{From: idOf(20)}}, {Report: Report{From: idOf(0)}}}
	debtor, traced := inDoubt(lostSet), later
	traced.Traced = true
	for name, c := range map[string]struct {
		mark   Loss
		brings History
		stands bool
	}{
		"a debt":                       {later, debtor.History, true},
		"a break from before it left":  {later, broken.History, true},
		"the break of its return":      {later, Founded(oldSet).Break(cutAt, tomorrow, false).History, false},
		"a debt, to those who knew it": {traced, debtor.History, false},
		"a slightly earlier mark":      {later, marked(Loss{Until: 1, Since: noon.Unix(), Missing: aLoss.Missing}), true},
	} {
		if l := c.mark.Heed(&c.brings, back[:1]).Find(back); l.Stands() != c.stands {
			t.Errorf("%s leaves %+v", name, l)
		}
	}
	s, ok := debtor.Renew(Self{ID: idOf(0), Wall: noon}, reports(marked(later), 1, 2, 3, 4), now, Grace)
	if !ok || len(s.Owed) == 0 {
		t.Errorf("before the stand-ins have seen its debt, the returner renews (%t) to %v", ok, &s.History)
	}
}

func TestDatesMoveOnWithAClockThatWasSlow(t *testing.T) {
	h := inDoubt(lostSet).History
	h.Gaps.Doubt, h.Loss = noon.Unix(), aLoss
	later := h.Redated(time.Hour)
	if later.GapUntil() < noon.Add(time.Hour).Unix() || later.Loss.Until < later.GapUntil() {
		t.Errorf("the dates are %+v and %d", later.Gaps, later.Loss.Until)
	}
	if same := h.Redated(time.Second); !same.Equal(&h) {
		t.Error("noise moves a date")
	}
}

func TestTwoLiarsNeitherSetNorEndALoss(t *testing.T) {
	found, accepted := Loss{Until: aLoss.Until, State: Found, Since: cutAt}, aLoss
	accepted.State = Accepted
	for name, c := range map[string]struct{ own, said Loss }{
		"set": {Loss{}, aLoss}, "found": {aLoss, found}, "accepted": {aLoss, accepted},
	} {
		enough := 3 + btoi(c.said.State == Found)
		for sayers, want := range map[int]Loss{enough - 1: c.own, enough: c.said} {
			heard := slices.Concat(reports(marked(c.said), span(1, 1+sayers)...), reports(marked(c.own), span(1+sayers, 5)...))
			s, ok := State{Named: oldSet, History: marked(c.own)}.Renew(Self{ID: idOf(0)}, heard, now, Suspicion)
			if !ok || !s.Loss.equal(&want) {
				t.Errorf("%s on the word of %d: renewed %t with %+v", name, sayers, ok, s.Loss)
			}
		}
	}
	s, _ := State{Named: oldSet, History: marked(aLoss)}.Renew(Self{ID: idOf(0)}, reports(caughtUp, 1, 2, 3, 4), now, 0)
	if !s.Loss.Stands() {
		t.Error("four who have never heard of a loss end it")
	}
}

func TestNoDoubtEndsOnTheWordOfOneWhoseLossIsNotShared(t *testing.T) {
	newcomer := State{Named: oldSet, History: History{Proven: true, Active: true}}
	for name, s := range map[string]State{"break": broken, "doubt": inDoubt(lostSet), "no past": newcomer} {
		for givenUp := 1; givenUp <= 3; givenUp++ {
			heard := slices.Concat(reports(marked(aLoss), span(1, 1+givenUp)...), reports(s.History, span(1+givenUp, 5)...))
			after, _ := s.Renew(Self{ID: idOf(0), Wall: noon}, heard, now, 0)
			if sure := after.Rooted && !after.Partial(); sure != after.Loss.Stands() || sure != (givenUp == 3) {
				t.Errorf("%s beside %d who have given up: %v", name, givenUp, &after.History)
			}
		}
	}
	heard := append(reports(marked(aLoss), 1), reports(newcomer.History, 2)...)
	if s, ok := newcomer.Renew(Self{ID: idOf(0)}, heard, now, Term); !ok || !s.Loss.Stands() {
		t.Errorf("a newcomer does not go by the only holder with a past: %v", &s.History)
	}
}

func TestAGapMovesOnlyWhileOtherSetsMayBeSaving(t *testing.T) {
	closed := inDoubt(lostSet)
	closed.Gaps.Doubt = cutAt
	reformed := closed
	reformed.Forced = []Set{setOf(span(10, 19)...)}
	away := broken
	away.AsOf, away.Gaps.Broken = now, cutAt
	for name, c := range map[string]struct {
		state        State
		alone, moves bool
	}{
		"closed by its voters": {closed, false, false},
		"re-formed":            {reformed, false, true},
		"re-formed, and alone": {reformed, true, false},
		"broken":               {away, false, true},
		"broken, and alone":    {away, true, false},
	} {
		self := Self{ID: idOf(0), Wall: noon, Alone: c.alone}
		s, ok := c.state.Renew(self, reports(c.state.History, 1, 2, 3, 4), now+time.Second, 0)
		if moved := s.GapUntil() >= noon.Add(Overhang).Unix(); !ok || moved != c.moves || !moved && s.GapUntil() != cutAt {
			t.Errorf("%s: renewed %t, with a gap until %v", name, ok, time.Unix(s.GapUntil(), 0))
		}
	}
}

// They could otherwise name themselves as the missing, and be found.
func TestThreeHoldersCannotChangeWhomALossMisses(t *testing.T) {
	said := Loss{Until: aLoss.Until + 1, Since: aLoss.Since, Missing: tagsOf(1, 2, 3), Spare: 2}
	heard := append(reports(marked(said), 1, 2, 3), reports(marked(aLoss), 4)...)
	s, _ := State{Named: oldSet, History: marked(aLoss)}.Renew(Self{ID: idOf(0)}, heard, now, 0)
	back := []Present{{}}
	for _, r := range heard {
		back = append(back, Present{Report: r})
	}
	if l := s.Loss.Find(back); !l.Stands() {
		t.Errorf("a holder takes %+v, and finds it", s.Loss)
	}
}

func TestALossThatIsTakenFromDifferentListsCanBeFound(t *testing.T) {
	var heard []Report
	for i, missing := range [][]int{{10, 11, 12}, {10, 11}, {11, 12}} {
		heard = append(heard, reports(marked(aLoss.awaiting(tagsOf(missing...), 1)), i)...)
	}
	s := Founded(oldSet)
	if got := s.agreedLoss(heard, 0); !got.Stands() || !slices.Equal(got.Missing, aLoss.Missing) || got.Spare != 1 {
		t.Errorf("it takes %+v", got)
	}
}
