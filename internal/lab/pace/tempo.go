package pace

import "time"

const (
	// A step takes the clock on by stepSpan, so a machine that stalls falls behind by at most twice that.
	// It lasts at most longestStep in real time, and the machines have until its end to agree on the next.
	stepSpan, longestStep = 10 * time.Millisecond, 200 * time.Millisecond
	// IdleLag is how long a packet waits for an idle machine in real time.
	IdleLag = 500 * time.Microsecond
	// While no request is timed, packets may wait so many times as long.
	untimedLags = 3
	// Lateness rises steeply as a machine fills, and is heard of two steps later. So the factor follows it gently.
	gain, mostChange = 0.05, 1.3
	// leastWish is how far below the common factor a machine's wish may sink. It is back within a few steps.
	leastWish = 0.7
	// firstFactor suits the start of the peers, which is the hardest work of a run.
	firstFactor, maxFactor = 30, 100
)

// pulse is what a machine tells as a step begins.
type pulse struct {
	Now time.Time
	// Wish is the factor that it needs.
	Wish           float64
	HeapFull, Done bool
}

// step is what all machines do next.
type step struct {
	// Until is the time of day that their clocks go on to, in a Length of real time.
	Until  time.Time
	Length time.Duration
	Factor float64
	// Collect has them collect their garbage instead.
	Collect bool
	AllDone bool
}

// tempo is one machine's part in deciding the steps.
type tempo struct {
	last step
	wish float64
	// floor is the least factor while requests are timed.
	floor float64
	lag   time.Duration
}

// observe takes the mean wait of the machine's packets in the last step. Each machine evens out its own, since
// among many some machine is always late by chance.
func (t *tempo) observe(late time.Duration, timing bool) {
	aim, floor := untimedLags*t.lag, 1.0
	if timing {
		aim, floor = t.lag, t.floor
	}
	change := min(mostChange, 1+gain*(float64(late)/float64(aim)-1))
	t.wish = max(floor, leastWish*t.last.Factor, min(maxFactor, t.wish*change))
}

// next is called on machine 0.
func (t *tempo) next(pulses []pulse) step {
	s := step{Until: t.last.Until, AllDone: true}
	for _, p := range pulses {
		s.Factor, s.Collect, s.AllDone = max(s.Factor, p.Wish), s.Collect || p.HeapFull, s.AllDone && p.Done
		if p.Now.After(s.Until) {
			s.Until = p.Now
		}
	}
	if !s.Collect {
		s.Length = min(longestStep, time.Duration(s.Factor*float64(stepSpan)))
		s.Until = s.Until.Add(time.Duration(float64(s.Length) / s.Factor))
	}
	return s
}
