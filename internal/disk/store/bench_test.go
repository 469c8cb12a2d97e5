package store

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
)

// A peer's postings: 90,000 with 40-byte keys and 230-byte values, most under a position of their own.
const (
	benchEntries = 90_000
	benchScan    = 4096
)

func randomBytes(n int) []byte {
	b := make([]byte, 0, n+8)
	for len(b) < n {
		b = binary.BigEndian.AppendUint64(b, rand.Uint64())
	}
	return b[:n]
}

func loadPostings(b *testing.B, s Store) (keys [][]byte) {
	for range benchEntries {
		keys = append(keys, randomBytes(40))
	}
	slices.SortFunc(keys, bytes.Compare)
	must(b, Load(s, Postings, func(yield func(k, v []byte) bool) {
		for _, key := range keys {
			if !yield(key, randomBytes(230)) {
				return
			}
		}
	}))
	return keys
}

func insertPosting(s Store) error {
	return s.Update(func(w Writer) error { return w.Put(Postings, randomBytes(40), randomBytes(230)) })
}

func BenchmarkFile(b *testing.B) {
	path := tempPath(b)
	s := openFile(b, path, Options{})
	keys := loadPostings(b, s)
	must(b, s.Close())
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			must(b, openFile(b, path, Options{}).Close())
		}
		info, err := os.Stat(path)
		must(b, err)
		b.ReportMetric(float64(info.Size())/1e6, "file-MB")
	})
	benchStore(b, openFile(b, path, Options{}), keys)
}

func BenchmarkDisk(b *testing.B) {
	s := Simulated()()
	benchStore(b, s, loadPostings(b, s))
}

func benchStore(b *testing.B, s Store, keys [][]byte) {
	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			must(b, s.View(func(r Reader) error {
				left := benchScan
				r.Descend(Postings, nil, keys[benchScan+rand.IntN(len(keys)-benchScan)], func(_, _ []byte) bool {
					left--
					return left > 0
				})
				return nil
			}))
		}
	})
	b.Run("get", func(b *testing.B) {
		for b.Loop() {
			must(b, s.View(func(r Reader) error { r.Get(Postings, keys[rand.IntN(len(keys))]); return nil }))
		}
	})
	b.Run("insert", func(b *testing.B) {
		for b.Loop() {
			must(b, insertPosting(s))
		}
	})
	b.Run("insert-concurrent", func(b *testing.B) {
		b.SetParallelism(16)
		b.RunParallel(func(pb *testing.PB) {
			for pb.Next() {
				if err := insertPosting(s); err != nil {
					b.Error(err)
				}
			}
		})
	})
}
