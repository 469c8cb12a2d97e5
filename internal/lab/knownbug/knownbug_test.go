package knownbug

import (
	"errors"
	"testing"
)

type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Error(...any) { v.failed = true }

var errBug = errors.New("a post is missing")

func TestABugThatIsGoneFailsItsTest(t *testing.T) {
	for _, seen := range []error{errBug, nil} {
		v := &verdict{TB: t}
		Always(v, func() error { return seen })
		if v.failed != (seen == nil) {
			t.Errorf("after %v, failed is %v", seen, v.failed)
		}
	}
}

func TestTriesEndWithTheFirstThatShowsTheBug(t *testing.T) {
	const tries = 3
	for showsIn := 1; showsIn <= tries+1; showsIn++ {
		made := 0
		bug := firstBug(t, tries, func(t *testing.T) error {
			t.Parallel()
			if made++; made == showsIn {
				return errBug
			}
			return nil
		})
		if made != min(showsIn, tries) || (bug != nil) != (showsIn <= tries) {
			t.Errorf("a bug that shows in try %d: %d tries gave %v", showsIn, made, bug)
		}
	}
}

func TestAStreakEndsWithTheFirstTryThatShowsNoBug(t *testing.T) {
	for _, showing := range []int{0, 3, 2 * longestStreak} {
		made := 0
		streak, bug := firstStreak(t, func(*testing.T) error {
			if made++; made <= showing {
				return errBug
			}
			return nil
		})
		if streak != min(showing, longestStreak) || made != min(showing+1, longestStreak) || (bug != nil) != (showing > 0) {
			t.Errorf("a bug that shows in %d tries: a streak of %d in %d, and %v", showing, streak, made, bug)
		}
	}
}
