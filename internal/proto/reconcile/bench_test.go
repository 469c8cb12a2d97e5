package reconcile

import (
	"fmt"
	"testing"
)

var benchSizes = []int{1000, 10_000, 100_000, 1_000_000}

// BenchmarkMissing times both sides and CBOR, with warm caches. We lack items chosen at random.
func BenchmarkMissing(b *testing.B) {
	for _, size := range benchSizes {
		for _, lacking := range []int{0, 1, 100, 10_000} {
			b.Run(fmt.Sprintf("items=%d/lacking=%d", size, lacking), func(b *testing.B) {
				items := postings(seeded(1), size+lacking)
				local, remote := newSet(items[:size]), newSet(items)
				e := pullFrom(b, local, remote, everything)
				before := local.reads.Load() + remote.reads.Load()
				for b.Loop() {
					pullFrom(b, local, remote, everything)
				}
				b.ReportMetric(float64(e.bytes), "bytes")
				b.ReportMetric(float64(e.rounds), "rounds")
				b.ReportMetric(float64(local.reads.Load()+remote.reads.Load()-before)/float64(b.N), "reads")
			})
		}
	}
}

func BenchmarkFirstSummary(b *testing.B) {
	for _, size := range benchSizes {
		b.Run(fmt.Sprint("items=", size), func(b *testing.B) {
			set := newSet(postings(seeded(1), size))
			for b.Loop() {
				set.Index = NewIndex(set)
				_, err := set.Summary(everything.from, everything.to)
				must(b, err)
			}
			b.ReportMetric(float64(cacheBytes(set.Index)), "cache-bytes")
		})
	}
}

func BenchmarkTouch(b *testing.B) {
	for _, summarise := range []bool{false, true} {
		b.Run(fmt.Sprint("summary=", summarise), func(b *testing.B) {
			items := postings(seeded(1), 100_000)
			set := newSet(items)
			pullFrom(b, set, set, everything)
			for i := 0; b.Loop(); i++ {
				set.Touch(items[i%len(items)].Key)
				if summarise {
					_, err := set.Summary(everything.from, everything.to)
					must(b, err)
				}
			}
		})
	}
}
