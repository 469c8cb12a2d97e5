package cli

import (
	"os"
	"runtime"
	"runtime/debug"
)

// A peer shares its device and is mostly idle. Every further thread costs memory and wakes
// up to look for work; journal/process.md has the measurements.
const (
	nodeThreads   = 1
	nodeGCPercent = 50
)

// tuneRuntime leaves alone what the user has set through Go's own variables.
func tuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(nodeThreads)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(nodeGCPercent)
	}
}
