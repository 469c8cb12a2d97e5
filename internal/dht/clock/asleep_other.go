//go:build !linux && !darwin

package clock

import "time"

// asleep is zero on Windows, where the monotonic clock counts a suspend. Elsewhere the first peer to be heard shows one.
func asleep() time.Duration { return 0 }
