package copymark_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/store"
)

// Earlier releases left no mark, so their backups look like folders that have only been upgraded.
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
