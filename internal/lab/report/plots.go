package report

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
)

func (r *Report) charts() []chart {
	waitUnit := "ms"
	if r.Run.Virtual {
		waitUnit = "ms of virtual time"
	}
	byClass := slices.DeleteFunc(slices.Clone(r.Waits), func(s Spread) bool { return !slices.Contains(classes, check.Class(s.Name)) })
	charts := []chart{
		percentiles("Search wait by class", waitUnit, byClass),
		r.waitsOverTime(waitUnit),
		r.answersOverTime(),
		percentiles("Publish times and freshness", waitUnit, r.Writes),
	}
	if r.Upload != nil {
		charts = append(charts, r.uploadCharts()...)
	}
	if s := r.Stores; s != nil {
		charts = append(charts, ranked("Store sizes", string(s.Unit), "store", s.sizes))
	}
	charts = append(charts, r.copiesOverTime(), r.faultsOverTime())
	for _, g := range r.Gauges {
		charts = append(charts, r.gaugeOverTime(g))
	}
	return slices.DeleteFunc(charts, chart.isEmpty)
}

// percentiles stretches the tail: x is the number of nines.
func percentiles(title, unit string, spreads []Spread) chart {
	nines := func(thousandths int) Number { return Number(-math.Log10(1 - float64(thousandths)/1000)) }
	c := chart{title: title, xLabel: "percentile", yLabel: unit}
	for _, at := range []int{0, 500, 900, 990, 999} {
		c.xTicks = append(c.xTicks, tick{nines(at), plain.format(Number(at) / 10)})
	}
	for _, s := range spreads {
		line := series{name: s.Name}
		for at := 0; at < 1000; at += max(1, (1000-at)/10) {
			line.points = append(line.points, point{nines(at), s.at(at)})
		}
		c.series = append(c.series, line)
	}
	return c
}

func ranked(title, unit, name string, values []Number) chart {
	const most = 200
	line := series{name: name}
	for i := 0; i < len(values); i += 1 + len(values)/most {
		line.points = append(line.points, point{Number(i + 1), values[i]})
	}
	return chart{title: title, xLabel: "peers, highest first", yLabel: unit, series: []series{line}}
}

// bucket is what happened in one step of the run.
type bucket[T any] struct {
	middle Number // in seconds
	items  []T
}

// overTime groups items into about sixty steps, leaving out the empty ones.
func overTime[T any](r *Report, items []T, at func(T) time.Duration) []bucket[T] {
	step := max(time.Second, (r.Run.Duration / 60).Round(time.Second))
	groups := map[time.Duration][]T{}
	for _, item := range items {
		if t := at(item); t >= 0 && t < r.Run.Duration {
			groups[t/step] = append(groups[t/step], item)
		}
	}
	var buckets []bucket[T]
	for _, n := range slices.Sorted(maps.Keys(groups)) {
		buckets = append(buckets, bucket[T]{Number((n*step + step/2).Seconds()), groups[n]})
	}
	return buckets
}

// timeChart plots, for each bucket, one value for each name. Events are shaded.
func timeChart[T any](r *Report, title, unit string, names []string, buckets []bucket[T], values func([]T) []Number) chart {
	c := chart{title: title, xLabel: "seconds into the run", yLabel: unit, xTicks: roundTicks(Number(r.Run.Duration.Seconds()))}
	for _, e := range r.record.Events {
		c.bands = append(c.bands, band{e.Tag, Number(e.From.Seconds()), Number(e.To.Seconds())})
	}
	for _, name := range names {
		c.series = append(c.series, series{name: name})
	}
	for _, b := range buckets {
		for i, v := range values(b.items) {
			c.series[i].points = append(c.series[i].points, point{b.middle, v})
		}
	}
	return c
}

func (r *Report) answerBuckets(keep func(check.Outcome) bool) []bucket[check.Outcome] {
	kept := slices.DeleteFunc(slices.Clone(r.result.Answers), func(out check.Outcome) bool { return !keep(out) })
	return overTime(r, kept, func(out check.Outcome) time.Duration { return out.Due })
}

func (r *Report) waitsOverTime(unit string) chart {
	return timeChart(r, "Search wait over time", unit, []string{"p50", "p99"}, r.answerBuckets(isOrdinary), func(outs []check.Outcome) []Number {
		waits := make([]time.Duration, len(outs))
		for i, out := range outs {
			waits[i] = wait(out)
		}
		s := spreadOf("", waits)
		return []Number{s.P50, s.P99}
	})
}

func (r *Report) answersOverTime() chart {
	names := []string{"partial", "lacking, flagged", "lacking, silent", "failed"}
	buckets := r.answerBuckets(func(out check.Outcome) bool { return out.Class != "" })
	return timeChart(r, "Answers that are partial or lack a due post", "% of searches", names, buckets, func(outs []check.Outcome) []Number {
		a := countAnswers(outs)
		return []Number{100 * ratio(a.Partial, a.Timed), 100 * ratio(a.Flagged, a.Timed), 100 * ratio(a.Silent, a.Timed), 100 * ratio(a.Failed, a.Timed)}
	})
}

func (r *Report) uploadCharts() []chart {
	// A sample belongs to the step that it ends, not to the one that it starts.
	buckets := overTime(r, r.Upload.overTime, func(m uploadMoment) time.Duration { return m.at - 1 })
	sum := func(moments []uploadMoment) (total uploadMoment) {
		for _, m := range moments {
			total.add(m)
		}
		return total
	}
	busiest := timeChart(r, "Busiest peer's upload over 10 s", string(kbits), []string{"busiest peer"}, buckets,
		func(moments []uploadMoment) []Number { return []Number{sum(moments).busiest} })
	busiest.limit = uploadLimit
	kinds := timeChart(r, "Mean upload by kind of traffic", string(kbits), trafficKinds[:], buckets, func(moments []uploadMoment) (rates []Number) {
		total := sum(moments)
		for _, bytes := range total.bytes {
			rates = append(rates, inKbits(bytes, total.peerTime))
		}
		return rates
	})
	peaks := ranked("Upload by peer", string(kbits), "its highest over 10 s", descending(slices.Collect(maps.Values(r.Upload.peaks))))
	return []chart{busiest, kinds, peaks}
}

func (r *Report) copiesOverTime() chart {
	buckets := overTime(r, r.record.Copies, func(c history.Copies) time.Duration { return c.At })
	names := []string{"4 copies", "3 copies", "fewer"}
	return timeChart(r, "Ranges with fewer than five live copies", "% of ranges", names, buckets, func(samples []history.Copies) []Number {
		var with [len(history.Copies{}.Ranges)]int
		all := 0
		for _, sample := range samples {
			for copies, n := range sample.Ranges {
				with[copies] += n
				all += n
			}
		}
		return []Number{100 * ratio(with[4], all), 100 * ratio(with[3], all), 100 * ratio(with[0]+with[1]+with[2], all)}
	})
}

func (r *Report) faultsOverTime() chart {
	const mostKinds = 8 // the page's colours
	kinds := slices.SortedFunc(maps.Keys(r.Faults), func(a, b string) int { return cmp.Or(cmp.Compare(r.Faults[b], r.Faults[a]), cmp.Compare(a, b)) })
	kinds = kinds[:min(len(kinds), mostKinds)]
	buckets := overTime(r, r.record.Faults, func(f history.Fault) time.Duration { return f.At })
	sofar := make([]Number, len(kinds))
	return timeChart(r, "Faults applied", "% of all of its kind, so far", kinds, buckets, func(faults []history.Fault) []Number {
		for _, f := range faults {
			if i := slices.Index(kinds, f.Kind); i >= 0 {
				sofar[i] = min(100, sofar[i]+ratio(100, r.Faults[f.Kind]))
			}
		}
		return slices.Clone(sofar)
	})
}

func (r *Report) gaugeOverTime(g Gauge) chart {
	readings := slices.DeleteFunc(slices.Clone(r.record.Gauges), func(reading history.Gauge) bool { return reading.Name != g.Name })
	unit, scale := "", Number(1)
	if g.Unit == share {
		unit, scale = "%", 100
	}
	buckets := overTime(r, readings, func(reading history.Gauge) time.Duration { return reading.At })
	return timeChart(r, string(g.Name), unit, []string{"mean", "most"}, buckets, func(readings []history.Gauge) []Number {
		values := make([]Number, len(readings))
		for i, reading := range readings {
			values[i] = scale * Number(reading.Value)
		}
		return []Number{mean(values), slices.Max(values)}
	})
}
