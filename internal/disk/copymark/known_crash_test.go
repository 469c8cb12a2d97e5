package copymark_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// The mark is left alone, so no system shows a sign.
func TestKnownBugAStoreOfTheSecondsBeforeACrashPassesForTheOriginal(t *testing.T) {
	dir := t.TempDir()
	start(t, dir)
	path := filepath.Join(dir, "store.db")
	st, err := store.Open(path, store.Options{})
	check(t, err)
	backup, err := os.ReadFile(path)
	check(t, err)
	check(t, errors.Join(st.Update(putPost), st.Close())) // as in a crash, the mark is not renewed
	check(t, os.WriteFile(path, backup, 0o600))
	knownbug.Always(t, func() error {
		if !start(t, dir) {
			return errors.New("a folder that has lost a write passes for the original")
		}
		return nil
	})
}
