package simdisk

import (
	"crypto/rand"
	"encoding/binary"
	"testing"
)

// BenchmarkRun builds a million postings in which each post comes under 15 terms.
func BenchmarkRun(b *testing.B) {
	const entries, terms = 1_000_000, 15
	posts := make([][]byte, entries/terms)
	for i := range posts {
		posts[i] = make([]byte, 230)
		rand.Read(posts[i])
	}
	for b.Loop() {
		run, err := NewRun(func(yield func(k, v []byte) bool) {
			key := make([]byte, 40)
			for i := range entries {
				binary.BigEndian.PutUint64(key, uint64(i))
				if !yield(key, posts[i%len(posts)]) {
					return
				}
			}
		})
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(cap(run.data)+16*cap(run.slots))/entries, "bytes/entry")
	}
}
