package check

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"strconv"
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
	author, secret := keyOf("ann"), secretOf("ann")
	for i := range load.PastCount() {
		p := load.Past(i)
		w.Add(history.PastPost{ID: strconv.Itoa(i), Author: author, Time: p.Time, Text: p.Text})
	}
	for _, query := range load.AuditQueries(500_000, 0) {
		w.Add(history.Search{Op: w.op(), Query: query})
	}
	l := newLedger(&w.Record)
	queries, signed := indexQueries(l, w.Searches), map[int32]*history.Post{}
	for i := range w.Searches {
		q, a := queries[w.Searches[i].Query], &w.Searches[i].Answer
		a.Shards = shardsFor(strings.Fields(w.Searches[i].Query)...)
		for _, place := range window(q.lists).within(0, int32(len(l.posts))).newestFirst() {
			p := &l.posts[place]
			if q.verdict(place, p.text) != match.Yes {
				continue
			}
			if signed[place] == nil {
				signed[place] = &history.Post{ID: p.id, Author: author, Time: p.time, Text: p.text, Signed: []byte(p.text)}
			}
			if a.Results = append(a.Results, signed[place]); len(a.Results) == defaultLimit {
				a.Next = p.time.Format(time.RFC3339Nano)
				break
			}
		}
	}
	results := slices.Collect(maps.Values(signed))
	parallel(len(results), func(i int) { results[i].Signature = ed25519.Sign(secret, results[i].Signed) })

	for b.Loop() {
		if result := Run(&w.Record); len(result.Violations) > 0 {
			b.Fatal(result.Violations)
		}
	}
	b.ReportMetric(float64(len(results)), "signatures")
}
