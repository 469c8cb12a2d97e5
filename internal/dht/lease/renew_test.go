package lease

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

const now = time.Hour

var (
	noon = time.Date(2026, 1, 2, 12, 0, 0, 0, time.UTC)
	// Each of these sets has one member that the one before it lacks, and farSet shares only two with oldSet.
	oldSet, newSet, farSet = setOf(0, 1, 2, 3, 4), setOf(1, 2, 3, 4, 5), setOf(3, 4, 5, 6, 7)
	caughtUp               = Founded(nil).History
)

func idOf(n int) peerid.ID { return peerid.ID{byte(n)} }

func setOf(members ...int) (s Set) {
	for _, n := range members {
		s = append(s, peerid.Peer{ID: idOf(n)})
	}
	return s
}

// reports returns the same history from several peers, polled a second ago.
func reports(h History, from ...int) (all []Report) {
	for _, n := range from {
		all = append(all, Report{From: idOf(n), Asked: now - time.Second, History: h})
	}
	return all
}

func TestASetIsItsMembersInAnyOrderAtAnyAddress(t *testing.T) {
	moved := setOf(4, 2, 0, 1, 3)
	moved[0].Addr = netip.MustParseAddrPort("192.0.2.1:7000")
	if !moved.Same(oldSet) || moved.Name() != oldSet.Name() {
		t.Error("order or address changes a set")
	}
	for _, other := range []Set{newSet, oldSet[:4], nil, setOf(1, 1, 1, 1, 1)} {
		if other.Same(oldSet) || oldSet.Same(other) || other.Name() == oldSet.Name() {
			t.Errorf("%v passes for %v", other, oldSet)
		}
	}
}

func TestWhichReportsRenewALease(t *testing.T) {
	steady, restarted := Founded(oldSet), Founded(oldSet).Restarted(0)
	changed, jumped := steady.Rename(newSet, now-2*time.Second), steady.Rename(farSet, now-2*time.Second)
	newcomer := State{Named: farSet, History: History{Proven: true, Active: true}}
	liar := History{Open: []Set{setOf(20, 21, 22, 23, 24)}, Rooted: true, Proven: true}
	expired := reports(caughtUp, 1, 2)
	expired[0].Asked = now - Term
	caught := reports(History{}, 0, 3)
	caught[0].Liar, caught[1].Liar = true, true

	for name, c := range map[string]struct {
		state   State
		reports []Report
		want    bool
	}{
		"two fellows":                        {steady, reports(caughtUp, 1, 2), true},
		"one fellow":                         {steady, reports(caughtUp, 1), false},
		"one fellow and strangers":           {steady, reports(caughtUp, 1, 8, 9), false},
		"an expired poll":                    {steady, expired, false},
		"a liar who lists dead peers":        {steady, slices.Concat(reports(liar, 0), reports(caughtUp, 1, 2)), true},
		"one fellow and a caught liar":       {steady, slices.Concat(caught[:1], reports(caughtUp, 1)), true},
		"two caught liars":                   {steady, caught, false},
		"a caught liar as the only past":     {newcomer, slices.Concat(caught, reports(newcomer.History, 5, 6)), false},
		"restarted, with two fellows":        {restarted, reports(caughtUp, 1, 2), false},
		"restarted, with three fellows":      {restarted, reports(caughtUp, 0, 1, 2), true},
		"just restarted":                     {steady.Restarted(now), reports(caughtUp, 0, 1, 2), false},
		"three of five, all restarted":       {restarted, reports(restarted.History, 0, 1), false},
		"four of five, all restarted":        {restarted, reports(restarted.History, 0, 1, 2), true},
		"five of five, all restarted":        {restarted, reports(restarted.History, 0, 1, 2, 3), true},
		"a majority of the old and new sets": {changed, reports(changed.History, 1, 2), true},
		"polls from before the change":       {steady.Rename(newSet, now), reports(changed.History, 1, 2), false},
		"a majority of the new set alone":    {jumped, reports(jumped.History, 3, 5, 6, 7), false},
		"a fellow's open set, unheard":       {newcomer, reports(jumped.History, 3, 5), false},
		"only peers without a past":          {newcomer, reports(newcomer.History, 3, 5, 6, 7), false},
	} {
		got, ok := c.state.Renew(Self{ID: idOf(4)}, c.reports, now, 0)
		if ok != c.want || got.Fresh(now) != c.want || ok && !got.Settled() {
			t.Errorf("%s: renewed %v, to %+v", name, ok, got)
		}
	}
}

func TestTheRestartedDoNotRenewIfAMemberHasSeenADiskGoBack(t *testing.T) {
	restarted := Founded(oldSet).Restarted(0)
	lineage := Lineage{{Run: 30, Count: 1}, {Run: 20, Count: 5}, {Run: 10, Count: 7}}
	kept, lost, present := lineage[1], Stamp{Run: 20, Count: 6}, Stamp{Run: 30, Count: 9}
	for name, c := range map[string]struct {
		witness, subject int
		last             Stamp
		fell, provenIn   uint32
		away             int // a member that does not report, if not 0
		unasked, want    bool
	}{
		"a stamp that the disk has":          {subject: 1, last: kept, want: true},
		"a later stamp of the present run":   {subject: 1, last: present, want: true},
		"a stamp that it lacks":              {subject: 1, last: lost},
		"a run that it lacks":                {subject: 1, last: Stamp{Run: 25, Count: 1}},
		"it went back at this start":         {subject: 1, last: present, fell: 30, provenIn: 20},
		"it went back and restarted again":   {subject: 1, last: present, fell: 20, provenIn: 10},
		"it went back and caught up":         {subject: 1, last: present, fell: 20, provenIn: 20, want: true},
		"it went back long ago":              {subject: 1, last: present, fell: 5, provenIn: 20, want: true},
		"it went back and never caught up":   {subject: 1, last: present, fell: 5, provenIn: 4},
		"it is the renewing peer's own disk": {subject: 4, last: lost},
		"the renewing peer has seen it":      {witness: 4, subject: 1, last: lost},
		"a stranger says so":                 {witness: 9, subject: 1, last: lost, want: true},
		"it is a stranger's disk":            {subject: 9, last: lost, want: true},
		"a member was not asked":             {subject: 1, last: kept, unasked: true},
		"four of five, with a stamp it has":  {away: 3, subject: 1, last: kept, want: true},
		"four of five, with one it lacks":    {away: 3, subject: 1, last: lost},
		"four of five, and it went back":     {away: 3, subject: 1, last: present, fell: 30, provenIn: 20},
		"four of five, and one not asked":    {away: 3, subject: 1, last: kept, unasked: true},
		"the absent fifth went back":         {away: 3, subject: 3, last: lost, want: true},
	} {
		all := reports(restarted.History, 4, 0, 1, 2, 3, 9)
		all = slices.DeleteFunc(all, func(r Report) bool { return c.away != 0 && r.From == idOf(c.away) })
		for i := range all {
			if all[i].Memory.Own, all[i].ProvenIn = lineage, c.provenIn; all[i].From == idOf(c.witness) {
				all[i].Memory.Fellows, all[i].NoMemory = []Heard{{Peer: Tag(idOf(c.subject)), Last: c.last, Fell: c.fell}}, c.unasked
			}
		}
		self := Self{ID: all[0].From, Memory: all[0].Memory}
		if _, ok := restarted.Renew(self, all[1:], now, 0); ok != c.want {
			t.Errorf("%s: renewed %v", name, ok)
		}
		if reformed, _ := restarted.Reform(self, all[1:], noon, Patience); holds(reformed.Owed, oldSet) == c.want {
			t.Errorf("%s: a re-forming owes %v", name, reformed.Owed)
		}
	}
}

func TestALeaseRunsFromTheOldestPollThatItNeeds(t *testing.T) {
	polls := reports(caughtUp, 1, 2, 3)
	polls[0].Asked, polls[2].Asked = now-5*time.Second, now-2*time.Second
	s, _ := Founded(oldSet).Renew(Self{ID: idOf(4)}, polls, now, 0)
	if end := polls[2].Asked + Term; !s.Fresh(end-1) || s.Fresh(end) {
		t.Errorf("the lease runs from %v before now", now-s.AsOf)
	}
}

func TestReformedSetDoubtsUntilTheLostReturnOrADayPasses(t *testing.T) {
	self, stuck := Self{ID: idOf(4)}, Founded(oldSet).Rename(farSet, now-Patience)
	if _, ok := stuck.Reform(self, reports(stuck.History, 3), noon, Patience); ok {
		t.Fatal("two of five re-formed the set")
	}
	reformed, _ := stuck.Reform(self, reports(stuck.History, 3, 5), noon, Patience)
	fellows := reports(reformed.History, 3, 5)
	s, ok := reformed.Renew(self, fellows, now, 0)
	if !ok || !s.Settled() || s.DoubtUntil == 0 {
		t.Fatalf("writes do not go on under doubt: %+v", s)
	}

	returned := slices.Concat(fellows, reports(stuck.History, 0))
	if merged, _ := s.Renew(self, returned, now, 0); !merged.Equal(&caughtUp) {
		t.Errorf("with a majority of the old set back: %+v", merged)
	}
	if s = s.Wait(DoubtLasts); s.Overdue(noon.Add(DoubtLasts-time.Second)) || !s.Overdue(noon.Add(DoubtLasts)) {
		t.Error("the wait does not end after a day")
	}
}

func TestDoubtSpreadsToAWholePeerOnlyWhenItIsDesperate(t *testing.T) {
	doubters := reports(History{Owed: []Set{setOf(20, 21, 22, 23, 24)}, DoubtUntil: noon.Unix(), Active: true}, 1, 2)
	for stuck, desperate := range map[time.Duration]bool{Patience - 1: false, Patience: true} {
		s, ok := Founded(oldSet).Renew(Self{ID: idOf(4)}, doubters, now, stuck)
		if ok != desperate || (s.DoubtUntil != 0) != desperate || (len(s.Owed) == 1) != desperate {
			t.Errorf("desperate %v: renewed %v, to %+v", desperate, ok, s)
		}
	}
}

func TestASetThatOnePeerListsIsOwedOnlyIfNothingElseWillDo(t *testing.T) {
	self, stuck, invented := Self{ID: idOf(4)}, Founded(oldSet).Rename(farSet, now-Suspicion), setOf(20, 21, 22, 23, 24)
	liar := reports(History{Owed: []Set{invented}, DoubtUntil: noon.Unix(), Rooted: true, Active: true}, 6)
	liar[0].Asked = now

	reformed, ok := stuck.Reform(self, slices.Concat(liar, reports(stuck.History, 3, 5)), noon, Patience)
	if !ok || holds(reformed.Owed, invented) || !holds(reformed.Owed, oldSet) {
		t.Fatalf("re-formed %v, to %+v", ok, reformed)
	}
	if s, ok := reformed.Renew(self, slices.Concat(liar, reports(reformed.History, 3, 5)), now, 0); !ok || holds(s.Owed, invented) {
		t.Errorf("with two fellows: renewed %v, to %+v", ok, s)
	}
	for waited, want := range map[time.Duration]bool{Suspicion - 1: false, Suspicion: true} {
		s, ok := reformed.Renew(self, slices.Concat(liar, reports(reformed.History, 3)), now, waited)
		if ok != want || holds(s.Owed, invented) {
			t.Errorf("with one fellow, after %v: renewed %v, to %+v", waited, ok, s)
		}
	}

	newcomer := State{Named: farSet, History: History{Proven: true, Active: true}}
	s, ok := newcomer.Reform(self, slices.Concat(liar, reports(newcomer.History, 3)), noon, Suspicion)
	if !ok || !s.Rooted || !holds(s.Owed, invented) {
		t.Errorf("with no other past: re-formed %v, to %+v", ok, s)
	}
}

// The lister may be honest, and the only one here to know what followed that set.
func TestAPeerWhoseSetsAreNotBelievedClosesNoSet(t *testing.T) {
	first, named := setOf(0, 1, 2, 3, 4, 20, 21, 22, 23), setOf(span(0, 9)...)
	stuck := Founded(first).Rename(named, 0)
	lister := Founded(first).Rename(setOf(20, 21, 22, 23, 4, 30, 31, 32, 33), 0).Rename(named, 0)
	heard := append(reports(stuck.History, 1, 2, 3), reports(lister.History, 4)...)
	if s, ok := stuck.Reform(Self{ID: idOf(0)}, heard, noon, Suspicion); !ok || !holds(s.Forced, first) {
		t.Errorf("re-formed %v, to %v", ok, &s.History)
	}
}

func TestADoubtIsDatedAnewOnlyOnTheWordOfTwo(t *testing.T) {
	owing := inDoubt(setOf(3, 4, 10, 11, 12))
	later := owing.DoubtUntil + 30
	for redating, want := range map[int]int64{1: owing.DoubtUntil, 2: later} {
		fellows := reports(owing.History, 1, 2)
		for i := range redating {
			fellows[i].DoubtUntil = later
		}
		if s, ok := owing.Renew(Self{ID: idOf(0), Wall: noon}, fellows, now, 0); !ok || s.DoubtUntil != want {
			t.Errorf("on the word of %d: renewed %t, %d s later", redating, ok, s.DoubtUntil-owing.DoubtUntil)
		}
	}
}

func TestAHistoryThatIsCutShortLosesItsRoot(t *testing.T) {
	s := Founded(oldSet)
	for i := 1; i <= MaxPool+10; i++ {
		s = s.Rename(setOf(0, 1, 2, 3, 4+i), now)
		if !Bounded(s.Open) || s.Rooted != (4+i <= MaxPool) || s.Rooted && !covers(s.Open, oldSet) || s.Settled() {
			t.Fatalf("after %d changes: %+v", i, s)
		}
	}
}

// Published tables are read without a lock, and share their lists with the next.
func TestRenamingLeavesEarlierStatesAlone(t *testing.T) {
	base := State{Named: newSet, History: History{Open: append(make([]Set, 0, 4), oldSet)}}
	onward := base.Rename(farSet, now)
	base.Rename(oldSet, now)
	base.Named = setOf(9)
	base.Rename(farSet, now)
	if !slices.EqualFunc(onward.Open, []Set{oldSet, newSet}, Set.Same) || !slices.EqualFunc(base.Open, []Set{oldSet}, Set.Same) {
		t.Errorf("open sets became %v and %v", base.Open, onward.Open)
	}
}

func TestALiarsSetIsNotOwedBesideHonestSetsThatOnlyOneLists(t *testing.T) {
	through := func(between Set) State { return Founded(oldSet).Rename(between, 0).Rename(farSet, 0) }
	honest, invented := setOf(0, 3, 4, 5, 6), setOf(20, 21, 22, 23, 24)
	heard := slices.Concat(reports(through(honest).History, 3), reports(through(setOf(1, 3, 4, 5, 6)).History, 5),
		reports(History{Owed: []Set{invented}, Rooted: true}, 6))
	s, ok := through(newSet).Reform(Self{ID: idOf(4)}, heard, noon, Patience)
	if !ok || !holds(s.Owed, honest) || holds(s.Owed, invented) {
		t.Errorf("re-formed %v, to %+v", ok, s)
	}
}
