package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// keptRequests is how many of the slowest requests of each sort a summary keeps whole. A trace lists fewer.
const keptRequests = 50

// Summary is one machine's part in a report: the verdict on each of its requests, and its other entries.
type Summary struct {
	Record history.Record
	Result *Result
}

// Summarize checks one machine's record, which must have the others' writes.
func Summarize(record *history.Record) *Summary {
	r := Share(record)
	var whole, lacking []*Outcome
	for i := range r.Answers {
		switch out := &r.Answers[i]; {
		case out.Class == "":
			out.Search, out.Lookup = nil, nil
		case out.Lacking || out.Failed:
			lacking = append(lacking, out)
		default:
			whole = append(whole, out)
		}
	}
	wait := func(out *Outcome) time.Duration { return out.Wait }
	for _, out := range slices.Concat(butSlowest(whole, wait), butSlowest(lacking, wait)) {
		out.Search, out.Lookup = nil, nil
	}
	quicker := butSlowest(r.Saves, func(s Save) time.Duration { return s.Wait })
	for i := range quicker {
		quicker[i].Publish = nil
	}
	return &Summary{Record: record.WithoutRequests(), Result: r}
}

// butSlowest sorts a list, and returns the part of it whose requests are not kept.
func butSlowest[T any](list []T, wait func(T) time.Duration) []T {
	slices.SortStableFunc(list, func(a, b T) int { return cmp.Compare(wait(b), wait(a)) })
	return list[min(len(list), keptRequests):]
}

// Merge adds up the summaries of a run's machines. There must be one at least, and a machine that has none is lost.
func Merge(summaries []*Summary) (*history.Record, *Result, error) {
	record, heard := &history.Record{Run: summaries[0].Record.Run}, map[int]bool{}
	var shares []*Result
	for _, s := range summaries {
		machine := s.Record.Run.Machine
		if s.Result == nil || heard[machine] || !s.Record.Run.Same(&record.Run) {
			return nil, nil, fmt.Errorf("the summary of machine %d is damaged, of another run, or was given twice", machine)
		}
		record.Merge(&s.Record)
		shares, heard[machine] = append(shares, s.Result), true
	}
	for machine := range record.Run.Machines {
		if !heard[machine] && !slices.Contains(record.Lost, machine) {
			record.Lost = append(record.Lost, machine)
		}
	}
	slices.Sort(record.Lost)
	return record, Conclude(record, shares...), nil
}
