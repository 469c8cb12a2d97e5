//go:build labruntime

package slowclock

import "runtime"

// Available reports whether this build can slow its clock.
const Available = true

func realNow() (wall, mono int64) { return runtime.LabRealNow() }

func install(l legs) {
	clock := &runtime.LabClock{}
	for _, leg := range l {
		clock.Legs = append(clock.Legs, runtime.LabLeg(leg))
	}
	runtime.LabSetClock(clock)
}

// HeapFull reports whether the runtime will soon start a collection by itself, as GOGC and GOMEMLIMIT tell it to.
func HeapFull() bool {
	marked, size, trigger := runtime.LabHeap()
	return size > trigger-(trigger-marked)/6
}

// Collect finds the garbage, on every core that is idle.
func Collect() { runtime.LabCollect() }
