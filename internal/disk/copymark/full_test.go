package copymark_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/murmur-search/murmur/internal/disk/copymark"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// openFullCopy opens a store that has lost its mark, and is larger than its limit.
func openFullCopy(t *testing.T) (dir string, st store.Store) {
	dir = t.TempDir()
	start(t, dir)
	marks, err := filepath.Glob(filepath.Join(dir, "mark-*"))
	check(t, errors.Join(err, os.Remove(marks[0])))
	st, err = store.Open(filepath.Join(dir, "store.db"), store.Options{MaxBytes: 1})
	check(t, err)
	t.Cleanup(func() { check(t, st.Close()) })
	return dir, st
}

func TestACopyIsNotedInAFullStore(t *testing.T) {
	dir, st := openFullCopy(t)
	key := []byte("copied")
	check(t, copymark.Renew(dir, st, func(w store.Writer) error { return w.Put(store.Meta, key, key) }))
	check(t, st.View(func(tx store.Reader) error {
		if tx.Get(store.Meta, key) == nil {
			t.Error("the copy was not noted")
		}
		return nil
	}))
}

func TestACopyThatCannotBeNotedIsReportedAndStaysOne(t *testing.T) {
	dir, st := openFullCopy(t)
	for range 2 {
		err := copymark.Renew(dir, st, func(store.Writer) error { return store.ErrFull })
		if !errors.Is(err, copymark.ErrUnnoted) || !errors.Is(err, store.ErrFull) {
			t.Errorf("the error is %v", err)
		}
	}
}
