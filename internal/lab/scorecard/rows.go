package scorecard

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/report"
)

func rowsOf(runs []run) (rows []Row) {
	section := func(rowsOf func([]run) []Row, names ...string) {
		own := slices.DeleteFunc(slices.Clone(runs), func(r run) bool {
			return r.failure != nil || !slices.Contains(names, r.name)
		})
		if len(own) == 0 {
			return
		}
		for _, row := range rowsOf(own) {
			row.Starved = slices.ContainsFunc(own, func(r run) bool { return r.report.Starved != "" })
			rows = append(rows, row)
		}
	}
	section(stormRows, storm)
	section(fullSizeRows, ladder)
	section(trafficRows, crowd)
	section(trafficRows, tenfold)
	return slices.Concat(rows, tailRows(runs), verdictRows(runs))
}

// pool reports on the requests of several runs as one. Its figures for single peers mean nothing.
func pool(runs []run) *report.Report {
	record, results := &history.Record{Run: runs[0].record.Run}, []*check.Result{}
	for _, r := range runs {
		record.Costs, results = append(record.Costs, r.record.Costs...), append(results, r.result)
	}
	return report.Of(record, check.Conclude(record, results...))
}

func figures(decimals int, numbers ...report.Number) string {
	var written []string
	for _, n := range numbers {
		if math.IsInf(float64(n), 0) {
			written = append(written, "inf")
		} else {
			written = append(written, fmt.Sprintf("%.*f", decimals, n))
		}
	}
	return strings.Join(written, "/")
}

func row(name string, decimals int, numbers ...report.Number) Row {
	return Row{Name: name, Value: figures(decimals, numbers...)}
}

func trafficRows(runs []run) []Row {
	name, pooled := runs[0].name, pool(runs)
	search, save, a := pooled.SearchWaits(), pooled.SaveWaits(), pooled.Answers
	percent := func(n int) report.Number { return 100 * report.Number(n) / report.Number(a.Timed) }
	return []Row{
		row(name+" search p50/p99 ms", 0, search.P50, search.P99),
		row(name+" flagged/lacking %", 2, percent(a.Partial), percent(a.Flagged+a.Silent+a.Failed)),
		row(name+" saved p50/p95 s", 2, save.P50/1000, save.P95/1000),
	}
}

func stormRows(runs []run) []Row {
	var slowestClass, upkeep, busiest, cpu report.Number
	var saves []report.Number
	pooled := pool(runs)
	for _, class := range pooled.Waits {
		slowestClass = max(slowestClass, class.P99)
	}
	for _, r := range runs {
		upkeep += r.report.Upload.Upkeep / report.Number(len(runs))
		cpu += r.cpuOfAPeer() / report.Number(len(runs))
		busiest, saves = max(busiest, r.report.Upload.Busiest), append(saves, r.report.SaveWaits().P95/1000)
	}
	return append(trafficRows(runs),
		row("  p95 of best/worst seed", 2, slices.Min(saves), slices.Max(saves)),
		row("  worst class's p99 ms", 0, slowestClass),
		row("  kB a search/a post", 1, pooled.Ledger.Search.Bytes/1000, pooled.Ledger.Post.Bytes/1000),
		row("  upkeep/busiest kbit/s", 1, upkeep, busiest),
		row("  CPU of a peer ms/s", 2, cpu),
	)
}

// cpuOfAPeer counts every peer, asleep or not.
func (r *run) cpuOfAPeer() report.Number {
	for _, g := range r.report.Gauges {
		if g.Name == history.PackedCPU {
			used := g.Mean * r.report.Ledger.Membership.Per
			return used / report.Number(float64(r.settings.Peers)*r.settings.For.Seconds())
		}
	}
	return 0
}

func fullSizeRows(runs []run) (rows []Row) {
	for _, s := range pool(runs).FullSize {
		rows = append(rows, Row{Name: s.Name, Value: fmt.Sprintf("%s %.1f%%", figures(0, s.P50, s.P99), 100*s.NotWhole)})
	}
	return rows
}

func tailRows(runs []run) (rows []Row) {
	var searches []report.SampledSearch
	for _, r := range runs {
		searches = append(searches, r.sampled...)
	}
	if len(searches) == 0 {
		return nil
	}
	for _, r := range report.PoolTail(searches).Rows() {
		value := fmt.Sprintf("%s %.1f%% %.0f", figures(0, r.P50, r.P99), 100*r.Flagged, r.Kilobytes)
		rows = append(rows, Row{Name: "tail, " + r.Name, Value: value})
	}
	return rows
}

// verdictRows counts unsaved writes apart, since they have had only 30 s.
func verdictRows(runs []run) (rows []Row) {
	unsaved, broken := 0, 0
	for _, r := range runs {
		if r.failure != nil {
			rows = append(rows, Row{Name: r.String(), Value: "DID NOT FINISH", Failed: true})
			continue
		}
		for kind, n := range r.report.Broken {
			if kind == check.StuckWrite {
				unsaved += n
			} else {
				broken += n
			}
		}
	}
	return append(rows, Row{Name: "writes unsaved at the audit", Value: fmt.Sprint(unsaved)},
		Row{Name: "other violations", Value: fmt.Sprint(broken), Failed: broken > 0})
}
