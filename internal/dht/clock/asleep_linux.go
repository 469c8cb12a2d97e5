package clock

import (
	"os"

	"golang.org/x/sys/unix"
)

// The system's clocks that do and do not count a suspend. Go's monotonic clock is the second.
const sinceBoot, awake = unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC

func bootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}
