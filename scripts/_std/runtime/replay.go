// scripts/lab-runtime adds this file to Go's runtime, for package virtual.

package runtime

// labTick is what a bubble's clock is a multiple of, in nanoseconds.
var labTick int64 = 1

// LabSetTick makes every timer of a bubble fire on a multiple of tick.
func LabSetTick(tick int64) { labTick = tick }

// labReplay lets one of a bubble's goroutines run at a time, until it waits or ends. Preemption, system
// calls and the collector then cannot change their order. There is only one P, so it needs no lock.
var labReplay struct {
	on      bool
	taken   bool     // some goroutine has the turn
	next    guintptr // the last to be woken, which goes first, as in a P's runnext
	waiting gQueue
	random  uint64
	chans   uintptr
}

// LabReplay makes all that happens in the caller's bubble from now on follow from the seed.
// GOMAXPROCS must be 1, and every other goroutine of the bubble must be waiting.
func LabReplay(seed uint64) {
	labReplay.on, labReplay.taken, labReplay.random = true, true, seed
}

// LabEndReplay follows the end of that bubble, so that another can begin.
func LabEndReplay() { labReplay.on, labReplay.chans = false, 0 }

//go:nosplit
func labReplays(gp *g) bool { return labReplay.on && gp.bubble != nil }

// labRand is SplitMix64.
//
//go:nosplit
func labRand() uint64 {
	labReplay.random += 0x9e3779b97f4a7c15
	x := labReplay.random
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// labCheaprand decides among the cases of a select, and among timers that are due together.
func labCheaprand() uint32 {
	if labReplays(getg()) {
		return uint32(labRand())
	}
	return cheaprand()
}

// labNumberChan gives a select an order for its channels, and so for their timers, other than that of their addresses.
func labNumberChan(c *hchan) {
	if labReplay.on {
		labReplay.chans++
		c.labNumber = labReplay.chans
	}
}

// labWaitsForOthers reports whether the program made gp wait, and not the runtime.
func labWaitsForOthers(gp *g) bool {
	w := gp.waitreason
	return w.isIdleInSynctest() || w.isSyncWait() || w.isChanWait()
}

// labReady is runqput for a goroutine that has waited.
func labReady(pp *p, gp *g, next bool) {
	if labReplays(gp) && labWaitsForOthers(gp) {
		labStart(pp, gp, next)
	} else {
		runqput(pp, gp, next)
	}
}

// labStart is runqput for a goroutine that does not have the turn.
func labStart(pp *p, gp *g, next bool) {
	if labReplays(gp) {
		if labReplay.taken {
			labQueue(gp, next)
			return
		}
		labReplay.taken = true
	}
	runqput(pp, gp, next)
}

func labQueue(gp *g, next bool) {
	if next {
		displaced := labReplay.next.ptr()
		labReplay.next.set(gp)
		gp = displaced
	}
	if gp != nil {
		labReplay.waiting.pushBack(gp)
	}
}

// labPassTurn follows the parking or the end of the goroutine that had the turn.
func labPassTurn() {
	next := labReplay.next.ptr()
	if labReplay.next = 0; next == nil {
		next = labReplay.waiting.pop()
	}
	if labReplay.taken = next != nil; next != nil {
		runqput(getg().m.p.ptr(), next, true)
	}
}

func labParked(gp *g) {
	if labReplays(gp) && labWaitsForOthers(gp) {
		labPassTurn()
	}
}

func labDestroy(gp *g) {
	hadTurn := labReplays(gp)
	if gdestroy(gp); hadTurn {
		labPassTurn()
	}
}
