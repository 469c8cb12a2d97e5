package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
)

const tracedSearches, tracedPublishes, tracedLacking = 30, 15, 15

// tracer lists the requests behind the worst figures.
type tracer struct {
	*Report
	members map[int]history.Member
	faults  map[int][]history.Fault
	trips   *table
}

func (r *Report) newTracer() tracer {
	t := tracer{r, map[int]history.Member{}, map[int][]history.Fault{}, &table{Head: []string{"Their calls", "method", "asked and answered, in ms from the start"}}}
	for _, f := range r.record.Faults {
		for _, peer := range f.Peers {
			t.faults[peer] = append(t.faults[peer], f)
		}
	}
	for _, m := range r.record.Members {
		t.members[m.Peer] = m
	}
	return t
}

// WriteTrace lists the slowest searches and publishes among those that were timed.
// Answers that lack a due post count as infinitely slow, so they get a list of their own.
func (r *Report) WriteTrace(w io.Writer) error {
	t := r.newTracer()
	var whole, lacking []*check.Outcome
	for i := range r.result.Answers {
		switch out := &r.result.Answers[i]; {
		case out.Class == "", out.Search == nil && out.Lookup == nil:
		case wait(*out) == check.Never:
			lacking = append(lacking, out)
		default:
			whole = append(whole, out)
		}
	}
	searches := []table{t.searchTable("Slowest searches", whole, tracedSearches), t.searchTable("Failed, or lack a due post", lacking, tracedLacking)}
	err := writeTables(w, append(searches, *t.trips, t.publishTable()))
	if err == nil {
		_, err = fmt.Fprintln(w)
	}
	return err
}

func slowest[T any](all []T, n int, wait func(T) time.Duration) []T {
	sorted := slices.SortedFunc(slices.Values(all), func(a, b T) int { return cmp.Compare(wait(b), wait(a)) })
	return sorted[:min(n, len(sorted))]
}

// origin gives the cells that say when, where and for how long.
func (t tracer) origin(op history.Op, took time.Duration) []string {
	m, reach := t.members[op.Peer], "open"
	if m.ClientOnly {
		reach = "NAT"
	}
	return []string{
		fmt.Sprintf("%.3fs", op.Due.Seconds()), fmt.Sprint(op.Peer), millis.format(inMillis(m.Delay)), reach,
		millis.format(inMillis(took)), fmt.Sprintf("%d ms", (op.Start - op.Due).Milliseconds()),
	}
}

func traceHead(title string, more ...string) table {
	return table{Head: append([]string{title, "peer", "delay", "reach", "took", "sent late"}, more...)}
}

func (t tracer) searchTable(title string, outcomes []*check.Outcome, n int) table {
	list := traceHead(title, "in the peer", "class", "results", "partial", "query", "shards (responders)")
	for _, out := range slowest(outcomes, n, func(out *check.Outcome) time.Duration { return out.Wait }) {
		if s := out.Search; s != nil {
			list.add(false, append(t.origin(s.Op, out.Wait), answerCells(out, s.Query, s.Cursor, s.Err, s.Answer)...)...)
			t.addTrips(s.Op, s.Answer.Calls)
		} else {
			l := out.Lookup
			list.add(false, append(t.origin(l.Op, out.Wait), answerCells(out, l.Query, l.Cursor, l.Err, l.Answer)...)...)
			t.addTrips(l.Op, l.Answer.Calls)
		}
	}
	return list
}

func answerCells[T history.Post | history.Profile](out *check.Outcome, query, cursor, failure string, a history.Answer[T]) []string {
	if query = fmt.Sprintf("%.60q", query); cursor != "" {
		query += ", later page"
	}
	var states []string
	for _, s := range a.Shards {
		state := fmt.Sprintf("%.24q %s", s.Term, s.State)
		if s.State == history.Missing && s.Covered {
			state += " and covered"
		}
		states = append(states, fmt.Sprintf("%s (%d)", state, len(s.Responders)))
	}
	if failure != "" {
		states = append(states, fmt.Sprintf("failed: %q", failure))
	}
	return []string{millis.format(inMillis(a.Took)), string(out.Class), fmt.Sprint(len(a.Results)), cmp.Or(string(out.Cause), "no"), query, strings.Join(states, ", ")}
}

func (t tracer) publishTable() table {
	list := traceHead("Slowest publishes", "first reply", "terms", "text", "shards then short of a quorum (acks)")
	kept := slices.DeleteFunc(slices.Clone(t.result.Saves), func(s check.Save) bool { return s.Publish == nil })
	for _, save := range slowest(kept, tracedPublishes, func(s check.Save) time.Duration { return s.Wait }) {
		var short []string
		for _, at := range save.Publish.Receipt.Shards {
			if len(at.Acked) < ring.Quorum {
				short = append(short, fmt.Sprintf("%.24q (%d)", at.Term, len(at.Acked)))
			}
		}
		reply := save.Publish.Receipt.State
		if save.Publish.Err != "" {
			reply = fmt.Sprintf("%.40q", save.Publish.Err)
		}
		if len(short) > 1 && len(short) == len(save.Publish.Receipt.Shards) {
			short = []string{"all"}
		}
		list.add(false, append(t.origin(save.Publish.Op, save.Wait),
			reply, fmt.Sprint(len(save.Publish.Receipt.Shards)), fmt.Sprintf("%.30q", save.Publish.Text), cmp.Or(strings.Join(short, ", "), "none"))...)
	}
	return list
}
