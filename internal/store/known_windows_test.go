package store

import (
	"fmt"
	"os"
	"testing"

	"github.com/murmur-search/murmur/internal/knownbug"
)

// bbolt sizes a file on Windows like its map, which doubles. That is read from its source: this test has only been compiled.
func TestKnownBugTheFileDoublesPastMaxBytes(t *testing.T) {
	const limit = 20 << 20
	path := tempPath(t)
	s := openFile(t, path, Options{MaxBytes: limit})
	var err error
	for i := 0; err == nil; i++ {
		err = s.Update(func(w Writer) error { return w.Put(Postings, fmt.Appendf(nil, "%08d", i), make([]byte, 60_000)) })
	}
	wantError(t, err, ErrFull)
	must(t, s.Close())
	file, err := os.Stat(path)
	must(t, err)
	knownbug.Sometimes(t, func() error {
		if file.Size() > limit+2*growthBytes {
			return fmt.Errorf("the file has %d bytes, at a limit of %d", file.Size(), limit)
		}
		return nil
	})
}
