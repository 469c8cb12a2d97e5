package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
)

const (
	slowPost, stuckPost = 2 * time.Second, 10 * time.Second
	listedTerms         = 30
	// maxMoments bounds the rows of a table by time.
	maxMoments = 150
)

// WriteExplanation divides the run's figures in the ways that show their causes.
func (r *Report) WriteExplanation(w io.Writer) error {
	timed := slices.DeleteFunc(slices.Clone(r.result.Answers), func(out check.Outcome) bool { return out.Class == "" })
	slow := slices.DeleteFunc(slices.Clone(r.result.Saves), func(s check.Save) bool { return s.Wait <= slowPost })
	delays := map[int]Number{}
	for _, m := range r.record.Members {
		delays[m.Peer] = inMillis(m.Delay)
	}
	terms := termsOf(slow)
	return writeTables(w, []table{
		searchesBy("Searches by second", timed, func(out check.Outcome) category { return r.moment(out.Due) }),
		searchesBy("By the share of posts with the rarest word", timed, rarity),
		searchesBy("By the reader's delay", timed, func(out check.Outcome) category {
			return categoryOf(delays[out.Peer], millis, 10, 15, 20, 30, 45, 65)
		}),
		pathTable(timed),
		postsBy("Posts by second", groupBy(r.result.Saves, func(s check.Save) category { return r.moment(s.Due) })),
		postsBy("Slow posts by what their first reply showed", groupBy(slow, func(s check.Save) category {
			return category{name: cmp.Or(s.Cause, "saved by then")}
		})),
		postsBy("Slow posts by the term that was short", terms),
		r.violationTable(),
		r.stuckTable(slow),
		r.levelTable(),
		r.machineTable(),
	})
}

// category is a row of a table. Rows are in the order of group, rank and name.
type category struct {
	group, name string
	rank        int
}

func inOrder[T any](groups map[category]T) []category {
	return slices.SortedFunc(maps.Keys(groups), func(a, b category) int {
		return cmp.Or(cmp.Compare(a.group, b.group), a.rank-b.rank, cmp.Compare(a.name, b.name))
	})
}

func categoryOf(n Number, unit Unit, bounds ...Number) category {
	rank, _ := slices.BinarySearch(bounds, n)
	if rank == len(bounds) {
		return category{name: "over " + unit.format(bounds[rank-1]), rank: rank}
	}
	return category{name: "up to " + unit.format(bounds[rank]), rank: rank}
}

func (r *Report) moment(at time.Duration) category {
	second := int(at.Truncate(r.Run.Duration.Truncate(maxMoments*time.Second)/maxMoments+time.Second) / time.Second)
	return category{name: fmt.Sprint(second), rank: second}
}

func rarity(out check.Outcome) (b category) {
	if out.Class != check.People && out.Class != check.HotTag {
		b = categoryOf(Number(out.Rarest), share, 0.0001, 0.001, 0.005, 0.03, 0.1)
		b.name = ", " + b.name
	}
	if b.group = string(out.Class); out.Later {
		b.group = "later page, " + b.group
	}
	b.name = b.group + b.name
	return b
}

func searchesBy(title string, outcomes []check.Outcome, key func(check.Outcome) category) table {
	t := table{Head: []string{title, "count", "raw p50", "raw p99", "over 400 ms", "flagged", "lack a post", "failed"}}
	groups := groupBy(outcomes, key)
	for _, b := range inOrder(groups) {
		var waits []time.Duration
		for _, out := range groups[b] {
			waits = append(waits, out.Wait)
		}
		s, those := spreadOf("", waits), func(is func(check.Outcome) bool) string { return countOf(groups[b], is) }
		t.add(false, b.name, fmt.Sprint(s.Count), millis.format(s.P50), millis.format(s.P99),
			those(func(out check.Outcome) bool { return out.Wait > slowSearch }),
			those(func(out check.Outcome) bool { return out.Partial }),
			those(func(out check.Outcome) bool { return out.Lacking }),
			those(func(out check.Outcome) bool { return out.Failed }))
	}
	return t
}

func countOf[T any](all []T, is func(T) bool) string {
	n := 0
	for _, one := range all {
		if is(one) {
			n++
		}
	}
	if n == 0 {
		return "0"
	}
	return fmt.Sprintf("%d (%.2f%%)", n, 100*ratio(n, len(all)))
}

func postsBy(title string, groups map[category][]check.Save) table {
	t := table{Head: []string{title, "count", "p50", "p95", "over 2 s", "over 10 s", "never saved"}}
	for _, b := range inOrder(groups) {
		s := spreadOf("", check.Waits(groups[b]))
		over := func(d time.Duration) string { return countOf(s.sorted, func(w time.Duration) bool { return w > d }) }
		t.add(false, b.name, fmt.Sprint(s.Count), millis.format(s.P50), millis.format(s.P95),
			over(slowPost), over(stuckPost), over(check.Never-1))
	}
	return t
}

func byTerm(saves []check.Save) map[string][]check.Save {
	groups := map[string][]check.Save{}
	for _, s := range saves {
		for _, term := range s.Terms {
			groups[term] = append(groups[term], s)
		}
	}
	return groups
}

// termsOf groups posts under the terms that held most of them up.
func termsOf(slow []check.Save) map[category][]check.Save {
	groups := map[category][]check.Save{}
	for term, saves := range byTerm(slow) {
		groups[category{name: fmt.Sprintf("%.24q", term), rank: -len(saves)}] = saves
	}
	for _, b := range inOrder(groups)[min(listedTerms, len(groups)):] {
		delete(groups, b)
	}
	return groups
}

func (r *Report) machineTable() table {
	var each []Effort
	for _, stage := range r.Efforts {
		if len(stage.machines) > 1 {
			each = append(each, stage.machines...)
		}
	}
	return effortTable("Machine", each, func(e Effort) string {
		return fmt.Sprintf("%s on %d, with %d peers", e.Stage, e.machine, e.peers)
	})
}

// levelTable sets the onset of the crowd apart from the rest.
func (r *Report) levelTable() table {
	const onset = 5 * time.Second
	t := table{Head: []string{
		"Members before the hot tag's home", "awake", "mean upload", "most in a second",
		"calls for searches: a second (busy, unanswered or given up, mean wait)",
	}}
	first := check.Never
	for _, l := range r.record.Levels {
		first = min(first, l.At)
	}
	groups := groupBy(r.record.Levels, func(l history.Level) category {
		b := category{group: "later", name: "the holders", rank: l.Level}
		if l.At < first+onset {
			b.group = "first 5 s"
		}
		if l.Level > 0 && l.Level < len(history.LevelEnds) {
			b.name = fmt.Sprintf("%d to %d", history.LevelEnds[l.Level-1]+1, history.LevelEnds[l.Level])
		}
		return b
	})
	for _, b := range inOrder(groups) {
		var sum history.Level
		for _, l := range groups[b] {
			sum.Peers, sum.Bytes, sum.MostBytes = sum.Peers+l.Peers, sum.Bytes+l.Bytes, max(sum.MostBytes, l.MostBytes)
			sum.Calls = append(sum.Calls, l.Calls...)
		}
		span := len(groupBy(groups[b], func(l history.Level) time.Duration { return l.At }))
		t.add(false, b.group+", "+b.name, fmt.Sprintf("%.0f", ratio(sum.Peers, span)),
			kbits.format(ratio(inKbits(sum.Bytes, time.Second), Number(sum.Peers))),
			kbits.format(inKbits(sum.MostBytes, time.Second)), describeCalls(sum.Calls, span))
	}
	return t
}

func describeCalls(all []history.Calls, seconds int) string {
	var parts []string
	methods := groupBy(all, func(c history.Calls) string { return c.Method })
	for _, method := range slices.Sorted(maps.Keys(methods)) {
		var sum history.Calls
		for _, c := range methods[method] {
			sum.Made, sum.Answered = sum.Made+c.Made, sum.Answered+c.Answered
			sum.Busy, sum.Waited = sum.Busy+c.Busy, sum.Waited+c.Waited
		}
		parts = append(parts, fmt.Sprintf("%s %.0f (%.0f%%, %.0f%%, %.0f ms)", method, ratio(sum.Made, int64(seconds)),
			100*ratio(sum.Busy, sum.Made), 100*ratio(sum.Made-sum.Busy-sum.Answered, sum.Made),
			ratio(inMillis(sum.Waited), Number(sum.Answered))))
	}
	return strings.Join(parts, ", ")
}
