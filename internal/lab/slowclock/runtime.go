//go:build labruntime

package slowclock

import "runtime"

// Available reports whether this build can slow its clock.
const Available = true

func realNow() (wall, mono int64) { return runtime.LabRealNow() }

func install(l legs, shift int64) {
	clock := &runtime.LabClock{Shift: shift}
	for _, leg := range l {
		clock.Legs = append(clock.Legs, runtime.LabLeg(leg))
	}
	runtime.LabSetClock(clock)
}
