package simnet

import (
	"sync"
	"time"
)

// calendar wakes readers tick by tick, with one timer for each tick. A timer for each reader would
// often be moved forward, and for that the runtime goes through every timer in the bubble.
type calendar struct {
	tick time.Duration

	mu      sync.Mutex
	readers map[time.Duration][]*Conn
}

// next returns the first tick that is not before at.
func (c *calendar) next(at time.Duration) time.Duration {
	return (at + c.tick - 1).Truncate(c.tick)
}

func (c *calendar) book(reader *Conn, at, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	booked := c.readers[at]
	if c.readers[at] = append(booked, reader); booked == nil {
		time.AfterFunc(at-now, func() { c.wake(at) })
	}
}

func (c *calendar) wake(at time.Duration) {
	c.mu.Lock()
	readers := c.readers[at]
	delete(c.readers, at)
	c.mu.Unlock()
	for _, reader := range readers {
		reader.tick()
	}
}
