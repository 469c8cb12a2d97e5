// Package knownbug runs tests that are expected to fail, because they show a bug that is still open.
// docs/known-issues lists each.
//
// A case returns the wrong behaviour that it saw as an error, or nil if it saw none.
// Whatever else goes wrong, such as its set-up, it reports to its testing.T, and that fails the test as usual.
package knownbug

import "testing"

// Always is for a case that shows its bug in every run. The test fails once the bug is gone,
// so that whoever fixed it makes it an ordinary test and takes it off the list.
func Always(t testing.TB, shows func() error) {
	t.Helper()
	if !report(t, shows()) {
		t.Error("the known bug is gone: make this an ordinary test, and remove its entry from docs/known-issues")
	}
}

// Sometimes is for a case that depends on a race or on the machine, so that one good run proves nothing.
func Sometimes(t testing.TB, shows func() error) {
	t.Helper()
	if !report(t, shows()) {
		t.Log("the known bug did not show in this run")
	}
}

func report(t testing.TB, bug error) (shown bool) {
	t.Helper()
	if bug != nil {
		t.Logf("known bug: %v", bug)
	}
	return bug != nil
}
