package clock

import "golang.org/x/sys/unix"

// The system's clocks that do and do not count a suspend. Go's monotonic clock is the second.
const sinceBoot, awake = unix.CLOCK_BOOTTIME, unix.CLOCK_MONOTONIC
