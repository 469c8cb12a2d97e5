package plan

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/scenario"
)

func mustPlan(t *testing.T, s scenario.Settings) *Plan {
	t.Helper()
	if err := s.Check(); err != nil {
		t.Fatal(err)
	}
	p, err := New(s)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestTheStormHasItsShares(t *testing.T) {
	s, err := scenario.Load("storm")
	if err != nil {
		t.Fatal(err)
	}
	s.Peers, s.For = 10000, 30*time.Minute
	p := mustPlan(t, s)
	if !reflect.DeepEqual(p, mustPlan(t, s)) {
		t.Error("the same settings gave two plans")
	}
	expect := func(what string, want float64, is func(int, Peer) bool) {
		n := 0
		for i, peer := range p.Peers[:s.Peers] {
			if is(i, peer) {
				n++
			}
		}
		if got := float64(n) / float64(s.Peers); math.Abs(got-want) > want*0.12 {
			t.Errorf("%s: share %.3f, want %.3f", what, got, want)
		}
	}
	awayAt := func(at time.Duration, spans func(int) iter.Seq[Span]) func(int, Peer) bool {
		return func(i int, _ Peer) bool {
			return slices.ContainsFunc(slices.Collect(spans(i)), func(s Span) bool { return s.From <= at && at < s.To })
		}
	}
	expect("NAT", 0.5, func(_ int, p Peer) bool { return p.Link.NAT })
	expect("hostile and reachable", 0.025, func(_ int, p Peer) bool { return p.Hostile > 0 && !p.Link.NAT })
	expect("delay below the median", 0.5, func(_ int, p Peer) bool { return p.Link.Delay < medianDelay })
	expect("leaving", 0.1, func(_ int, p Peer) bool { return p.Leaves != Never })
	for _, at := range []time.Duration{-s.Warmup, 0, 10 * time.Minute} {
		expect("frozen", 0.05, awayAt(at, p.Stalls))
		expect("asleep", 0.15, awayAt(at, p.Naps))
	}
	expect("asleep from the start", 0.15, func(i int, _ Peer) bool { return p.StartsAsleep(i) })
	expect("dropping off in the warm-up, at one nap in 1,100 s", s.Warmup.Seconds()/1100, func(i int, _ Peer) bool {
		inWarmup := func(nap Span) bool { return -s.Warmup <= nap.From && nap.From < 0 }
		return slices.ContainsFunc(slices.Collect(p.Naps(i)), inWarmup)
	})
	expect("NATs above the median of 30 s to 10 min", 0.25, func(_ int, p Peer) bool {
		return p.Link.NATMemory > 134*time.Second
	})
	if joiners := len(p.Peers) - s.Peers; joiners < 900 || joiners > 1100 {
		t.Errorf("%d joiners, want about 1000", joiners)
	}
}

func TestSchedulesCoverEveryFault(t *testing.T) {
	seen, longest := map[string]bool{}, time.Duration(0)
	for seed := range uint64(300) {
		p := mustPlan(t, Schedule(seed))
		if p.Beyond && !p.Settings.Beyond {
			t.Errorf("seed %d goes beyond the promise unasked", seed)
		}
		for _, f := range p.Faults {
			seen[string(f.Kind)], longest = true, max(longest, f.Span)
			if f.At+f.Span > p.Settings.For {
				t.Errorf("seed %d: %+v outlasts the traffic", seed, f)
			}
		}
	}
	if len(seen) != len(Kinds()) || longest != time.Hour {
		t.Errorf("saw %v, the longest for %v", seen, longest)
	}
}

func TestImpossibleFaultsAreRefused(t *testing.T) {
	for _, name := range []string{"meteor", string(DiskFull), string(ClockJump)} {
		s := Schedule(1)
		s.Mode, s.Faults = scenario.Process, []string{name}
		if _, err := New(s); err == nil {
			t.Errorf("%s was accepted for processes", name)
		}
	}
}

func TestOnlyASmallRemnantOfTheBaselineIsOutnumbered(t *testing.T) {
	lose := func(at time.Duration, first, end int) (changes []Change) {
		for i := first; i < end; i++ {
			changes = append(changes, Change{At: at * time.Second, Peer: i})
		}
		return changes
	}
	nap := func(at, until time.Duration, first, end int) []Change {
		changes := lose(at, first, end)
		for i := range changes {
			changes[i].Until = until * time.Second
		}
		return changes
	}
	for name, c := range map[string]struct {
		changes        []Change
		nat, joins     int           // the last so many of 30 peers
		catchUp        time.Duration // how long the newcomers take to store
		want, doubtful bool
	}{
		"no loss":                         {},
		"a bare majority is left":         {changes: lose(10, 0, 14)},
		"half are left":                   {changes: lose(10, 0, 15), want: true},
		"nearly half, and much later one": {changes: append(lose(10, 0, 14), lose(500, 14, 15)...), want: true},
		"a quarter, and at once half":     {changes: append(lose(10, 0, 8), lose(15, 8, 15)...), want: true},
		"a quarter, and later half":       {changes: append(lose(10, 0, 8), lose(50, 8, 15)...)},
		"most losses are behind NAT":      {changes: lose(10, 10, 30), nat: 15},
		"newcomers after the loss":        {changes: lose(10, 0, 10), joins: 15, want: true},
		"newcomers before the loss":       {changes: lose(90, 0, 10), joins: 15},
		"the same peers are lost twice":   {changes: append(lose(10, 0, 14), lose(20, 0, 14)...)},

		"newcomers that are no members yet": {changes: lose(60, 0, 10), joins: 15, want: true},
		"newcomers that may be":             {changes: lose(62, 0, 10), joins: 15, doubtful: true},
		"newcomers that just are":           {changes: lose(65, 0, 10), joins: 15},
		"newcomers still catching up":       {changes: lose(70, 0, 10), joins: 15, catchUp: 11 * time.Second, doubtful: true},
		"newcomers that await their vote":   {changes: lose(70, 0, 10), joins: 15, catchUp: 6 * time.Second, doubtful: true},
		"newcomers that were just voted in": {changes: lose(70, 0, 10), joins: 15, catchUp: 5 * time.Second},
		"newcomers lost as they start":      {changes: lose(60, 10, 30), joins: 15},
		"a survivor was evicted meanwhile":  {changes: append(nap(5, 60, 28, 30), lose(30, 0, 14)...), want: true},
		"a survivor may have been":          {changes: append(nap(10, 60, 28, 30), lose(30, 0, 14)...), doubtful: true},
		"a survivor was only just away":     {changes: append(nap(20, 60, 28, 30), lose(30, 0, 14)...)},
		"a survivor was back in time":       {changes: append(nap(10, 60, 28, 30), lose(70, 0, 14)...)},
		"the lost were long asleep":         {changes: append(nap(10, 90, 0, 5), lose(50, 0, 15)...)},
		"a loss while all are down":         {changes: append(nap(10, 90, 0, 30), lose(50, 0, 14)...)},
		"a loss while half are cut off":     {changes: append(nap(10, 90, 15, 30), lose(50, 0, 14)...)},
		"most are away, and none is lost":   {changes: nap(10, 90, 0, 25)},
	} {
		p := &Plan{Peers: make([]Peer, 30)}
		for i := range c.nat {
			p.Peers[29-i].Link.NAT = true
		}
		for i := range c.joins {
			p.Peers[29-i].Joins = time.Minute
			c.changes = append(c.changes, Change{At: time.Minute + c.catchUp, Peer: 29 - i, Stores: true})
		}
		if surely, possibly := p.Outnumbered(c.changes); surely != c.want || possibly != (c.want || c.doubtful) {
			t.Errorf("%s: outnumbered surely %t, possibly %t", name, surely, possibly)
		}
	}
}

// Seeds are quoted in bug reports, so each must keep its plan.
func TestSchedulesKeepTheirPlans(t *testing.T) {
	sum := sha256.New()
	for seed := uint64(1); seed <= 1000; seed++ {
		p := mustPlan(t, Schedule(seed))
		s := &p.Settings
		fmt.Fprintln(sum, s.Peers, s.Load, s.For, s.Burst, s.Start, s.NAT, s.Faults, p.Beyond, len(p.Peers))
		for _, f := range p.Faults {
			fmt.Fprintln(sum, f.Kind, f.At.Milliseconds(), f.Span.Milliseconds(), f.ForGood)
		}
	}
	if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "736bb592c9c73da8" {
		t.Errorf("the plans have changed: their digest is %s", got)
	}
}

func TestHandoverSchedulesStayWithinThePromise(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(300) {
		p := mustPlan(t, HandoverSchedule(seed))
		if p.Beyond || p.Settings.HostileReplicas > 2 || p.Settings.HostileRelays > 2 {
			t.Errorf("seed %d goes beyond the promise", seed)
		}
		for _, f := range p.Faults {
			seen[string(f.Kind)] = true
		}
		if p.Settings.HostileReplicas == 2 {
			seen[p.Settings.ReplicaBehaviour] = true
		}
	}
	for _, want := range []string{string(KillTwo), string(PowerAll), string(Cut), string(Pause), string(Rival), string(KillChild), "invent", "echo", "withhold"} {
		if !seen[want] {
			t.Errorf("no schedule has %s", want)
		}
	}
}
