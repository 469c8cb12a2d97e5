package copymark_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/disk/copymark"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// start opens a folder as a peer does, and reports whether it was taken for a copy.
func start(t *testing.T, dir string) (copied bool) {
	t.Helper()
	st, err := store.Open(filepath.Join(dir, "store.db"), store.Options{})
	check(t, err)
	check(t, copymark.Renew(dir, st, func(store.Writer) error { copied = true; return nil }))
	check(t, errors.Join(st.Update(putKey), st.Close()))
	return copied
}

func putKey(w store.Writer) error { return w.Put(store.Meta, []byte(metakey.Self), []byte("a key")) }

// Whether it was upgraded in place, unpacked, or written over another store, it has the same bits.
func TestAStoreFromBeforeMarksIsACopyUnlessItIsGivenOne(t *testing.T) {
	for _, given := range []bool{false, true} {
		dir := t.TempDir()
		st, err := store.Open(filepath.Join(dir, "store.db"), store.Options{})
		check(t, err)
		if check(t, st.Update(putKey)); given {
			check(t, copymark.Put(dir, st))
		}
		check(t, st.Close())
		if first, second := start(t, dir), start(t, dir); first == given || second {
			t.Errorf("given a mark %v: a copy at the first start %v, and at the second %v", given, first, second)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyACopyIsTakenForOne(t *testing.T) {
	for name, c := range map[string]struct {
		change func(dir, other string) (opens string, err error)
		copied bool
	}{
		"a restart": {func(dir, _ string) (string, error) { return dir, nil }, false},
		"a rename":  {func(dir, other string) (string, error) { return other, os.Rename(dir, other) }, false},
		"a copy of the folder": {func(dir, other string) (string, error) {
			time.Sleep(50 * time.Millisecond) // files' times are coarse
			return other, os.CopyFS(other, os.DirFS(dir))
		}, true},
		"a backup that has kept its mark's every time": {func(dir, other string) (string, error) {
			marks, _ := filepath.Glob(filepath.Join(dir, "mark-*"))
			link := filepath.Join(other, filepath.Base(marks[0]))
			err := errors.Join(os.CopyFS(other, os.DirFS(dir)), os.Remove(link), os.Link(marks[0], link))
			start(t, dir)
			return other, err
		}, true},
		"an earlier run's store, put back in place": {func(dir, _ string) (string, error) {
			path := filepath.Join(dir, "store.db")
			backup, err := os.ReadFile(path)
			start(t, dir)
			return dir, errors.Join(err, os.WriteFile(path, backup, 0o600))
		}, true},
	} {
		dir := t.TempDir()
		if start(t, dir) {
			t.Fatal("a new store is taken for a copy")
		}
		dir, err := c.change(dir, filepath.Join(t.TempDir(), "other"))
		check(t, err)
		if first, second := start(t, dir), start(t, dir); first != c.copied || second {
			t.Errorf("after %s: a copy at the first start %v, and at the second %v", name, first, second)
		}
		if marks, _ := filepath.Glob(filepath.Join(dir, "mark-*")); len(marks) != 1 {
			t.Errorf("after %s there are %d marks", name, len(marks))
		}
	}
}
