//go:build unix

package store

import (
	"fmt"
	"testing"
)

// To move its map, bbolt waits for the open reads and blocks new ones meanwhile.
func TestAGrowingFileKeepsItsMap(t *testing.T) {
	s := openFile(t, tempPath(t), Options{})
	f := s.(*committer).Medium.(*file)
	before := f.db.Info().Data
	for i := range 300 {
		must(t, s.Update(func(w Writer) error {
			return w.Put(Postings, fmt.Appendf(nil, "%08d", i), make([]byte, 60_000))
		}))
		if f.db.Info().Data != before {
			t.Fatalf("the map moved after %d writes", i)
		}
	}
}
