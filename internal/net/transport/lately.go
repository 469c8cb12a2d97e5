package transport

import "time"

// mostUntold is what may leave before SentMore rings, as time at the budget's rate. The ceiling has twice that to spare.
const mostUntold = 50 * time.Millisecond

// left notes that the socket has taken a datagram.
func (o *outflow) left(now time.Duration, bytes int) {
	if o.Left(now, bytes); o.Unlimited() {
		return
	}
	if o.untold += bytes; float64(8*o.untold) >= mostUntold.Seconds()*float64(o.bitsPerSecond) {
		o.untold = 0
		select {
		case o.sentMore <- struct{}{}:
		default:
		}
	}
}

// SentMore rings when an earlier result of SentLately would no longer do for the next process.
func (e *Endpoint) SentMore() <-chan struct{} { return e.outflow.sentMore }

// SentLately returns what counts against the upload ceiling now. It is for the next process, and works after Close.
func (e *Endpoint) SentLately() []uint32 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.outflow.Lately(e.now())
}

// CountAsSent takes over what SentLately returned some time ago.
func (e *Endpoint) CountAsSent(lately []uint32, ago time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.outflow.Inherit(e.now(), lately, ago)
}
