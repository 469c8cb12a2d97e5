package cli

import (
	"os"
	"runtime"
	"runtime/debug"
)

// journal/process.md has the measurements behind these.
const (
	// A peer shares its device and is mostly idle. Every further thread costs memory and wakes up to look for work.
	nodeThreads   = 1
	nodeGCPercent = 50
	// The collector counts the ballast as live, and so lets half as much more garbage build up. With a
	// heap of a megabyte it would otherwise run all the time. Nothing touches it, so it takes no memory.
	ballastBytes = 4 << 20
)

// tuneRuntime leaves alone what the user has set through Go's own variables.
func tuneRuntime() (release func()) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(nodeThreads)
	}
	var ballast []byte
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(nodeGCPercent)
		ballast = make([]byte, ballastBytes)
	}
	return func() { runtime.KeepAlive(ballast) }
}
