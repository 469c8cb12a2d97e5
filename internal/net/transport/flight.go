package transport

import (
	"cmp"
	"time"

	"github.com/murmur-search/murmur/internal/net/upload"
)

// countInFlight follows the payment for a call's planned burst. The caller holds e.mu.
func (e *Endpoint) countInFlight(c *call, now time.Duration) {
	c.newest = e.outflow.Launch(now, c.planned.bytes())
	c.oldest = cmp.Or(c.oldest, c.newest)
}

// learnLink tells the window of an answer. The caller holds e.mu.
func (e *Endpoint) learnLink(c *call, f *frame, now time.Duration) {
	switch {
	case c.oldest == upload.Flight{}:
		return
	case f.has(flagMissed) && !c.heard:
		e.outflow.Answered(now, c.newest, upload.AfterLoss)
	case f.has(flagTimely) && !c.measured:
		e.timeFlight(c.oldest, c.startedAt, now)
	default:
		e.outflow.Answered(now, c.oldest, upload.Untimed)
	}
	c.oldest, c.heard = upload.Flight{}, true
	e.tellDoubt()
	if e.outflow.Waiting() {
		e.giveTurns(now)
	}
}

// timeFlight takes the round trip of a burst. The caller holds e.mu.
func (e *Endpoint) timeFlight(f upload.Flight, began, now time.Duration) {
	if !f.Loaded() {
		e.lastUnloaded = now - began
		e.unloaded.add(e.lastUnloaded)
	}
	// All round trips change with a queue of our own. Only with the link does an unloaded one change too.
	if isOdd(e.lastUnloaded, e.unloaded.median) && !isOdd(e.lastUnloaded, e.typical.median) {
		e.unloaded.restart(e.lastUnloaded)
		e.outflow.ForgetLink()
	}
	e.outflow.SetRoundTrip(e.unloaded.median)
	e.outflow.Answered(now, f, upload.Timed)
}
