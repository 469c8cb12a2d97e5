// Package slowclock makes every clock and timer of the program run slower than
// real time, so that a core carries more peers. It needs the runtime that
// scripts/build-lab builds.
package slowclock

import (
	"sync"
	"time"
)

const (
	// Held is the factor of a clock that waits. It never stands quite still, since the runtime has timeouts of its own.
	Held = 2000
	// notice is how far ahead the clock is first slowed, so that no thread has read the old one beyond that.
	// Every later change only makes it faster than it would have been.
	notice = 200 * time.Millisecond
)

// leg is a stretch of the clock, from a reading of the real and of the slowed monotonic clock on.
type leg struct {
	Real, Lab int64
	Factor    float64
}

func (l leg) read(at int64) int64 { return l.Lab + int64(float64(at-l.Real)/l.Factor) }

// legs are in order, and the first also covers all time before it.
type legs []leg

// then adds a leg, from a real time that is not before the last one's.
func (l legs) then(from int64, factor float64) legs {
	return append(l[:len(l):len(l)], leg{from, l[len(l)-1].read(from), factor})
}

// advance takes a held clock to a reading in so much real time, once it has come as far as it was let before.
func (l legs) advance(now, to, length int64) legs {
	held := l[len(l)-1]
	from := max(now, held.Real)
	factor := min(Held, float64(length)/float64(max(1, to-held.read(from))))
	for len(l) > 1 && l[1].Real < now-length {
		l = l[1:]
	}
	return l.then(from, factor).then(from+length, Held)
}

var (
	mu      sync.Mutex
	current = legs{{Factor: 1}}
)

// change passes the system's two clocks to next.
func change(next func(wall, now int64) legs) {
	mu.Lock()
	defer mu.Unlock()
	current = next(realNow())
	install(current)
}

// Real is the system's time of day, with no monotonic reading.
func Real() time.Time {
	wall, _ := realNow()
	return time.Unix(0, wall)
}

// Hold all but stops the clock, a moment from now, and returns what it will read then.
func Hold() (at time.Time) {
	change(func(wall, now int64) legs {
		held := current.then(now+int64(notice), Held)
		at = time.Unix(0, wall-now+held[len(held)-1].Lab)
		return held
	})
	return at
}

// Advance lets a held clock go on evenly to a time of day, in so much real time after its last advance.
func Advance(to time.Time, length time.Duration) {
	change(func(wall, now int64) legs { return current.advance(now, to.UnixNano()-wall+now, int64(length)) })
}

// Release gives a held clock the speed of real time again.
func Release() {
	change(func(_, now int64) legs { return current.then(max(now, current[len(current)-1].Real), 1) })
}
