// Package slowclock makes every clock and timer of the program run slower than
// real time, so that a core carries more peers. It needs the runtime that
// scripts/build-lab builds.
package slowclock

import (
	"sync"
	"time"
)

// notice is how far ahead a change is scheduled, so that no thread has read the
// old clock beyond it.
const notice = 100 * time.Millisecond

// leg is a stretch of the clock, from a reading of the real and of the slowed monotonic clock on.
type leg struct {
	Real, Lab int64
	Factor    float64
}

// legs are in order, and the first also covers all time before it.
type legs []leg

// then returns the legs up to a real time, and one more from there on.
func (l legs) then(from int64, factor float64) legs {
	kept := 1
	for kept < len(l) && l[kept].Real < from {
		kept++
	}
	return append(l[:kept:kept], leg{from, l[kept-1].read(from), factor})
}

func (l leg) read(at int64) int64 { return l.Lab + int64(float64(at-l.Real)/l.Factor) }

var (
	mu      sync.Mutex
	current = legs{{Factor: 1}}
)

// Real is the system's time of day, with no monotonic reading.
func Real() time.Time {
	wall, _ := realNow()
	return time.Unix(0, wall)
}

// Set changes the factor, a moment from now.
func Set(factor float64) {
	mu.Lock()
	defer mu.Unlock()
	_, now := realNow()
	for len(current) > 1 && current[1].Real < now-int64(time.Minute) {
		current = current[1:]
	}
	current = current.then(now+int64(notice), factor)
	install(current, 0)
}

// Stage is a span of the slowed clock.
type Stage struct {
	For    time.Duration
	Factor float64
}

func (s Stage) length() time.Duration { return time.Duration(float64(s.For) * s.Factor) }

// Length is how long stages really take.
func Length(stages []Stage) (length time.Duration) {
	for _, stage := range stages {
		length += stage.length()
	}
	return length
}

// Follow runs the clock in real time up to start, and then through the stages, of which the last
// never ends. Programs that follow the same stages read the same time of day, whenever they
// call it. It must be the only change that a program makes.
func Follow(start time.Time, stages []Stage) {
	wall, now := realNow()
	install(timetable(now+start.UnixNano()-wall, stages, now+int64(notice)))
}

// timetable lays out stages from a real time, for a clock that is real until it joins them.
// What a clock that joins late should have lost by then is the shift of its time of day.
func timetable(start int64, stages []Stage, joins int64) (own legs, shift int64) {
	common := legs{{Factor: 1}}
	for _, stage := range stages {
		common = common.then(start, stage.Factor)
		start += int64(stage.length())
	}
	for len(common) > 1 && common[1].Real <= joins {
		common = common[1:]
	}
	own = legs{{Factor: 1}}.then(joins, common[0].Factor)
	for _, next := range common[1:] {
		own = own.then(next.Real, next.Factor)
	}
	return own, common[0].read(joins) - joins
}
