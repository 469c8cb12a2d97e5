//go:build !labruntime

package slowclock

import (
	"runtime"
	"time"
)

// Available reports whether this build can slow its clock.
const Available = false

func realNow() (wall, mono int64) { return time.Now().UnixNano(), 0 }

func install(legs) { panic("slowclock: this lab was not built by scripts/build-lab") }

// HeapFull reports whether the runtime will soon start a collection by itself. This build cannot tell.
func HeapFull() bool { return false }

// Collect finds the garbage.
func Collect() { runtime.GC() }
