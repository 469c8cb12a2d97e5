package store

import (
	"os"

	"github.com/gofrs/flock"
)

// IsHeld reports whether a program has the store at path open. It tries the lock of the file itself, for which a start
// at the same moment waits.
func IsHeld(path string) bool {
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	locked, err := lock.TryRLock()
	return !locked && err == nil
}
