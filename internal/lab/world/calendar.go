package world

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/node"
)

// NextPeriod waits until the rate begins anew.
func NextPeriod() { time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute))) }

// Calendar is a world in which hours can pass at once.
type Calendar struct {
	*World
	skipped atomic.Int64
	// postsApart numbers the words of PostOnBothSides.
	postsApart int
}

// OverDays runs a test in a network that has settled.
func OverDays(t *testing.T, size int, seed uint64, test func(*testing.T, *Calendar)) {
	InWorld(t, 0, 1000, func(t *testing.T, w *World) {
		c := &Calendar{World: w}
		w.Rand, w.Tune = rand.New(rand.NewPCG(seed, 77)), c.SetClock
		w.Grow(size)
		time.Sleep(2 * time.Minute)
		test(t, c)
	})
}

// SetClock gives a peer the calendar's wall clock.
func (c *Calendar) SetClock(cfg *node.Config) {
	cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(c.skipped.Load())) }
}

// SuspendFor passes time in which no peer runs: wall clocks move on, and timers do not.
func (c *Calendar) SuspendFor(d time.Duration) { c.skipped.Add(int64(d)) }

// RunFor passes time in which the peers that are up run.
func (c *Calendar) RunFor(d time.Duration) {
	c.SuspendFor(d)
	for _, p := range c.Peers {
		p.Skip(d)
	}
}

// KillAll cuts the peers' power.
func (c *Calendar) KillAll(peers []*Peer) {
	for _, p := range peers {
		c.Kill(p)
	}
}
