package publish

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// A clock that was slow, and was put right by a step, reads the same.
func TestKnownBugARightClockHoldsAPostAfterAnOfflineStartAndAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &laptop{job: &job{Publisher: &Publisher{}}}
		l.start()
		l.post(0)
		l.stops = time.Hour
		l.hear()
		knownbug.Always(t, func() error {
			if l.mayBeDatedEarly() {
				return errors.New("a post with the right date is held")
			}
			return nil
		})
	})
}
