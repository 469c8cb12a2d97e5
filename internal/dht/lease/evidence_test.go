package lease

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// inDoubt has a lease as of now, and owes a set.
func inDoubt(owed Set) State {
	s := Founded(oldSet)
	s.Owed, s.DoubtUntil, s.SureAt, s.AsOf = []Set{owed}, noon.Add(DoubtLasts-time.Minute).Unix(), cutAt, now
	return s
}

// answeredAt returns a roll that is called now, and that some peers answered earlier.
func (roll Roll) answeredAt(at time.Duration, peers ...int) Roll {
	roll.Now = now
	for i := range roll.Present {
		roll.Present[i].Asked = now
	}
	return roll.with(peers, func(p *Present) { p.Asked = at })
}

func TestAnAnswerRunsOutIfItsPeerCanSaveWritesUnseen(t *testing.T) {
	three, others := []int{10, 11, 12}, []int{20, 21, 22}
	owing := inDoubt(setOf(3, 4, 10, 11, 12))
	reformed, renamed := owing, owing
	reformed.Forced, renamed.Since = []Set{farSet}, now-time.Second
	for name, c := range map[string]struct {
		state State
		early []int
		ago   time.Duration
		ends  bool
	}{
		"three of an owed set":              {owing, three, Term, false},
		"two of them":                       {owing, three[:2], Term, true},
		"three, a moment ago":               {owing, three, 2 * time.Second, true},
		"three, under the set before":       {renamed, three, 2 * time.Second, false},
		"three others":                      {owing, others, time.Minute, true},
		"three others, for a re-formed set": {reformed, others, Term, false},
	} {
		roll := rollOf(100).answeredAt(now-c.ago, c.early...)
		s, progress := c.state.Call(roll, noon)
		if s.Partial() == c.ends || !c.ends && !slices.Contains(progress.Ask, roll.Members[c.early[0]]) {
			t.Errorf("%s: %+v leaves %v", name, progress, &s.History)
		}
	}
}

func TestARollCallVouchesOnlyForTheTimeBeforeItsAnswers(t *testing.T) {
	const ago = 5 * time.Second
	owing := inDoubt(setOf(3, 4, 10, 11, 12))
	called, _ := owing.Call(rollOf(100).answeredAt(now-ago, 10), noon)
	if called.Partial() || called.AsOf != now-ago {
		t.Fatalf("the call leaves %+v", called)
	}
	later := owing.History
	later.DoubtUntil = noon.Add(DoubtLasts - time.Second).Unix()
	for name, c := range map[string]struct {
		state   State
		fellows History
		whole   bool
	}{
		"fellows with the same doubt":   {called, owing.History, true},
		"fellows with a later one":      {called, later, false},
		"the same, after a set between": {called.Rename(newSet, 0).Rename(oldSet, 0), owing.History, false},
	} {
		s, ok := c.state.Renew(Self{ID: idOf(0), Wall: noon}, reports(c.fellows, 1, 2, 3), now, Grace)
		if !ok || s.Partial() == c.whole {
			t.Errorf("%s: renewed %t, to %v", name, ok, &s.History)
		}
	}
}

func TestTheRetiredAreUnheardWhereTheyCanHaveSavedUnseen(t *testing.T) {
	three := []int{10, 11, 12}
	ownWord := rollOf(100).without(three, noon.Unix(), 0)
	ownWord.Retired = rollOf(100).Members[10:13]
	othersWord := rollOf(100).without(three, noon.Unix(), 20, 21).with([]int{20, 21}, func(p *Present) {
		p.Retired = []uint32{Tag(idOf(10)), Tag(idOf(11)), Tag(idOf(12))}
	})
	split, reformed := Founded(oldSet).Break(cutAt, noon, true), inDoubt(farSet)
	reformed.Forced = []Set{farSet}
	beside, _ := broken.Renew(Self{ID: idOf(0)}, reports(split.History, 1, 2), now, 0)
	for name, c := range map[string]struct {
		state State
		ends  bool
	}{
		"it was away":                    {broken, false},
		"it kept a majority":             {split, true},
		"it did, and was then away":      {split.Break(cutAt, noon, false), false},
		"it was away, and then in that":  {broken.Break(cutAt, noon, true), false},
		"it was away, but not a fellow":  {beside, true},
		"it owes a set of other members": {inDoubt(farSet), true},
		"it has re-formed that set":      {reformed, false},
	} {
		for _, roll := range []Roll{ownWord, othersWord} {
			if s, progress := c.state.Call(roll, noon); s.Partial() == c.ends {
				t.Errorf("%s: %+v leaves %v", name, progress, &s.History)
			}
		}
	}
}

// An honest voter could list such a set, and two replicas are too few to re-form.
func TestKnownBugASetThatNeedsALiarsVoteOwesWhatItInvents(t *testing.T) {
	invented := setOf(20, 21, 22, 23, 24)
	heard := slices.Concat(reports(caughtUp, 1), votesOnly(History{Informed: true, Proven: true}, 6, 7),
		votesOnly(History{Informed: true, Proven: true, Owed: []Set{invented}}, 8))
	knownbug.Always(t, func() error {
		s, _ := Founded(setOf(span(0, 9)...)).Renew(Self{ID: idOf(0), Wall: noon}, heard, now, Suspicion)
		if holds(s.Owed, invented) {
			return errors.New("the invented set is owed")
		}
		return nil
	})
}

// Five replicas have slept while stand-ins re-formed their set, and three of those have died since.
// The stand-in that has had no break lists that set, and the sleepers' own lease says nothing of it.
func TestABrokenLeaseExcusesNoSetOfTheFellowWhoEndsTheBreak(t *testing.T) {
	named, standIns := setOf(0, 1, 2, 3, 4, 8, 9, 10, 11), setOf(span(5, 14)...)
	woken := Founded(named).Break(cutAt, noon, false)
	woken.AsOf = now - 3*time.Second
	split := Founded(nil).Break(noon.Unix(), noon, true).History
	for name, claim := range map[string]History{"no break": caughtUp, "only a split": split} {
		claim.Open, claim.Left = []Set{standIns}, []time.Duration{now - time.Minute}
		heard := slices.Concat(reports(woken.History, 1, 2, 3, 4), reports(claim, span(8, 14)...))
		for i := range heard[:4] {
			heard[i].Asked -= time.Second
		}
		s, ok := woken.Renew(Self{ID: idOf(0), Wall: noon}, heard, now, 0)
		if !ok || !covers(s.Owed, standIns.Replicas()) && (s.listsEverySet() || s.RollSince() != cutAt) {
			t.Errorf("beside one with %s: renewed %t, to %v", name, ok, &s.History)
		}
	}
}
