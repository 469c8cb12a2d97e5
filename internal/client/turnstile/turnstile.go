// Package turnstile decides which of its own callers' searches a peer takes on. It does no I/O, and sees only
// when searches begin and end, so it does not matter whether upload, replicas or the processor are short.
//
// It lets everything in until a crowd of searches has been slow. It then goes by the rate at which searches end
// in time: it admits a little more than that rate, and only as many at once as that rate can finish in time.
// Neither bound does without the other; see journal/decisions/shedding.md.
package turnstile

import (
	"math"
	"time"
)

const (
	// InTime is how long a search can take before it has probably run out of time. aim is the mean wait that keeps most within it.
	InTime = time.Second
	aim    = 700 * time.Millisecond
	// longest is about how long a search stays under way if nothing answers.
	longest = 1250 * time.Millisecond
	// A search that ends within brisk has not queued for long.
	brisk = aim / 2
	// memory is how long the rate is averaged over, and how long the turnstile stays wary after the last sign of overload.
	memory = 2 * time.Second
	// In a cut every search is slow too, and is owed an answer that says what is missing. Only their number tells that
	// from overload. A crowd is what three times a default upload's worth of searches leave under way.
	crowd = 100
	// A few searches, at once and in a second, are let in however they go, or no rate could be measured.
	few = 16
	// probing finds out whether more would end in time.
	probing = 1.1
	// After a stall the rate is nothing, and probing would take long to regain it. So the best rate within about
	// longMemory is always on offer. The bound on those under way holds it back for as long as the stall lasts.
	longMemory = 30 * time.Second
	// most bounds the memory of searches, and is the burst that a peer takes without knowing that it can.
	most = 256
)

// Turnstile is ready to use as it is. It is not safe for concurrent use, and its times must not go back.
type Turnstile struct {
	underWay int
	// rate is the searches a second that end in time, best its fading peak, and tickets the admissions that they have earned, all as of now.
	rate, best, tickets  float64
	now                  time.Time
	waryUntil, refusedAt time.Time
	// asked is the searches a second that ask to begin, and refusals those that are refused.
	asked, refusals float64
}

// Enter reports whether a search may begin. One that does must Leave.
func (t *Turnstile) Enter(now time.Time) bool {
	t.advance(now)
	t.asked += 1 / memory.Seconds()
	if now.Before(t.waryUntil) {
		if t.tickets < 1 || t.underWay >= t.room() {
			t.refusedAt, t.refusals = now, t.refusals+1/memory.Seconds()
			return false
		}
		t.tickets--
	}
	if t.underWay >= most {
		return false
	}
	t.underWay++
	return true
}

// Leave ends a search, whatever it found.
func (t *Turnstile) Leave(began, now time.Time) {
	t.advance(now)
	took := now.Sub(began)
	if took <= InTime {
		t.rate += 1 / memory.Seconds()
	}
	// Refusals alone are no sign of overload, or they would go on for as long as callers come in bursts. They are
	// one if the admitted still queue, or if the refused would be a crowd even at this pace.
	// A slow link looks like a queue, so searches that end in time count only if enough are asked for to make a crowd.
	queued := took > InTime || took > brisk && t.asked*longest.Seconds() > crowd
	stillNeeded := queued && now.Sub(t.refusedAt) < memory || t.refusals*took.Seconds() > crowd
	if took > InTime && t.underWay > crowd || stillNeeded {
		t.waryUntil = now.Add(memory)
	}
	t.underWay--
}

func (t *Turnstile) advance(now time.Time) {
	passed := now.Sub(t.now).Seconds()
	fading := math.Exp(-passed / memory.Seconds())
	t.now, t.rate, t.asked, t.refusals = now, t.rate*fading, t.asked*fading, t.refusals*fading
	t.best = max(t.rate, t.best*math.Exp(-passed/longMemory.Seconds()))
	t.tickets = min(t.tickets+passed*max(probing*t.rate+few, t.best), float64(t.room()))
}

// room is the number of searches under way that, by Little's law, wait for as long as is aimed at.
func (t *Turnstile) room() int { return max(few, int(t.rate*aim.Seconds())) }
