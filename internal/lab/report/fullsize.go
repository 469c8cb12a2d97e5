package report

import (
	"slices"
	"strconv"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

// Sampled describes a rung of the ladder, or a pair.
type Sampled struct {
	Name     string `json:"name"`
	Count    int    `json:"count"`
	P50      Number `json:"p50_ms"`
	P99      Number `json:"p99_ms"`
	NotWhole Number `json:"not_whole"` // the share that is flagged or lacks a due post
}

func (r *Report) measureFullSize() {
	for _, sample := range workload.Samples {
		isOwn := ofClass(check.Class(sample.Name))
		if waits := r.spread(sample.Name, isOwn); waits.Count > 0 {
			notWhole := 1 - ratio(len(only(only(r.result.Answers, isOwn), isWhole)), waits.Count)
			r.FullSize = append(r.FullSize, Sampled{sample.Name, waits.Count, waits.P50, waits.P99, notWhole})
		}
	}
}

func (r *Report) judgeFullSize() {
	for _, s := range r.FullSize {
		i := slices.IndexFunc(workload.Samples, func(sample workload.Sample) bool { return sample.Name == s.Name })
		switch {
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
	t := table{Head: []string{"At full size", "count", "p50", "p99", "not whole"}}
	for _, s := range r.FullSize {
		t.add(false, s.Name, strconv.Itoa(s.Count),
			millis.format(s.P50), millis.format(s.P99), share.format(s.NotWhole))
	}
	return t
}
