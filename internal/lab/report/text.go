package report

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
)

// table is a part of the report, laid out once for both text and HTML.
type table struct {
	Head []string
	Rows []row
}

type row struct {
	Cells []string
	Bad   bool
}

func (t *table) add(bad bool, cells ...string) { t.Rows = append(t.Rows, row{cells, bad}) }

func (r *Report) title() string {
	title := fmt.Sprintf("%s: %d peers at load %g for %s, seed %d", r.Run.Scenario, r.Run.Peers, r.Run.Load, r.Run.Duration, r.Run.Seed)
	if r.Run.Mode != "" {
		title += ", " + r.Run.Mode
	}
	if r.Run.Cold {
		title += ", cold"
	}
	if r.Run.Paced {
		title += fmt.Sprintf(", slowed %.1f times", r.Slowed)
	}
	if r.Run.Machines > 1 {
		title += fmt.Sprintf(", on %d machines", r.Run.Machines)
	}
	return title
}

func (r *Report) waitTable(heading string, spreads []Spread) table {
	if r.Run.Virtual {
		heading += " (virtual time)"
	}
	t := table{Head: []string{heading, "count", "p50", "p95", "p99", "p99.9", "infinite"}}
	for _, s := range spreads {
		t.add(false, s.Name, strconv.Itoa(s.Count), millis.format(s.P50), millis.format(s.P95),
			millis.format(s.P99), millis.format(s.P999), strconv.Itoa(s.Infinite))
	}
	return t
}

func (r *Report) figureTable() table {
	t := table{Head: []string{"Figure", ""}}
	figure := func(name, format string, args ...any) { t.add(false, name, fmt.Sprintf(format, args...)) }
	c, a := r.Checked, r.Answers
	figure("checked", "%d answers (%d in the audit), %d results, %d signatures, %d receipts, %d refusals",
		c.Answers, c.Audits, c.Results, c.Signatures, c.Receipts, c.Refusals)
	figure("posts", "%d loaded, %d published", c.PastPosts, r.result.Published)
	if n := r.result.Changes; n != (check.Changes{}) {
		figure("changes", "%d edits, %d follows and %d unfollows saved; %d lists of follows read",
			n.Edits, n.Follows, n.Unfollows, n.Lists)
	}
	figure("timed searches", "%d: %d partial, %d failed; lacking a due post: %d flagged, %d silent",
		a.Timed, a.Partial, a.Failed, a.Flagged, a.Silent)
	if a.Partial > 0 {
		figure("answers flagged partial", "%s", tally(a.Causes))
	}
	for _, h := range r.record.Handovers {
		figure("hand-over", "%s", describeHandover(h))
	}
	if len(r.Faults) > 0 {
		figure("faults", "%s", tally(r.Faults))
	}
	if u := r.Upload; u != nil {
		var kinds []string
		for _, kind := range trafficKinds {
			kinds = append(kinds, kind+" "+kbits.format(u.Mean[kind]))
		}
		figure("mean upload", "%s", strings.Join(kinds, ", "))
		figure("upkeep of a storing peer", "%s", kbits.format(u.Upkeep))
		figure("busiest upload", "%s, by peer %d in the 10 s up to %.0f s", kbits.format(u.Busiest), u.BusiestPeer, u.BusiestAt.Seconds())
		if r.Ledger == nil { // peer processes tell only their bytes by kind
			figure("bytes a search", "%s, by all peers together", plain.format(u.BytesPerSearch))
		}
	}
	if s := r.Stores; s != nil {
		figure("stores", "mean %s, fullest %s", s.Unit.format(s.Mean), s.Unit.format(s.Fullest))
	}
	if r.Tables != nil {
		figure("tables as the traffic starts", "%s", r.Tables)
	}
	for _, g := range r.Gauges {
		figure(string(g.Name), "mean %s, most %s", g.Unit.format(g.Mean), g.Unit.format(g.Max))
	}
	return t
}

func (r *Report) targetTable() table {
	t := table{Head: []string{"Target", "measured", "at most", ""}}
	for _, target := range r.Targets {
		verdict := "met"
		if !target.Met {
			verdict = "MISSED"
		}
		limit := target.Unit.format(target.Limit)
		if target.AtLeast {
			limit = "at least " + limit
		}
		t.add(!target.Met, target.Name, target.Unit.format(target.Value), limit, verdict)
	}
	return t
}

func (r *Report) promiseTable() table {
	t := table{Head: []string{"Promise", ""}}
	for _, p := range r.Promises {
		verdict := "kept"
		if p.Broken > 0 {
			verdict = fmt.Sprintf("BROKEN (%d)", p.Broken)
		} else if r.Checked.Results == 0 {
			verdict = "not checked"
		} else if r.Starved != "" {
			verdict = "no breach shown"
		}
		t.add(p.Broken > 0, fmt.Sprintf("%d. %s", p.Number, p.Name), verdict)
	}
	return t
}

func (r *Report) tables() []table {
	return []table{
		r.promiseTable(), r.waitTable("Search wait", r.Waits), r.fullSizeTable(), r.waitTable("Freshness", r.Writes),
		r.stageTable(), r.figureTable(), r.ledgerTable(), r.targetTable(),
	}
}

func writeTables(w io.Writer, tables []table) error {
	for _, t := range tables {
		if len(t.Rows) == 0 {
			continue
		}
		columns := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		fmt.Fprintf(columns, "\n%s\n", strings.TrimRight(strings.Join(t.Head, "\t"), "\t"))
		for _, row := range t.Rows {
			fmt.Fprintf(columns, "  %s\n", strings.Join(row.Cells, "\t"))
		}
		if err := columns.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// WriteText writes the report for a terminal. Its last line is the Summary.
func (r *Report) WriteText(w io.Writer) error {
	var b strings.Builder
	b.WriteString(r.title() + "\n")
	for _, note := range r.Notes {
		b.WriteString("Note. " + note + "\n")
	}
	if err := writeTables(&b, r.tables()); err != nil {
		return err
	}
	for _, v := range r.Violations {
		fmt.Fprintf(&b, "\n%s\n", v)
	}
	_, err := fmt.Fprintf(w, "%s\n%s\n", b.String(), r.Summary())
	return err
}

func describeHandover(h history.Handover) string {
	to := "one shard"
	if h.Lanes > 0 {
		to = fmt.Sprint(h.Lanes, " lanes")
	}
	if h.Rival {
		to += ", as a rival"
	}
	return fmt.Sprintf("%q to %s, by %.0f s: on %d replicas, %d records there and %d left", h.Term, to, h.At.Seconds(), h.Holders, h.Moved, h.Left)
}
