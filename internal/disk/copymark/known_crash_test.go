package copymark_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugABackupOfTheSecondsBeforeACrashPassesForTheOriginal(t *testing.T) {
	dir := t.TempDir()
	start(t, dir)
	st, err := store.Open(filepath.Join(dir, "store.db"), store.Options{})
	check(t, err)
	restore := backUp(t, dir)
	check(t, errors.Join(st.Update(putPost), st.Close())) // as in a crash, the mark is not renewed
	time.Sleep(50 * time.Millisecond)                     // files' times are coarse
	restore()
	knownbug.Always(t, func() error {
		if !start(t, dir) {
			return errors.New("a folder that has lost a write passes for the original")
		}
		return nil
	})
}
