//go:build linux || darwin

package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// asleep is the time that the monotonic clock has missed since the device booted.
func asleep() time.Duration {
	var all, counted unix.Timespec
	if unix.ClockGettime(sinceBoot, &all) != nil || unix.ClockGettime(awake, &counted) != nil {
		return 0
	}
	return time.Duration(all.Nano() - counted.Nano())
}
