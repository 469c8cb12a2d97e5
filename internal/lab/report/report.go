// Package report turns a run's history into figures, holds them against the
// promises and the targets, and writes them as text, JSON or one HTML page.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
)

// Report is the outcome of a run.
type Report struct {
	Run history.Run `json:"run"`
	// Notes say what limits the meaning of the figures.
	Notes []string `json:"notes"`
	// Starved, unless empty, says why the run is invalid.
	Starved string   `json:"starved,omitempty"`
	Efforts []Effort `json:"stages,omitempty"`
	// Slowed is the mean factor of a slowed clock during the traffic.
	Slowed  Number  `json:"slowed,omitempty"`
	Checked Checked `json:"checked"`

	Promises   []Promise          `json:"promises"`
	Broken     map[check.Kind]int `json:"broken"`
	Unproven   map[check.Kind]int `json:"unproven"`   // what starvation may have caused
	Violations []check.Violation  `json:"violations"` // the earliest few of each kind
	Targets    []Target           `json:"targets"`    // only those that the run measured

	Waits    []Spread       `json:"waits"` // an answer that lacks a due post counts as infinite
	Writes   []Spread       `json:"writes"`
	FullSize []Sampled      `json:"full_size,omitempty"`
	Answers  Answers        `json:"answers"`
	Upload   *Upload        `json:"upload,omitempty"`
	Ledger   *Ledger        `json:"ledger,omitempty"`
	Stores   *Stores        `json:"stores,omitempty"`
	Tables   *Tables        `json:"tables,omitempty"`
	Mending  *check.Mending `json:"mending,omitempty"`
	Gauges   []Gauge        `json:"gauges"`
	Faults   map[string]int `json:"faults"` // how many of each kind were applied

	record *history.Record
	result *check.Result
}

// Checked counts what the checker looked at.
type Checked struct {
	Answers    int `json:"answers"`
	Audits     int `json:"audits"`
	Results    int `json:"results"`
	Signatures int `json:"signatures"`
	Receipts   int `json:"receipts"`
	Refusals   int `json:"refusals"`
	PastPosts  int `json:"past_posts"`
}

// Promise is one of the five, and how often it was broken.
type Promise struct {
	Number int    `json:"number"`
	Name   string `json:"name"`
	Broken int    `json:"broken"`
}

var promiseNames = []string{
	"saved posts are found, and deleted ones are not",
	"results are signed and match",
	"answers come in 2 s and account for their shards",
	"profiles never go back",
	"the rate is kept by refusing",
}

// New checks a history and measures it.
func New(record *history.Record) *Report { return Of(record, check.Run(record)) }

// Of measures a run that has been checked. Its record needs none of the requests.
func Of(record *history.Record, result *check.Result) *Report {
	r := &Report{
		Run: record.Run,
		Checked: Checked{
			Answers: len(result.Answers), Audits: result.Audits, Results: result.Results, Signatures: result.Signatures,
			Receipts: result.Receipts, Refusals: result.Refusals, PastPosts: record.Past.Posts,
		},
		Broken: maps.Clone(result.Counts), Violations: result.Violations,
		Answers: countAnswers(result.Answers),
		Ledger:  measureLedger(record),
		Stores:  measureStores(record),
		Tables:  measureTables(record),
		Mending: result.Mending,
		Gauges:  measureGauges(record),
		Efforts: measureEfforts(record.Strains),
		Faults:  map[string]int{},
		record:  record, result: result,
	}
	for i, name := range promiseNames {
		r.Promises = append(r.Promises, Promise{Number: i + 1, Name: name})
	}
	r.judgeEfforts()
	for kind, n := range r.Broken {
		if number := kind.Promise(); number > 0 {
			r.Promises[number-1].Broken += n
		}
	}
	for _, fault := range record.Faults {
		r.Faults[fault.Kind]++
	}
	r.Upload = measureUpload(record, r.Answers.Timed)
	r.measureWaits()
	r.measureFullSize()
	r.judgeTargets()
	r.addNotes()
	return r
}

func (r *Report) addNotes() {
	const coldBelow, enoughForP99 = 20_000, 100
	note := func(format string, args ...any) { r.Notes = append(r.Notes, fmt.Sprintf(format, args...)) }
	if r.Run.Virtual {
		note("Virtual time: waits count simulated delays and no computing. They are not real-time figures.")
	} else if !r.Run.Cold && r.Run.Peers < coldBelow {
		note("Not cold: peers of a small network know each other, so waits are lower than at full size.")
	}
	if lost := r.record.Lost; len(lost) > 0 {
		note("The history of machines %v is absent or cut short. What they sent last could not be checked.", lost)
	}
	var outages int64
	for _, s := range r.record.Strains {
		outages += s.Outages
	}
	if outages > 0 {
		note("%d times the real network cut one machine off from another. The figures include those faults.", outages)
	}
	if r.Run.Paced {
		note("Slowed %.1f times: every figure is on the slowed clock, where computing takes that much less time.", r.Slowed)
	}
	if r.Starved != "" {
		note("Starved, and so invalid: %s. Use --slow, or shrink the run.", r.Starved)
	}
	var few []string
	for _, s := range r.Waits {
		if s.Count < enoughForP99 {
			few = append(few, s.Name)
		}
	}
	if len(few) > 0 {
		note("Under %d searches, so the p99 is just the slowest: %s.", enoughForP99, strings.Join(few, "; "))
	}
}

// Passed reports whether the run is valid, every promise was kept and, if strict, every measured
// target met.
func (r *Report) Passed(strict bool) bool {
	return r.Starved == "" && len(r.Broken) == 0 && (!strict || r.missed() == 0)
}

func (r *Report) missed() int {
	missed := 0
	for _, t := range r.Targets {
		if !t.Met {
			missed++
		}
	}
	return missed
}

// Summary sums the run up in one line.
func (r *Report) Summary() string {
	verdict := "promises kept"
	if len(r.Broken) > 0 {
		verdict = "FAILED (" + tally(r.Broken) + ")"
	} else if r.Starved != "" {
		verdict = "no breach shown"
	}
	if r.Starved != "" {
		verdict = "INVALID (starved in the " + r.starvedStages() + "), " + verdict
	}
	if len(r.Unproven) > 0 {
		verdict += ", unproven (" + tally(r.Unproven) + ")"
	}
	line := fmt.Sprintf("%s seed %d, %d peers: %s; %d answers checked; %d of %d targets met",
		r.Run.Scenario, r.Run.Seed, r.Run.Peers, verdict, r.Checked.Answers, len(r.Targets)-r.missed(), len(r.Targets))
	if len(r.Waits) > 0 {
		line += fmt.Sprintf("; search p50 %s, p99 %s", millis.format(r.Waits[0].P50), millis.format(r.Waits[0].P99))
		if r.Run.Virtual {
			line += " in virtual time"
		}
	}
	if m := r.Mending; m != nil {
		line += fmt.Sprintf("; with every peer back, flags lasted %.1f s and pending posts %.1f s", m.Flags.Seconds(), m.Writes.Seconds())
	}
	if r.Run.Paced {
		line += fmt.Sprintf("; slowed %.1f times", r.Slowed)
	}
	if len(r.record.Lost) > 0 {
		line += fmt.Sprintf("; machines lost: %d", len(r.record.Lost))
	}
	return line
}

func tally[K ~string](counts map[K]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s: %d", name, counts[name]))
	}
	return strings.Join(parts, ", ")
}

// WriteJSON writes the report as one JSON object on one line.
func (r *Report) WriteJSON(w io.Writer) error {
	return json.NewEncoder(w).Encode(struct {
		*Report
		PromisesKept bool   `json:"promises_kept"`
		TargetsMet   bool   `json:"targets_met"`
		Summary      string `json:"summary"`
	}{r, len(r.Broken) == 0, r.missed() == 0, r.Summary()})
}
