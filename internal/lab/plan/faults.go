package plan

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// Kind is a kind of fault.
type Kind string

// The kinds of fault. docs/verify/lab.md describes each.
const (
	KillTwo         Kind = "kill-two"
	KillTwoChanging Kind = "kill-two-changing"
	KillThree       Kind = "kill-three"
	KillHalf        Kind = "kill-half"
	KillFounder     Kind = "kill-founder"
	KillPublisher   Kind = "kill-publisher"
	KillDeleter     Kind = "kill-deleter"
	PowerOne        Kind = "power-one"
	PowerAll        Kind = "power-all"
	DiskFull        Kind = "disk-full"
	DiskSlow        Kind = "disk-slow"
	DiskEmpty       Kind = "disk-empty"
	DiskOld         Kind = "disk-old"
	Pause           Kind = "pause"
	Cut             Kind = "cut"
	CutOneWay       Kind = "cut-one-way"
	BadPackets      Kind = "bad-packets"
	ClockWrong      Kind = "clock-wrong"
	ClockJump       Kind = "clock-jump"
	Double          Kind = "double"
	// These need a hand-over to be under way, so they are not among "all".
	Rival     Kind = "rival"
	KillChild Kind = "kill-child"
	// DiskOldThree always loses saved posts, so it is not among "all" either.
	DiskOldThree Kind = "disk-old-three"
	// PowerMany is the blackout, which has settings of its own.
	PowerMany Kind = "power-many"
	// These follow from the groups setting.
	CutGroups   Kind = "cut-groups"
	PowerGroups Kind = "power-groups"
	KillGroups  Kind = "kill-groups"
)

// Fault is one fault. Its victims are chosen when it strikes, from the ring as it then is.
type Fault struct {
	Kind     Kind
	At, Span time.Duration
	// ForGood means that the victims' data never returns.
	ForGood bool
	// Groups are the victims instead, if it strikes whole groups.
	Groups []int
}

// traits is what planning must know of a kind of fault.
type traits struct {
	kind Kind
	// loses is how many replicas of one shard it takes if it is for good.
	loses int
	// always is set if it is for good by its nature.
	always bool
	// needsDisk and needsClock are set if it needs a simulated one.
	needsDisk, needsClock bool
}

var kinds = []traits{
	{kind: KillTwo, loses: 2},
	{kind: KillTwoChanging, loses: 2},
	{kind: KillThree, loses: ring.Replicas},
	{kind: KillHalf, loses: ring.Replicas},
	{kind: KillFounder, loses: 1},
	{kind: KillPublisher, loses: 1},
	{kind: KillDeleter, loses: 1},
	{kind: PowerOne},
	{kind: PowerAll},
	{kind: DiskFull, needsDisk: true},
	{kind: DiskSlow, needsDisk: true},
	{kind: DiskEmpty, loses: 1, always: true},
	{kind: DiskOld, loses: 1, always: true},
	{kind: Pause},
	{kind: Cut},
	{kind: CutOneWay},
	{kind: BadPackets},
	{kind: ClockWrong, needsClock: true},
	{kind: ClockJump, needsClock: true},
	{kind: Double},
}

const (
	allKinds = "all"
	// Losses for good count as simultaneous unless this far apart, which leaves
	// time for any other fault to end and for repair to follow.
	repairTime = 3 * time.Minute
	// Most faults last this long: from less than a heartbeat to several replacements.
	shortestFault, longestFault = time.Second, time.Minute
)

// Kinds lists every kind of fault.
func Kinds() []string {
	names := make([]string, len(kinds))
	for i, t := range kinds {
		names[i] = string(t.kind)
	}
	return names
}

// chosenKinds resolves the faults setting. "all" is all that the mode can do.
func chosenKinds(s *scenario.Settings) ([]traits, error) {
	impossible := func(t traits) bool {
		return t.needsDisk && !s.InMemory() || t.needsClock && s.Mode == scenario.Process
	}
	if slices.Equal(s.Faults, []string{allKinds}) {
		return slices.DeleteFunc(slices.Clone(kinds), impossible), nil
	}
	var chosen []traits
	for _, name := range s.Faults {
		if kind := Kind(name); kind == Rival || kind == KillChild {
			if len(s.Handovers) == 0 {
				return nil, errors.New(name + " needs the handovers setting")
			}
			chosen = append(chosen, traits{kind: kind})
			continue
		}
		if Kind(name) == DiskOldThree {
			if !s.Beyond {
				return nil, errors.New(name + " needs beyond = on")
			}
			chosen = append(chosen, traits{kind: DiskOldThree, loses: ring.Quorum, always: true})
			continue
		}
		i := slices.Index(Kinds(), name)
		if i < 0 {
			return nil, fmt.Errorf("there is no fault %q; the kinds are %s", name, strings.Join(Kinds(), ", "))
		}
		if impossible(kinds[i]) {
			return nil, errors.New(name + " needs simulated disks or clocks: use the virtual mode, or the packed one with disks=memory")
		}
		chosen = append(chosen, kinds[i])
	}
	return chosen, nil
}

// drawFaults deals the chosen kinds like cards, so that a long run meets them all.
func (p *Plan) drawFaults() error {
	s, rng := &p.Settings, p.Rand("faults", 0)
	chosen, err := chosenKinds(s)
	if len(chosen) == 0 {
		return err
	}
	var deck []traits
	gap := func() time.Duration { return time.Duration(float64(s.FaultGap) * 2 * rng.Float64()) }
	for at := min(gap(), s.For/2); at < s.For-shortestFault; at += gap() {
		if len(deck) == 0 {
			deck = slices.Clone(chosen)
			rng.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		t := deck[0]
		deck = deck[1:]
		f := Fault{Kind: t.kind, At: at, Span: logBetween(rng, shortestFault, longestFault)}
		switch t.kind {
		case Pause:
			f.Span = logBetween(rng, shortestFault, s.LongestPause)
			if !p.has(Pause) {
				f.Span = s.LongestPause
			}
		case KillChild: // it lies in wait from the start, and outlasts the standbys' first try at the move
			f.At, f.Span = 0, Between(rng, longestFault*2/3, longestFault)
		case Double:
			f.Span = time.Minute
		case DiskOld, DiskOldThree, KillTwoChanging: // these take two steps
			f.Span = Between(rng, longestFault/2, longestFault)
		}
		f.Span = min(f.Span, s.For-f.At)
		f.ForGood = t.loses > 0 && (t.always || rng.IntN(2) == 0) && p.mayLose(t, at)
		if t.always && !f.ForGood || (t.kind == Double || t.kind == KillChild) && p.has(t.kind) {
			continue
		}
		p.Beyond = p.Beyond || f.ForGood && !p.withinPromise(t, at)
		p.Faults = append(p.Faults, f)
	}
	return nil
}

func (p *Plan) has(kind Kind) bool {
	return slices.ContainsFunc(p.Faults, func(f Fault) bool { return f.Kind == kind })
}

func (p *Plan) mayLose(t traits, at time.Duration) bool {
	return p.Settings.Beyond || p.withinPromise(t, at)
}

// withinPromise reports whether a loss for good leaves a quorum of every shard,
// even if all recent losses hit the same one.
func (p *Plan) withinPromise(t traits, at time.Duration) bool {
	lost := t.loses
	for _, f := range p.Faults {
		if f.ForGood && at-f.At < repairTime+p.Settings.LongestPause {
			if f.Kind == DiskOldThree {
				return false
			}
			lost += kinds[slices.Index(Kinds(), string(f.Kind))].loses
		}
	}
	return lost <= ring.Replicas-ring.Quorum
}
