package lease

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// The cut came ten minutes before noon. Peer n is the nth after the range, and peer 0 calls the roll.
var (
	cutAt  = noon.Add(-10 * time.Minute).Unix()
	broken = Founded(oldSet).Break(cutAt, noon, false)
)

func placeOf(p peerid.Peer) ring.Position { return ring.Position(p.ID[0]) + 1 }

func span(from, to int) (peers []int) {
	for n := from; n < to; n++ {
		peers = append(peers, n)
	}
	return peers
}

// rollOf returns a roll of a ring of n peers, in which all but the silent have answered, and have always been enrolled.
func rollOf(n int, silent ...int) Roll {
	roll := Roll{From: 1, Whole: true, Place: placeOf}
	for i, p := range setOf(span(0, n)...) {
		roll.Members = append(roll.Members, standing.Member{Peer: p, Pos: placeOf(p)})
		if !slices.Contains(silent, i) {
			roll.Present = append(roll.Present, Present{
				Report: Report{From: p.ID}, Member: roll.Members[i],
				Attendance: Attendance{Enrolled: 1, Next: setOf((i+1)%n, (i+2)%n, (i+3)%n)},
			})
		}
	}
	return roll
}

func (roll *Roll) of(n int) *Present {
	return &roll.Present[slices.IndexFunc(roll.Present, func(p Present) bool { return p.From == idOf(n) })]
}

// without returns a roll in which some peers have left the table, and the namers remember that they stored until a time.
func (roll Roll) without(gone []int, until int64, namers ...int) Roll {
	for i := range roll.Present {
		roll.Present[i].Next = slices.DeleteFunc(roll.Present[i].Next, func(p peerid.Peer) bool { return setOf(gone...).Has(p.ID) })
	}
	roll.Members = slices.DeleteFunc(slices.Clone(roll.Members), func(m standing.Member) bool { return setOf(gone...).Has(m.ID) })
	roll.Present = slices.DeleteFunc(slices.Clone(roll.Present), func(p Present) bool { return setOf(gone...).Has(p.From) })
	for _, n := range namers {
		for _, p := range setOf(gone...) {
			roll.of(n).Absent = append(roll.of(n).Absent, Absentee{Peer: Tag(p.ID), Pos: placeOf(p), Until: until})
		}
	}
	return roll
}

// with returns a roll in which some peers' answers are changed.
func (roll Roll) with(peers []int, change func(*Present)) Roll {
	for _, n := range peers {
		change(roll.of(n))
	}
	return roll
}

func TestWhichRollCallsEndABreak(t *testing.T) {
	three, last := []int{10, 11, 12}, span(RollLength-3, RollLength)
	joinedSince := func(p *Present) { p.Enrolled = cutAt + 1 }
	borrowing := func(p *Present) { p.Enrolled = 0 }
	restarted := func(p *Present) { p.Restarted, p.Memory.Own = true, Lineage{{Run: 2}, {Run: 1, Count: 5}} }
	copied := func(p *Present) { p.Memory.CopiedIn = 2 }
	sawAnOldDisk := func(p *Present) { p.Memory.Fellows = []Heard{{Peer: Tag(idOf(10)), Last: Stamp{Run: 1, Count: 6}}} }
	sawACopyRun := func(p *Present) {
		p.Memory.Fellows, p.Memory.Forks = []Heard{{Peer: Tag(idOf(10)), Last: Stamp{Run: 7, Count: 6}}}, []Fork{{Peer: Tag(idOf(10)), Run: 7}}
	}
	restoredAt := func(at int64) func(*Present) { return func(p *Present) { p.CopyUntil = at } }
	fromAnOldTable := func(p *Present) {
		for _, a := range p.Absent {
			p.Stale = append(p.Stale, a.Peer)
		}
	}
	startedOnce := func(p *Present) { p.Starts, p.Disk = 1, Lineage{{Run: 3}, {Run: 2, Count: 7}, {Run: 1, Count: 5}} }
	wasNotShown := func(count, inRun uint32) func(*Present) {
		return func(p *Present) {
			p.Memory.Unshown = []Heard{{Peer: Tag(idOf(10)), Last: Stamp{Run: 1, Count: count}, Fell: inRun}}
		}
	}
	sawThreeFall := func(p *Present) {
		for _, n := range three {
			p.Memory.Fellows = append(p.Memory.Fellows, Heard{Peer: Tag(idOf(n)), Last: Stamp{Run: 2, Count: 8}})
		}
	}
	pushedOut := func(p *Present) { p.PushedOut = true }
	ranAsThatCopy := func(p *Present) { p.Memory.Own[1].Run = 7 }

	for name, c := range map[string]struct {
		roll Roll
		want bool
	}{
		"everyone answers":                          {rollOf(100), true},
		"everyone in a small ring answers":          {rollOf(8), true},
		"two are silent":                            {rollOf(100, 10, 11), true},
		"three are silent":                          {rollOf(100, three...), false},
		"three in a small ring are silent":          {rollOf(8, 5, 6, 7), false},
		"the last three on the roll are silent":     {rollOf(100, last...), false},
		"all past the roll are silent":              {rollOf(100, span(RollLength, 100)...), true},
		"the holders lie past a side that rejoined": {rollOf(100, 60, 61, 62).with(span(0, 56), joinedSince), false},
		"the holders lie past many borrowers":       {rollOf(100, 60, 61, 62).with(span(0, 56), borrowing), false},
		"those holders answer":                      {rollOf(100).with(span(0, 56), joinedSince), true},

		"the caller has lost three":               {rollOf(100).without(three, noon.Unix(), 0), false},
		"two others have lost three":              {rollOf(100).without(three, noon.Unix(), 20, 21), false},
		"one other says that it has lost three":   {rollOf(100).without(three, noon.Unix(), 20, 20), true},
		"three were lost before the cut":          {rollOf(100).without(three, cutAt-1, 0), true},
		"three were lost past the roll":           {rollOf(100).without([]int{70, 71, 72}, noon.Unix(), 0), true},
		"two are lost and one is silent":          {rollOf(100, 12).without([]int{10, 11}, noon.Unix(), 0), false},
		"all have restarted and one is silent":    {rollOf(100, 20).with(span(0, 20), restarted), true},
		"one has restarted and two are silent":    {rollOf(100, 20, 21).with(three[:1], restarted), false},
		"three have restarted, one's disk is old": {rollOf(100).with(three, restarted).with([]int{5}, sawAnOldDisk), false},
		"that old disk knows that it is a copy":   {rollOf(100).with(three, restarted).with([]int{5}, sawAnOldDisk).with(three[:1], copied), true},
		"one lacks only its copy's run":           {rollOf(100).with(three, restarted).with([]int{5}, sawACopyRun), true},
		"so does one, and one is silent":          {rollOf(100, 20).with(three, restarted).with([]int{5}, sawACopyRun), false},
		"the copy itself has gone back":           {rollOf(100).with(three, restarted).with([]int{5}, sawACopyRun).with(three[:1], ranAsThatCopy), false},
		"the original has gone back too":          {rollOf(100).with(three, restarted).with([]int{5}, sawACopyRun).with([]int{6}, sawAnOldDisk), false},
		"three have restarted, two from copies":   {rollOf(100).with(three, restarted).with(three[:2], copied), false},

		"one has lost three, and two are copies": {rollOf(100).without(three, noon.Unix(), 20).with([]int{21, 22}, restoredAt(cutAt)), false},
		"one has lost three, and two are silent": {rollOf(100, 21, 22).without(three, noon.Unix(), 20), false},
		"one has lost three, and one is silent":  {rollOf(100, 21).without(three, noon.Unix(), 20), true},

		"one old table has three, and two are silent": {rollOf(100, 21, 22).without(three, noon.Unix(), 20).with([]int{20}, fromAnOldTable), true},
		"two old tables have three":                   {rollOf(100).without(three, noon.Unix(), 20, 21).with([]int{20, 21}, fromAnOldTable), false},
		"the caller's old table has three":            {rollOf(100).without(three, noon.Unix(), 0).with([]int{0}, fromAnOldTable), false},

		"a snapshot has no history, and two are silent": {rollOf(100, 20, 21).with(three[:1], startedOnce).with([]int{5}, sawAnOldDisk), false},
		"a fellow has seen that one fall":               {rollOf(100, 20, 21).with(three[:1], startedOnce).with([]int{5}, wasNotShown(6, 3)), false},
		"it fell before the cut":                        {rollOf(100, 20, 21).with(three[:1], startedOnce).with([]int{5}, wasNotShown(6, 2)), true},
		"it has only restarted":                         {rollOf(100, 20, 21).with(three[:1], startedOnce).with([]int{5}, wasNotShown(5, 3)), true},
		"it has run since before the cut":               {rollOf(100, 20, 21).with([]int{5}, sawAnOldDisk), true},
		"one says that three are snapshots":             {rollOf(100).with(three, startedOnce).with([]int{5}, sawThreeFall), true},
		"two say so":                                    {rollOf(100).with(three, startedOnce).with([]int{5, 6}, sawThreeFall), false},

		"two copies have no history, and one is silent": {rollOf(100, 12).with(three[:2], restoredAt(cutAt)), false},
		"those copies had caught up before the cut":     {rollOf(100, 12).with(three[:2], restoredAt(cutAt-1)), true},
		"two copies have no history, and all answer":    {rollOf(100).with(three[:2], restoredAt(cutAt)), true},
		"three copies have no history":                  {rollOf(100).with(three, restoredAt(cutAt)), false},
		"an old disk is pushed out, and all answer":     {rollOf(100).with(three, restarted).with([]int{5}, sawAnOldDisk).with(three, pushedOut), true},
		"a restart is pushed out, and two are silent":   {rollOf(100, 20, 21).with(three[:1], restarted).with(three, pushedOut), false},
	} {
		if got, progress := broken.Call(c.roll, noon); got.Equal(&caughtUp) != c.want || !c.want && !got.Equal(&broken.History) {
			t.Errorf("%s: %+v leaves %v", name, progress, &got.History)
		}
	}
}

func TestARollCallAsksInWavesUntilItHasPassedEnoughConstantMembers(t *testing.T) {
	everyone := rollOf(200).with(span(0, 56), func(p *Present) { p.Enrolled = cutAt + 1 })
	roll, s := everyone, broken
	roll.Present = everyone.Present[:1:1]
	for wave := 0; s.Partial(); wave++ {
		var progress Progress
		if s, progress = s.Call(roll, noon); wave > 3 {
			t.Fatalf("it is still at %+v", progress)
		}
		for _, m := range progress.Ask {
			roll.Present = append(roll.Present, *everyone.of(int(m.ID[0])))
		}
	}
	if asked := len(roll.Present); asked < 56+RollLength || asked > 56+RollLength+ring.Quorum {
		t.Errorf("it asked %d peers", asked)
	}
}

func TestARollCallAsksThoseWhomOnlyOtherTablesHave(t *testing.T) {
	unknown := []int{10, 11, 12}
	for _, namers := range [][]int{{9}, {8, 9}} {
		roll := rollOf(100).without(unknown, 0).with(namers, func(p *Present) { p.Next = setOf(10, 11, 12, 12, 13) })
		if s, progress := broken.Call(roll, noon); s.Partial() != (len(namers) > 1) || len(progress.Ask) != len(unknown)*(len(namers)-1) {
			t.Errorf("named by %v: partial %t, %+v", namers, s.Partial(), progress)
		}
	}
}

func TestARestartedPeerIsAskedAgainIfNothingElseIsInTheWay(t *testing.T) {
	restarted := func(p *Present) { p.Restarted = true }
	for _, c := range []struct{ lost, ask []int }{{[]int{20, 21}, []int{3}}, {[]int{20, 21, 22}, nil}} {
		s, progress := broken.Call(rollOf(100).without(c.lost, noon.Unix(), 0).with([]int{0, 3}, restarted), noon)
		if !s.Partial() || !slices.EqualFunc(progress.Ask, c.ask, func(m standing.Member, n int) bool { return m.ID == idOf(n) }) {
			t.Errorf("with %v lost: partial %t, %+v", c.lost, s.Partial(), progress)
		}
	}
}

func TestARollCallGoesOnPastTheEdgeOfTheTable(t *testing.T) {
	edged := func(silent ...int) Roll {
		roll := rollOf(100, silent...).with(span(0, 56), func(p *Present) { p.Enrolled = cutAt + 1 })
		roll.Members, roll.Whole = roll.Members[:40], false
		return roll
	}
	s, progress := broken.Call(edged(56, 57, 58), noon)
	if !s.Partial() || len(progress.Ask) != 3 || progress.Ask[0].ID != idOf(56) {
		t.Fatalf("with the holders unheard: %+v leaves %v", progress, &s.History)
	}
	if s, progress = broken.Call(edged(), noon); s.Partial() {
		t.Errorf("with everyone present: %+v", progress)
	}
}

func TestARollCallWaitsForAnOwedSetThatNobodyRemembersLosing(t *testing.T) {
	doubting := Founded(oldSet)
	doubting.Owed, doubting.DoubtUntil, doubting.SureAt = []Set{setOf(3, 4, 10, 11, 12)}, noon.Add(DoubtLasts).Unix(), cutAt
	if s, _ := doubting.Call(rollOf(100).without([]int{10, 11, 12}, cutAt-1, 0), noon); !s.Partial() {
		t.Fatal("the doubt ends with a quorum of the owed set unheard")
	}

	s, _ := doubting.Call(rollOf(100).without([]int{10, 11}, cutAt-1, 0), noon)
	if !s.Equal(&caughtUp) {
		t.Fatalf("with one of them back: %v", &s.History)
	}
	if s, ok := s.Renew(Self{ID: idOf(0)}, reports(doubting.History, 1, 2), now, Patience); !ok || s.Partial() {
		t.Errorf("with fellows that have yet to call the roll: renewed %v, to %v", ok, &s.History)
	}
}

func TestABreakEndsOnlyThroughAFellowThatHadNone(t *testing.T) {
	self := Self{ID: idOf(0)}
	s, ok := broken.Renew(self, reports(broken.History, 1, 2, 3, 4), now, 0)
	if !ok || !s.Settled() || !s.Partial() || s.RollSince() != cutAt {
		t.Fatalf("with fellows from its own side: renewed %v, to %+v", ok, s)
	}

	lapsed := caughtUp
	lapsed.Rooted = false // as a peer without standing reports
	if s, _ := s.Renew(self, reports(lapsed, 1, 2), now, 0); !s.Partial() {
		t.Error("fellows that do not know of their own break have ended this one")
	}
	if s, _ := s.Renew(self, slices.Concat(reports(broken.History, 1), reports(caughtUp, 2)), now, 0); !s.Equal(&caughtUp) {
		t.Errorf("with a fellow that was whole throughout: %v", &s.History)
	}
}

func TestANewcomerInheritsItsFellowsBreak(t *testing.T) {
	newcomer := State{Named: newSet, History: History{Proven: true, Active: true}}
	fellows := reports(broken.Rename(newSet, 0).History, 1, 2, 3)
	s, ok := newcomer.Renew(Self{ID: idOf(5)}, fellows, now, 0)
	if !ok || s.BrokenUntil != broken.BrokenUntil || s.RollSince() != cutAt {
		t.Errorf("renewed %v, to %+v", ok, s)
	}
}

func TestASecondBreakKeepsTheFirstsStartAndItsDay(t *testing.T) {
	later := noon.Add(time.Hour)
	s := broken.Break(later.Unix(), later, false).Wait(DoubtLasts)
	if s.RollSince() != cutAt {
		t.Errorf("a roll call would overlook the first %d s", s.RollSince()-cutAt)
	}
	if s.Overdue(noon.Add(DoubtLasts-time.Second)) || !s.Overdue(noon.Add(DoubtLasts)) {
		t.Error("the wait does not end a day after the first")
	}
}

func TestAGuideIsAskedAgainAboutThoseWhomItPassedOver(t *testing.T) {
	away := []int{12, 13, 14}
	beyondTheTable := func(roll Roll, next ...int) Roll {
		roll.Members, roll.Whole = roll.Members[:10], false
		roll.of(11).Next = setOf(next...)
		return roll.with(span(0, 12), func(p *Present) { p.Enrolled = cutAt + 1 })
	}

	state, progress := broken.Call(beyondTheTable(rollOf(40).without(away, cutAt+5, 15, 16), 15, 16), noon)
	if !state.Partial() || len(progress.Ask) != 1 || progress.Ask[0].ID != idOf(11) || progress.Unheard != len(away) {
		t.Fatalf("while its table lacks three: partial %t, %+v", state.Partial(), progress)
	}

	state, progress = broken.Call(beyondTheTable(rollOf(40).without(away, cutAt+5, 15, 16), 12, 13, 14, 15), noon)
	if !state.Partial() || len(progress.Ask) != len(away) || progress.Ask[0].ID != idOf(12) {
		t.Fatalf("once it lists them: partial %t, %+v", state.Partial(), progress)
	}
}

// Three survivors evicted the same nine peers in different orders, so they owe more sets than a list holds.
func TestARollCallEndsADoubtHoweverManySetsAreOwed(t *testing.T) {
	named, lost := setOf(0, 1, 2, 12, 13), span(3, 12)
	passingThrough := func(first ...int) State {
		s := Founded(oldSet)
		for _, a := range first {
			for _, b := range lost[slices.Index(lost, a)+1:] {
				s = s.Rename(setOf(0, 1, 2, a, b), 0).Rename(setOf(0, 1, a, b, 12), 0)
			}
		}
		return s.Rename(named, 0)
	}
	self, fellows := Self{ID: idOf(0)}, slices.Concat(reports(passingThrough(4).History, 1), reports(passingThrough(5).History, 2))
	s, ok := passingThrough(3).Reform(self, fellows, noon, Suspicion)
	if !ok || !s.Rooted || !Bounded(s.Owed) || !s.Owed[0].IsPool() {
		t.Fatalf("re-formed %v, to %v", ok, &s.History)
	}

	everyone := slices.Concat(reports(s.History, 1, 2), reports(History{Proven: true}, span(3, 14)...))
	if s, ok = s.Renew(self, everyone, now, 0); !ok || !s.Partial() {
		t.Fatalf("with members that remember none of those sets: renewed %v, to %v", ok, &s.History)
	}
	if got, _ := s.Call(rollOf(100).without([]int{3, 7, 11}, cutAt-1, 0), noon); !got.Partial() {
		t.Error("the doubt ends with three members of the pool unheard")
	}
	if got, progress := s.Call(rollOf(100).without([]int{3, 7}, cutAt-1, 0), noon); !got.Equal(&caughtUp) {
		t.Errorf("with two unheard: %+v leaves %v", progress, &got.History)
	}
}

// The restarted one may be a snapshot that nobody can notice, and with the two it may have saved a write.
func TestKnownBugTwoDeathsAndARestartFlagADay(t *testing.T) {
	knownbug.Always(t, func() error {
		if s, _ := broken.Call(rollOf(16, 10, 11).with([]int{5}, func(p *Present) { p.Restarted = true }), noon); s.Partial() {
			return errors.New("the roll call does not end")
		}
		return nil
	})
}

// Everybody has answered, but the restarted one may be a snapshot, and so a third old disk.
func TestKnownBugTwoCopiesAndARestartFlagADay(t *testing.T) {
	restarted := func(p *Present) { p.Restarted = true }
	copied := func(p *Present) { p.Memory.CopiedIn = 2 }
	knownbug.Always(t, func() error {
		if s, _ := broken.Call(rollOf(16).with(span(0, 3), restarted).with(span(0, 2), copied), noon); s.Partial() {
			return errors.New("the roll call does not end")
		}
		return nil
	})
}

// Each may as well have been an old backup, and the three may have saved a write on their side.
func TestKnownBugThreeFoldersMovedDuringASplitFlagADay(t *testing.T) {
	knownbug.Always(t, func() error {
		if s, _ := broken.Call(rollOf(10).with(span(4, 7), func(p *Present) { p.CopyUntil = cutAt + 60 }), noon); s.Partial() {
			return errors.New("the roll call does not end")
		}
		return nil
	})
}

func TestALaterAnswerForgetsNobody(t *testing.T) {
	lost := func(i int) Absentee {
		return Absentee{Peer: Tag(idOf(i)), Pos: placeOf(setOf(i)[0]), Until: noon.Unix()}
	}
	answer := Attendance{Absent: []Absentee{lost(1)}, Next: setOf(4, 5)}
	answer.Renew(Attendance{Absent: []Absentee{lost(2)}, Next: setOf(5, 6)}, placeOf, noon)
	if want := []Absentee{lost(1), lost(2), lost(4)}; !slices.Equal(answer.Absent, want) || !slices.Equal(answer.Next, setOf(5, 6)) {
		t.Errorf("it names %v as absent and %v as next", answer.Absent, answer.Next)
	}
}

func TestALaterAnswerTakesBackNoWord(t *testing.T) {
	tags, lost := make([]uint32, 6), make([]Absentee, 6)
	for i := range lost {
		tags[i] = Tag(idOf(i))
		lost[i].Peer = tags[i]
	}
	// Of peer 0 it has since heard, 1 is as stale as before, and 4 and 5 are new.
	answer := Attendance{Absent: lost[:3], Stale: tags[:2], Next: setOf(3)}
	answer.Renew(Attendance{Absent: lost, Stale: tags[1:5]}, placeOf, noon)
	if want := []uint32{tags[1], tags[4]}; !slices.Equal(answer.Stale, want) {
		t.Errorf("%v are stale, want %v", answer.Stale, want)
	}
}
