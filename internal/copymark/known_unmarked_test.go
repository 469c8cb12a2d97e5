package copymark_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/store"
)

// Earlier releases left no mark, and a store whose peer never joined has no date to hold against its file's.
func TestKnownBugABackupFromBeforeMarksIsNotTakenForACopy(t *testing.T) {
	dir, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	st, err := store.Open(filepath.Join(dir, "store.db"), store.Options{})
	check(t, err)
	check(t, st.Close())
	check(t, os.CopyFS(backup, os.DirFS(dir)))
	start(t, dir)
	knownbug.Always(t, func() error {
		if !start(t, backup) {
			return errors.New("a backup passes for the folder itself")
		}
		return nil
	})
}

// The file keeps its time of birth, as in an upgrade in place.
func TestKnownBugABackupThatIsWrittenOverAnUnmarkedStoreIsNotTakenForACopy(t *testing.T) {
	dir, joined := unmarked(t)
	path := filepath.Join(dir, "store.db")
	backup, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path, backup, 0o600))
	knownbug.Always(t, func() error {
		if !startJoined(t, dir, joined) {
			return errors.New("a backup passes for the folder itself")
		}
		return nil
	})
}
