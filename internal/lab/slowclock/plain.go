//go:build !labruntime

package slowclock

import "time"

// Available reports whether this build can slow its clock.
const Available = false

func realNow() (wall, mono int64) { return time.Now().UnixNano(), 0 }

func install(legs, int64) { panic("slowclock: this lab was not built by scripts/build-lab") }
