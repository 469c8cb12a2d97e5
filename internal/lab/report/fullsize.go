package report

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

const estimate = "estimate, 150M posts"

// Sampled describes a rung of the ladder, a pair, or their weighted sum with the ordinary searches.
type Sampled struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	// Weight is the share of a full-size network's searches that it stands for.
	Weight   Number `json:"weight"`
	P50      Number `json:"p50_ms"`
	P99      Number `json:"p99_ms"`
	NotWhole Number `json:"not_whole"` // the share that is flagged or lacks a due post
}

// weighted is an answer that stands for a share of all.
type weighted struct {
	wait   time.Duration
	whole  bool
	weight Number
}

func weigh(answers []check.Outcome, together Number) (all []weighted) {
	for _, out := range answers {
		all = append(all, weighted{wait(out), isWhole(out), together / Number(len(answers))})
	}
	return all
}

// measureFullSize gives an estimate only if every rung was timed. Ordinary searches stand in for pairs that were not.
func measureFullSize(answers []check.Outcome) (rows []Sampled) {
	var all []weighted
	rest, complete := Number(1-workload.PeopleShare), true
	for _, sample := range workload.Samples {
		weight := Number(sample.Share * (1 - workload.PeopleShare))
		if own := weigh(only(answers, ofClass(check.Class(sample.Name))), weight); len(own) > 0 {
			rows, all, rest = append(rows, sumUp(sample.Name, own)), append(all, own...), rest-weight
		} else if sample.Postings > 0 {
			complete = false
		}
	}
	if !complete {
		return rows
	}
	all = append(all, weigh(only(answers, ofClass(check.OneWord, check.SeveralWords)), rest)...)
	all = append(all, weigh(only(answers, ofClass(check.People)), workload.PeopleShare)...)
	return append(rows, sumUp(estimate, all))
}

func sumUp(name string, all []weighted) Sampled {
	s := Sampled{Name: name, Count: len(all)}
	slices.SortFunc(all, func(a, b weighted) int { return cmp.Compare(a.wait, b.wait) })
	sums := make([]Number, len(all))
	for i, w := range all {
		if s.Weight += w.weight; !w.whole {
			s.NotWhole += w.weight
		}
		sums[i] = s.Weight
	}
	at := func(part Number) Number {
		i, _ := slices.BinarySearch(sums, part*s.Weight)
		return inMillis(all[i].wait)
	}
	s.P50, s.P99, s.NotWhole = at(0.5), at(0.99), s.NotWhole/s.Weight
	return s
}

func (r *Report) judgeFullSize() {
	for _, s := range r.FullSize {
		i := slices.IndexFunc(workload.Samples, func(sample workload.Sample) bool { return sample.Name == s.Name })
		switch {
		case s.Name == estimate:
			r.target(s.Name+": p50", s.P50, 150, millis, s.Count)
			r.target(s.Name+": p99", s.P99, 400, millis, s.Count)
		case workload.Samples[i].Postings == 0: // a pair is a search for several words like any other
			r.target(s.Name+": p50", s.P50, 200, millis, s.Count)
			r.target(s.Name+": p99", s.P99, 400, millis, s.Count)
		case workload.Samples[i].Postings <= deepSpan:
			r.target(s.Name+": p99", s.P99, 800, millis, s.Count)
		default:
			r.target(s.Name+": p50", s.P50, 600, millis, s.Count)
			r.targetAtLeast(s.Name+": whole", 1-s.NotWhole, 0.95, share, s.Count)
		}
	}
}

func (r *Report) fullSizeTable() table {
	t := table{Head: []string{"At full size", "count", "weight", "p50", "p99", "not whole"}}
	for _, s := range r.FullSize {
		t.add(false, s.Name, strconv.Itoa(s.Count), share.format(s.Weight),
			millis.format(s.P50), millis.format(s.P99), share.format(s.NotWhole))
	}
	return t
}
