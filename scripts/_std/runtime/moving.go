// scripts/lab-runtime adds this file to Go's runtime, for scripts/replay-tests.

package runtime

// A bubble's clock stands still while goroutines run, so two readings agree that would differ on a real one.

// Whoever reads the clock labMostReadings times before all goroutines have waited for labLeastPause is spinning.
const labMostReadings, labLeastPause = 5_000_000, 10_000

var labMoving struct {
	on       bool
	readings int
}

// LabMoveClock has each reading of a replaying bubble's clock move it on by a nanosecond.
func LabMoveClock(on bool) { labMoving.on, labMoving.readings = on, 0 }

func labMoves() bool { return labMoving.on && labReplay.on }

// labRead precedes a reading.
func labRead(bubble *synctestBubble) {
	if !labMoves() {
		return
	}
	bubble.now++
	if labMoving.readings++; labMoving.readings > labMostReadings {
		throw("a goroutine spins on the clock")
	}
}

// labNextTimer returns when a bubble wakes for a timer, which readings may have passed.
func labNextTimer(bubble *synctestBubble, when int64) int64 {
	if !labMoves() || when == 0 {
		return when
	}
	if when-bubble.now >= labLeastPause {
		labMoving.readings = 0
	}
	return max(when, bubble.now)
}
