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

// unmarked returns a folder as an earlier release left it, and when its peer joined.
func unmarked(t *testing.T) (dir string, joined time.Time) {
	t.Helper()
	dir = t.TempDir()
	st, err := store.Open(filepath.Join(dir, "store.db"), store.Options{})
	check(t, err)
	check(t, st.Close())
	return dir, time.Now()
}

func TestABackupFromBeforeMarksIsTakenForACopyAndAnUpgradeInPlaceIsNot(t *testing.T) {
	if dir, _ := unmarked(t); copymark.Look(filepath.Join(dir, "store.db")).Born.IsZero() {
		t.Skip("this file system keeps no times of birth")
	}
	// copyTo copies a folder. Unless later is 0, it then sets the time at which the copy was last written.
	copyTo := func(dir, other string, later time.Duration) (string, error) {
		err := os.CopyFS(other, os.DirFS(dir))
		if later != 0 {
			err = errors.Join(err, os.Chtimes(filepath.Join(other, "store.db"), time.Time{}, time.Now().Add(later)))
		}
		return other, err
	}
	for name, c := range map[string]struct {
		change func(dir, other string) (opens string, err error)
		copied bool
	}{
		"an upgrade in place":         {func(dir, _ string) (string, error) { return dir, nil }, false},
		"a rename":                    {func(dir, other string) (string, error) { return other, os.Rename(dir, other) }, false},
		"a change of mode":            {func(dir, _ string) (string, error) { return dir, os.Chmod(filepath.Join(dir, "store.db"), 0o640) }, false},
		"a copy":                      {func(dir, other string) (string, error) { return copyTo(dir, other, 0) }, true},
		"a copy that keeps the times": {func(dir, other string) (string, error) { return copyTo(dir, other, -time.Hour) }, true},
		"a move, and an hour's run":   {func(dir, other string) (string, error) { return copyTo(dir, other, time.Hour) }, false},
		"a restore over an upgraded store": {func(dir, _ string) (string, error) {
			path := filepath.Join(dir, "store.db")
			backup, err := os.ReadFile(path)
			start(t, dir)
			return dir, errors.Join(err, os.WriteFile(path, backup, 0o600), os.RemoveAll(path+".last"))
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, joined := unmarked(t)
			time.Sleep(1100 * time.Millisecond) // the store's date is in seconds
			dir, err := c.change(dir, filepath.Join(t.TempDir(), "other"))
			check(t, err)
			if first, second := startJoined(t, dir, joined), startJoined(t, dir, joined); first != c.copied || second {
				t.Errorf("a copy at the first start %v, and at the second %v", first, second)
			}
		})
	}
}

func TestAFirstMarkThatCouldNotBeSavedMakesNoCopy(t *testing.T) {
	dir, joined := unmarked(t)
	st, err := store.Open(filepath.Join(dir, "store.db"), store.Options{})
	check(t, err)
	check(t, st.Close())
	if copymark.Renew(dir, st, copymark.Past{}, nil) == nil {
		t.Fatal("a closed store has taken a mark")
	}
	if startJoined(t, dir, joined) {
		t.Error("the folder is taken for a copy")
	}
}
