package transport

import (
	"sync"
	"time"
)

// Departure is when the last of some calls will have left this peer. Nobody is late before that, and a hedge would
// only lengthen the queue. It is safe for concurrent use, and the zero value is ready.
type Departure struct {
	mu sync.Mutex
	at time.Time
}

// Note is for a call that is about to be made. Calls begin on goroutines of their own, so whoever plans many at once
// sees no queue yet.
func (d *Departure) Note(e *Endpoint, class Class) {
	at := time.Now().Add(e.QueueFor(class))
	d.mu.Lock()
	defer d.mu.Unlock()
	if at.After(d.at) {
		d.at = at
	}
}

// At returns the zero time before the first call.
func (d *Departure) At() time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.at
}
