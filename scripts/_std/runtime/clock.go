// scripts/lab-runtime adds this file to Go's runtime, for package slowclock.

package runtime

import "internal/runtime/atomic"

// LabLeg is a stretch of the slowed clock. It starts when the system's monotonic
// clock reads Real and the program's reads Lab.
type LabLeg struct {
	Real, Lab int64
	Factor    float64
}

// LabClock replaces the program's clocks. Its first leg also covers all time before.
type LabClock struct{ Legs []LabLeg }

var labClock atomic.Pointer[LabClock]

// LabSetClock installs c, which must agree with the clock so far up to now.
func LabSetClock(c *LabClock) { labClock.Store(c) }

// LabRealNow reads the system's clocks, in nanoseconds.
func LabRealNow() (wall, mono int64) {
	sec, nsec, mono := time_now()
	return sec*1e9 + int64(nsec), mono
}

// labNanotime slows a reading of the monotonic clock. Sleeps are left alone:
// a thread that wakes too soon for its timer sleeps again.
//
//go:nosplit
func labNanotime(real int64) int64 {
	c := labClock.Load()
	if c == nil {
		return real
	}
	var leg *LabLeg
	for i := range c.Legs {
		if leg == nil || c.Legs[i].Real <= real {
			leg = &c.Legs[i]
		}
	}
	return leg.Lab + int64(float64(real-leg.Real)/leg.Factor)
}

func labNow() (sec int64, nsec int32, mono int64) {
	wall, real := LabRealNow()
	mono = labNanotime(real)
	wall += mono - real
	return wall / 1e9, int32(wall % 1e9), mono
}

// labTimeSlice is forcePreemptNS in real time, so that long work holds up a timer for less on a slowed clock.
func labTimeSlice() int64 {
	real := nanotime1()
	return labNanotime(real+forcePreemptNS) - labNanotime(real)
}

// LabHeap returns what the last collection left, the heap's size, and the size at which the next would start by itself.
func LabHeap() (marked, size, trigger uint64) {
	trigger, _ = gcController.trigger()
	return gcController.heapMarked, gcController.heapLive.Load(), trigger
}

// LabCollect is GC without the sweep, which one core would do while the others wait.
func LabCollect() {
	n := work.cycles.Load()
	gcWaitOnMark(n)
	gcStart(gcTrigger{kind: gcTriggerCycle, n: n + 1})
	gcWaitOnMark(n + 1)
}
