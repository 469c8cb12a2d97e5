// Package congestion measures how short the network is of upload, processor time or disk, and paces a peer's
// writes by that. It does no I/O and reads no clock. docs/design/overload.md explains it.
package congestion

import (
	"math"
	"time"
)

const (
	// markedTarget is the share of marked answers that counts as level 1.
	markedTarget = 0.2
	// All answers are marked before any is refused, so marks do not show a deep overload as a long queue does.
	mostByMarks = 2.5
	// Readers act on the share itself, so theirs is steadied over many answers. The pace does its own averaging.
	steadyAnswers, latestAnswers = 128, 32
	// While no answers come, what the last ones showed is kept for a moment and then fades.
	marksKept, marksFade = time.Second, 10 * time.Second
)

// Control is one peer's view of the network's load. The zero value has seen none.
// It is not safe for concurrent use, and its times must not go back.
type Control struct {
	steady, latest marks
	delay          delay
	pace           pace
}

// Answered counts an answer. A peer marks its answers while it is short of upload or disk, or its packets queue.
func (c *Control) Answered(now time.Duration, marked bool) {
	c.advance(now)
	c.steady.note(now, marked, steadyAnswers)
	// Peers mark for a long queue too. Counted again here, it would hold writers back for seconds after it has drained.
	if !c.Queueing() {
		c.latest.note(now, marked, latestAnswers)
	}
}

// RoundTrip takes the median of the latest round trips to all peers.
func (c *Control) RoundTrip(now, median time.Duration) {
	c.advance(now)
	c.delay.note(now, median)
}

// ForgetRoundTrips drops what round trips have shown, once they are known to have another cause.
func (c *Control) ForgetRoundTrips(now time.Duration) {
	c.advance(now)
	c.delay = delay{}
}

// Marked returns the share of recent answers that were marked.
func (c *Control) Marked(now time.Duration) float64 { return c.steady.at(now) }

// Queueing reports whether round trips have grown by more than writes may add to them.
func (c *Control) Queueing() bool { return c.delay.level() > 1 }

// Excess is the queueing delay, in levels, beyond that at which writers go at their least pace. Only fewer searches
// can end it. Marks do not count: a peer that is short of upload refuses what it cannot serve, and keeps no queue.
func (c *Control) Excess() float64 { return max(c.delay.level()-slowestLevel, 0) }

// advance tells the pace of the levels that have held since the last event.
// A level is 0 in an idle network, and writers keep the greater near 1 in a busy one.
func (c *Control) advance(now time.Duration) {
	c.pace.advance(now, min(c.latest.at(now)/markedTarget, mostByMarks), c.delay.level())
}

// Wait returns how long it is, at the present pace, until so many rounds of some work may begin.
func (c *Control) Wait(now time.Duration, work Work, rounds int) time.Duration {
	c.advance(now)
	return c.pace.wait(work, rounds)
}

// Spend counts a round that begins, whether or not it has waited.
func (c *Control) Spend(now time.Duration, work Work) {
	c.advance(now)
	c.pace.spent[work]++
}

// marks is the share of recent answers that were marked.
type marks struct {
	share      float64
	answeredAt time.Duration
}

// note moves the share so that it remembers about so many answers.
func (m *marks) note(now time.Duration, marked bool, answers float64) {
	m.share, m.answeredAt = m.at(now)*(1-1/answers), now
	if marked {
		m.share += 1 / answers
	}
}

func (m *marks) at(now time.Duration) float64 {
	return m.share * decay(now-m.answeredAt-marksKept, marksFade)
}

// decay is the part of a figure with a mean life that is left after some time.
func decay(after, life time.Duration) float64 {
	return math.Exp(-float64(max(after, 0)) / float64(life))
}
