package report

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

// SampleFile is where a part of the benchmark of the slowest searches keeps them, one JSON object a line.
const SampleFile = "searches.jsonl"

// SampledSearch is a timed search that stands for some of a full-size network's.
type SampledSearch struct {
	Part    string `json:"part"`
	Seed    uint64 `json:"seed"`
	Stratum string `json:"stratum"`
	// Weight is how many searches a second it stands for, if its run is the only one of its part.
	Weight float64     `json:"weight"`
	Class  check.Class `json:"class"`
	Deep   bool        `json:"deep"`
	Query  string      `json:"query"`
	Later  bool        `json:"later"`
	// Span is the postings of its rarest word that had to be read.
	Span    int     `json:"span"`
	Due     float64 `json:"due_s"`
	Wait    float64 `json:"wait_ms"`
	Delay   float64 `json:"reader_delay_ms"`
	Results int     `json:"results"`
	Flagged bool    `json:"flagged"`
	// Lacking says that it lacks a due post, or failed. It then counts as infinitely slow.
	Lacking bool    `json:"lacking"`
	Bytes   float64 `json:"bytes"`
	Rounds  int     `json:"rounds"`
	Cause   string  `json:"cause"`
	// Dying says that it came after a blackout. Stricken is that of history.Path.
	Dying    bool `json:"dying,omitempty"`
	Stricken bool `json:"stricken,omitempty"`
	// Calls are those of a slow or flagged search, as the trace gives them.
	Calls []string `json:"calls,omitempty"`
}

// SampledSearches lists those of the run. Bytes that no search was charged for, such as relays' refreshes and what
// contacts and holders send each other, are divided in proportion to the rest.
func (r *Report) SampledSearches() (all []SampledSearch) {
	if r.Run.Part == "" {
		return nil
	}
	var charged int64
	for _, out := range r.result.Answers {
		if out.Due >= 0 && out.Due < r.Run.Duration {
			charged += out.Path.Bytes
		}
	}
	var scale Number
	if r.Ledger != nil {
		scale = ratio(r.Ledger.Search.Bytes*r.Ledger.Search.Per, Number(charged))
	}
	t, from := r.newTracer(), time.Duration(0)
	for _, phase := range r.record.Phases {
		if phase.Name == history.Blackout {
			from = phase.From
		}
	}
	for _, out := range r.result.Answers {
		if r.Run.Part == scenario.Deep && out.Class == workload.TopRung {
			out.Weight = history.Weight{Stratum: workload.TopRung, Rate: 1}
		}
		if out.Class != "" && out.Weight.Rate > 0 && out.Due >= from {
			s := t.sampledSearch(out)
			s.Dying, s.Stricken = from > 0, out.Path.Stricken
			s.Bytes = float64(scale) * float64(out.Path.Bytes)
			all = append(all, s)
		}
	}
	return all
}

func (t tracer) sampledSearch(out check.Outcome) SampledSearch {
	s := SampledSearch{
		Part: t.Run.Part, Seed: t.Run.Seed, Stratum: out.Weight.Stratum, Weight: out.Weight.Rate,
		Class: out.Shape, Deep: out.Class == check.Deep, Later: out.Later, Span: out.Span,
		Due: out.Due.Seconds(), Wait: float64(inMillis(out.Wait)), Delay: float64(inMillis(t.members[out.Peer].Delay)),
		Flagged: out.Partial, Lacking: wait(out) == check.Never, Rounds: out.Path.Rounds,
	}
	var op history.Op
	var calls []history.Call
	if search := out.Search; search != nil {
		op, calls, s.Query, s.Results = search.Op, search.Answer.Calls, search.Query, len(search.Answer.Results)
	} else if lookup := out.Lookup; lookup != nil {
		op, calls, s.Query, s.Results = lookup.Op, lookup.Answer.Calls, lookup.Query, len(lookup.Answer.Results)
	}
	for _, c := range calls {
		s.Calls = append(s.Calls, c.Method+" "+t.trip(op, c))
	}
	s.Cause = causeOfWait(out.Path, t.members[out.Peer].Delay)
	return s
}

// The causes of a slow search. It has the first that applies.
const (
	manyRounds = "3+ rounds"
	twoRounds  = "2 rounds"
	refused    = "refused"
	lateRelays = "relays"
	farReader  = "slow link"
	latePeers  = "other"
)

var causesOfWaits = []string{manyRounds, twoRounds, refused, lateRelays, farReader, latePeers}

func causeOfWait(path history.Path, delay time.Duration) string {
	const slowLink = 45 * time.Millisecond // one way, as 5% of the storm's are
	switch {
	case path.Rounds > 2:
		return manyRounds
	case path.Rounds == 2:
		return twoRounds
	case path.Busy:
		return refused
	case path.Relays:
		return lateRelays
	case delay > slowLink:
		return farReader
	}
	return latePeers
}

// WriteSampledSearches writes a SampleFile.
func WriteSampledSearches(w io.Writer, all []SampledSearch) error {
	buffered := bufio.NewWriter(w)
	lines := json.NewEncoder(buffered)
	for _, s := range all {
		if err := lines.Encode(s); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// ReadSampledSearches reads a SampleFile.
func ReadSampledSearches(r io.Reader) (all []SampledSearch, err error) {
	for lines := json.NewDecoder(r); lines.More(); {
		var s SampledSearch
		if err := lines.Decode(&s); err != nil {
			return nil, fmt.Errorf("search %d: %w", len(all)+1, err)
		}
		if !(s.Weight > 0) || !slices.Contains(classes, s.Class) {
			return nil, fmt.Errorf("search %d has no weight or class", len(all)+1)
		}
		all = append(all, s)
	}
	return all, nil
}
