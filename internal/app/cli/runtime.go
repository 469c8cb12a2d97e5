package cli

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// A peer shares its device and is mostly idle. Every further thread costs memory and wakes
// up to look for work; journal/measurements/process.md has the measurements.
const (
	nodeThreads = 1
	// So small a heap is collected so often that a busy peer would spend a fifth of its time on that.
	calmGCPercent, busyGCPercent = 50, 200
	// A peer is busy if it allocates busyBytes in busySpan.
	busyBytes, busySpan = 8 << 20, 5 * time.Second
)

// tuneRuntime leaves alone what the user has set through Go's own variables.
func tuneRuntime(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(nodeThreads)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(calmGCPercent)
		go paceCollector(ctx, allocatedBytes, debug.SetGCPercent)
	}
}

// paceCollector trades memory for processor time while the peer is busy. One busy span, as at the start, is not enough.
func paceCollector(ctx context.Context, allocated func() uint64, setPercent func(int) int) {
	before, busySpans := allocated(), 0
	for ticks := time.Tick(busySpan); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		now := allocated()
		switch {
		case now-before >= busyBytes:
			if busySpans++; busySpans == 2 {
				setPercent(busyGCPercent)
			}
		case busySpans >= 2:
			setPercent(calmGCPercent)
			fallthrough
		default:
			busySpans = 0
		}
		before = now
	}
}

func allocatedBytes() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
