// Package knownbug runs tests that are expected to fail, because they show a bug that is still open.
// docs/known-issues lists each.
//
// A case returns the wrong behaviour that it saw as an error, or nil if it saw none.
// Whatever else goes wrong, such as its set-up, it reports to its testing.T, and that fails the test as usual.
package knownbug

import (
	"fmt"
	"testing"
)

// Always is for a case that shows its bug in every run. The test fails once the bug is gone,
// so that whoever fixed it makes it an ordinary test and takes it off the list.
func Always(t testing.TB, shows func() error) {
	t.Helper()
	if bug := shows(); bug != nil {
		t.Logf("known bug: %v", bug)
	} else {
		t.Error("the known bug is gone: make this an ordinary test, and remove its entry from docs/known-issues")
	}
}

// InOneOf is Always for a case that depends on chance. It runs the case in subtests until one shows the bug,
// so spare tries cost nothing: give it so many that all miss in under one run of 1,000.
// It calls t.Parallel, and so may the case.
func InOneOf(t *testing.T, tries int, shows func(*testing.T) error) {
	t.Helper()
	t.Parallel()
	Always(t, func() error { return firstBug(t, tries, shows) })
}

// longestStreak tries in a row show a bug that shows in every third try in under one run of a million.
const longestStreak = 14

// Seldom is InOneOf for a case that shows its bug in a third of its tries at most. It also fails if the bug has become
// the rule, and shows in each of the first longestStreak. That costs tries only while they go on showing it.
func Seldom(t *testing.T, tries int, shows func(*testing.T) error) {
	t.Helper()
	t.Parallel()
	Always(t, func() error {
		streak, bug := firstStreak(t, shows)
		if streak == longestStreak {
			t.Errorf("the known bug has got worse: it shows in each of %d tries", streak)
		}
		if bug == nil {
			bug = firstBug(t, tries-1, shows)
		}
		return bug
	})
}

// firstStreak counts the tries that show the bug before one does not.
func firstStreak(t *testing.T, shows func(*testing.T) error) (streak int, last error) {
	for ; streak < longestStreak; streak++ {
		bug := firstBug(t, 1, shows)
		if bug == nil {
			break
		}
		last = bug
	}
	return streak, last
}

func firstBug(t *testing.T, tries int, shows func(*testing.T) error) (bug error) {
	for try := 1; try <= tries && bug == nil; try++ {
		// The outer subtest waits for the inner one, even if that is parallel.
		if !t.Run("try", func(t *testing.T) { t.Run(fmt.Sprint(try), func(t *testing.T) { bug = shows(t) }) }) {
			t.FailNow()
		}
	}
	return bug
}
