package transport

import "time"

// alarm is a timer that is cheap to move. Resetting a pending time.Timer makes the runtime go through
// all of its timers, which are hundreds of thousands when a large network runs in one process.
type alarm struct {
	rung  chan struct{} // holds one
	timer *time.Timer
}

// set replaces the last setting, and takes back a ring that has not been heard.
func (a *alarm) set(d time.Duration) {
	a.stop()
	select {
	case <-a.rung:
	default:
	}
	if d <= 0 {
		a.ring()
		return
	}
	a.timer = time.AfterFunc(d, a.ring)
}

func (a *alarm) stop() {
	if a.timer != nil {
		a.timer.Stop()
	}
}

func (a *alarm) ring() {
	select {
	case a.rung <- struct{}{}:
	default:
	}
}
