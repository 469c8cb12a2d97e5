//go:build unix

package copymark

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/djherbis/times"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// birthless has a file's times as a file system shows them that keeps none of birth.
type birthless struct{ times.Timespec }

func (birthless) HasBirthTime() bool { return false }

func TestKnownBugWithoutTimesOfBirthChownMakesACopy(t *testing.T) {
	mark := filepath.Join(t.TempDir(), "mark")
	made := func(err error) time.Time {
		file, statErr := times.Stat(mark)
		if err := errors.Join(err, statErr); err != nil {
			t.Fatal(err)
		}
		return madeAt(birthless{file})
	}
	before := made(os.WriteFile(mark, nil, 0o600))
	knownbug.Always(t, func() error {
		for range 50 { // some file systems count in seconds
			time.Sleep(50 * time.Millisecond)
			if after := made(os.Chown(mark, os.Getuid(), os.Getgid())); !after.Equal(before) {
				return errors.New("the mark passes for a new one after a change of owner")
			}
		}
		return nil
	})
}
