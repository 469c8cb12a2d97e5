package transport

import "time"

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
