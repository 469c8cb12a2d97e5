// Package long marks the tests that the quick suite leaves out.
package long

import "testing"

// Test skips a test under -short. It is for those that take over a second or two of a processor.
func Test(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("a long test")
	}
}
