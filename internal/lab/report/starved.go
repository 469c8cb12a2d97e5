package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
)

// A search waits for about four packets in turn. Within these limits on their lateness, the machine adds
// less than a tenth to its median and its p99. It may lose half as much as the links do.
const (
	maxMeanLateness Number = 4 // ms
	maxVeryLate     Number = 0.01
	maxLost         Number = 0.005
	// untimedSlack widens them for stages that time nothing, where the peers' timeouts only must not fire.
	untimedSlack = 5
)

// Effort is how the machines kept up with one stage, or how one of them did.
type Effort struct {
	Stage history.Stage `json:"stage"`
	// Seconds are on the run's clock. Slowed is the real time of one, pauses aside.
	Seconds     Number `json:"seconds"`
	RealSeconds Number `json:"real_seconds"`
	Slowed      Number `json:"slowed"`
	Paused      Number `json:"paused"`
	Busy        Number `json:"busy"`
	Stolen      Number `json:"stolen"`
	CoreHours   Number `json:"core_hours"`
	Late        Number `json:"late_ms"`
	VeryLate    Number `json:"very_late"`
	Lost        Number `json:"lost"`
	LiveMB      Number `json:"live_mb"` // the most on one machine
	// Starved lists the machines that did not keep up.
	Starved []int `json:"starved,omitempty"`

	from           time.Duration
	machine, peers int
	machines       []Effort
}

func groupBy[T any, K comparable](all []T, key func(T) K) map[K][]T {
	groups := map[K][]T{}
	for _, one := range all {
		k := key(one)
		groups[k] = append(groups[k], one)
	}
	return groups
}

func effortOf(strains []history.Strain, machines int) Effort {
	var sum history.Strain
	var coreTime time.Duration
	for _, s := range strains {
		sum.Real, sum.Paused, sum.CPU = sum.Real+s.Real, sum.Paused+s.Paused, sum.CPU+s.CPU
		sum.Packets, sum.VeryLate, sum.Waited = sum.Packets+s.Packets, sum.VeryLate+s.VeryLate, sum.Waited+s.Waited
		sum.Datagrams, sum.Lost = sum.Datagrams+s.Datagrams, sum.Lost+s.Lost
		sum.LiveBytes, sum.Stolen = max(sum.LiveBytes, s.LiveBytes), sum.Stolen+s.Stolen
		coreTime += s.Real * time.Duration(s.Cores)
	}
	first := strains[0]
	return Effort{
		Stage: first.Stage, from: first.At - time.Second, machine: first.Machine, peers: first.Peers,
		Seconds:     ratio(len(strains), machines),
		RealSeconds: Number(sum.Real.Seconds()) / Number(machines),
		Slowed:      Number((sum.Real - sum.Paused).Seconds()) / Number(len(strains)),
		Paused:      ratio(int64(sum.Paused), int64(sum.Real)),
		Busy:        ratio(int64(sum.CPU), int64(coreTime)),
		Stolen:      ratio(int64(sum.Stolen), int64(coreTime)),
		CoreHours:   Number(coreTime.Hours()),
		Late:        ratio(inMillis(sum.Waited), Number(sum.Packets)),
		VeryLate:    ratio(sum.VeryLate, sum.Packets),
		Lost:        ratio(max(0, sum.Lost), sum.Datagrams),
		LiveMB:      Number(sum.LiveBytes) / 1e6,
	}
}

// overLimits is above 1 for a machine that starved. Peers that start have no timeouts to keep yet.
func (e Effort) overLimits() Number {
	over := max(e.Late/maxMeanLateness, e.VeryLate/maxVeryLate, e.Lost/maxLost)
	switch e.Stage {
	case history.Starting:
		return 0
	case history.Traffic:
		return over
	default:
		return over / untimedSlack
	}
}

func measureEfforts(strains []history.Strain) (efforts []Effort) {
	byStage := groupBy(strains, func(s history.Strain) history.Stage { return s.Stage })
	for _, stage := range history.Stages {
		byMachine := groupBy(byStage[stage], func(s history.Strain) int { return s.Machine })
		if len(byMachine) == 0 {
			continue
		}
		all := effortOf(byStage[stage], len(byMachine))
		for _, machine := range slices.Sorted(maps.Keys(byMachine)) {
			own := effortOf(byMachine[machine], 1)
			if own.overLimits() > 1 {
				own.Starved, all.Starved = []int{machine}, append(all.Starved, machine)
			}
			all.machines = append(all.machines, own)
		}
		efforts = append(efforts, all)
	}
	return efforts
}

// judgeEfforts names what starved. From then on, a promise that only a wait has broken is neither kept nor broken.
func (r *Report) judgeEfforts() {
	var starved []string
	since := check.Never
	for _, e := range r.Efforts {
		if e.Stage == history.Traffic && r.Run.Paced {
			r.Slowed = e.Slowed
		}
		if len(e.Starved) > 0 {
			starved, since = append(starved, e.describeStarvation()), min(since, e.from)
		}
	}
	r.Starved, r.Unproven = strings.Join(starved, "; "), map[check.Kind]int{}
	for kind, n := range r.Broken {
		isEarlier := func(v check.Violation) bool { return v.Kind == kind && v.At < since-check.Deadline }
		if r.Starved != "" && kind.IsLateness() && !slices.ContainsFunc(r.Violations, isEarlier) {
			r.Unproven[kind] = n
			delete(r.Broken, kind)
		}
	}
}

func (e Effort) describeStarvation() string {
	worst := slices.MaxFunc(e.machines, func(a, b Effort) int { return cmp.Compare(a.overLimits(), b.overLimits()) })
	return fmt.Sprintf("machines %v in the %s (on %d packets waited %s, %s of them 20 ms or more, and %s were lost)",
		e.Starved, e.Stage, worst.machine, millis.format(worst.Late), share.format(worst.VeryLate), share.format(worst.Lost))
}

func (r *Report) starvedStages() string {
	var stages []string
	for _, e := range r.Efforts {
		if len(e.Starved) > 0 {
			stages = append(stages, string(e.Stage))
		}
	}
	return strings.Join(stages, ", ")
}

func effortTable(title string, efforts []Effort, name func(Effort) string) table {
	t := table{Head: []string{
		title, "lasted", "really", "slowed", "paused", "busy", "stolen", "core-hours", "live",
		"packets waited", "20 ms", "lost", "",
	}}
	percent := func(decimals int, n Number) string { return fmt.Sprintf("%.*f%%", decimals, 100*n) }
	for _, e := range efforts {
		verdict := "valid"
		if len(e.Starved) > 0 {
			verdict = "STARVED"
		} else if e.Stage == history.Starting {
			verdict = "not judged"
		}
		t.add(len(e.Starved) > 0, name(e), seconds.format(e.Seconds), seconds.format(e.RealSeconds), plain.format(e.Slowed),
			percent(0, e.Paused), percent(0, e.Busy), percent(0, e.Stolen),
			fmt.Sprintf("%.2f", e.CoreHours), megabytes.format(e.LiveMB),
			fmt.Sprintf("%.2f ms", e.Late), percent(2, e.VeryLate), percent(2, e.Lost), verdict)
	}
	return t
}

func (r *Report) stageTable() table {
	return effortTable("Stage", r.Efforts, func(e Effort) string { return string(e.Stage) })
}
