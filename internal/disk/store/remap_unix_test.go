//go:build unix

package store

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// Writing a gigabyte would take too long, so this looks at the map's size.
func TestALargeFileHasRoomInItsMap(t *testing.T) {
	if bits.UintSize == 32 {
		t.Skip("too few addresses")
	}
	const fileBytes, room = 2 << 30, 16 << 30
	path := tempPath(t)
	must(t, openFile(t, path, Options{}).Close())
	must(t, os.Truncate(path, fileBytes))
	db := openFile(t, path, Options{}).(*committer).Medium.(*file).db
	if mapped := reflect.ValueOf(db).Elem().FieldByName("datasz").Int(); mapped < fileBytes+room {
		t.Errorf("the map has %d MiB", mapped>>20)
	}
}

// To move its map, bbolt waits for the open reads and blocks new ones meanwhile.
func TestAGrowingFileKeepsItsMap(t *testing.T) {
	long.Test(t)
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

// The map here is as small as on Windows.
func TestKnownBugAReadWaitsForAnotherWhileTheMapMoves(t *testing.T) {
	s := openFile(t, tempPath(t), Options{})
	c := s.(*committer)
	f := c.Medium.(*file)
	must(t, c.alone(func() error { return errors.Join(f.db.Close(), f.attach(f.path, false, 0)) }))
	written := make(chan error, 1)
	knownbug.Always(t, func() error {
		return s.View(func(Reader) error {
			go func() { written <- Load(s, Postings, numberedModel(0, 2000).Entries) }()
			for len(written) == 0 {
				read := make(chan error, 1)
				go func() { read <- s.View(func(Reader) error { return nil }) }()
				select {
				case <-read:
					time.Sleep(time.Millisecond)
				case <-time.After(time.Second):
					return errors.New("a read has waited for a second")
				}
			}
			return nil
		})
	})
	must(t, <-written)
}
