package check

import (
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check/match"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

// BenchmarkRun checks right answers to half a million searches over a million posts.
func BenchmarkRun(b *testing.B) {
	w := newWorld()
	load, err := workload.New(workload.Config{Peers: 1000, PostsPerPeer: 1000, Epoch: w.Run.Epoch})
	if err != nil {
		b.Fatal(err)
	}
	w.Past = load.Past.Past
	for _, query := range load.AuditQueries(500_000, 0) {
		w.Add(history.Search{Op: w.op(), Query: query})
	}
	l := newLedger(load.Past, &w.Record)
	var asked []string
	for _, search := range w.Searches {
		asked = append(asked, search.Query)
	}
	queries, signed := indexQueries(l, asked), map[int32]*history.Post{}
	for i := range w.Searches {
		q, a := queries[w.Searches[i].Query], &w.Searches[i].Answer
		a.Shards = shardsFor(strings.Fields(w.Searches[i].Query)...)
		for _, place := range window(q.lists).within(0, l.size()).newestFirst() {
			p := l.at(place)
			if q.verdict(place, p.text) != match.Yes {
				continue
			}
			if signed[place] == nil {
				signed[place] = pastResult(load.Past, int(place))
			}
			if a.Results = append(a.Results, signed[place]); len(a.Results) == defaultLimit {
				a.Next = p.time.Format(time.RFC3339Nano)
				break
			}
		}
	}

	for b.Loop() {
		if result := Run(&w.Record); len(result.Violations) > 0 {
			b.Fatal(result.Violations)
		}
	}
	b.ReportMetric(float64(len(signed)), "signatures")
}
