package world

import "os"

// Size chooses the size of a test that takes minutes in full, which it has if MURMUR_TEST_FULL_SIZE is set.
func Size(quick, full int) int {
	if os.Getenv("MURMUR_TEST_FULL_SIZE") == "" {
		return quick
	}
	return full
}
