package copymark_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/copymark"
	"github.com/murmur-search/murmur/internal/store"
)

// start opens a folder as a peer does, and reports whether it was taken for a copy.
func start(t *testing.T, dir string) (copied bool) {
	t.Helper()
	return startJoined(t, dir, time.Time{})
}

// startJoined is start for a store that says when its peer joined.
func startJoined(t *testing.T, dir string, joined time.Time) (copied bool) {
	t.Helper()
	path := filepath.Join(dir, "store.db")
	past := copymark.Look(path)
	past.Joined = joined
	st, err := store.Open(path, store.Options{})
	check(t, err)
	check(t, errors.Join(copymark.Renew(dir, st, past, func(store.Writer) error { copied = true; return nil }), st.Close()))
	return copied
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
		"an earlier run's store, put back in place": {func(dir, _ string) (string, error) {
			path := filepath.Join(dir, "store.db")
			backup, err := os.ReadFile(path)
			start(t, dir)
			return dir, errors.Join(err, os.WriteFile(path, backup, 0o600))
		}, true},
	} {
		dir := t.TempDir()
		if start(t, dir) {
			t.Fatal("a store without a mark is taken for a copy")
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
