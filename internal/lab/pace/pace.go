// Package pace moves the slowed clocks of a run's machines in common steps, as fast as the slowest can follow.
// Between two steps they may all pause to collect garbage. See docs/verify/lab-clock.md.
package pace

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/lab/exchange"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/lab/slowclock"
)

// patience is how long the others wait for a machine, on a held clock.
const patience = 2 * time.Minute / slowclock.Held

// Config ties a Pacer to its machine.
type Config struct {
	// Council is nil if this is the only machine.
	Council  *exchange.Council
	Lateness func() simnet.Lateness
	// Timing reports whether requests are being timed. The factor is then at least Floor.
	Timing func() bool
	Floor  float64
	// Lag is how long a packet should then wait for the slowest machine, on average.
	Lag time.Duration
	// Lost is told if the other machines are lost before all are done. The clock then goes on alone.
	Lost func(error)
}

// Pacer drives the program's clock.
type Pacer struct {
	Config
	// Began is the time of day of the first step, the same on every machine.
	Began time.Time

	paused  atomic.Int64
	done    atomic.Bool
	allDone context.Context
	finish  context.CancelFunc
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Start waits until every machine has called it.
func Start(config Config) (*Pacer, error) {
	began, err := exchange.Decide(config.Council, true, 0, func([]bool) time.Time { return time.Now() })
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	p := &Pacer{Config: config, Began: began.Round(0), stop: stop}
	p.allDone, p.finish = context.WithCancel(ctx)
	t := &tempo{wish: firstFactor, floor: p.Floor, lag: p.Lag, last: step{Until: slowclock.Hold()}}
	time.Sleep(time.Until(t.last.Until))
	p.running.Go(func() { p.run(ctx, t) })
	return p, nil
}

func (p *Pacer) run(ctx context.Context, t *tempo) {
	late := p.Lateness()
	for ctx.Err() == nil {
		before, last := late, t.last.Until
		late = p.Lateness()
		t.observe(late.Since(before).Mean(), p.Timing())
		own := pulse{Now: time.Now().Round(0), Wish: t.wish, HeapFull: slowclock.HeapFull(), Done: p.done.Load()}
		s, err := exchange.Decide(p.Council, own, max(0, time.Until(last))+patience, t.next)
		if err != nil {
			if p.Council = nil; p.allDone.Err() == nil {
				p.Lost(err)
			}
			continue
		}
		if t.last = s; s.AllDone {
			p.finish()
		}
		p.take(ctx, s, last)
	}
}

// take returns as the step begins, or after a pause. The step before it ends at last.
func (p *Pacer) take(ctx context.Context, s step, last time.Time) {
	if !s.Collect {
		slowclock.Advance(s.Until, s.Length)
	}
	async.Sleep(ctx, time.Until(last))
	runtime.Gosched() // behind the work that is due, so that a machine that lags holds everybody's clock
	if s.Collect {
		from := slowclock.Real()
		slowclock.Collect()
		p.paused.Add(int64(slowclock.Real().Sub(from)))
	}
}

// Paused is the real time that this machine has spent on collections in pauses.
func (p *Pacer) Paused() time.Duration { return time.Duration(p.paused.Load()) }

// AwaitOthers returns when every machine that is left has called it.
func (p *Pacer) AwaitOthers(ctx context.Context) {
	p.done.Store(true)
	async.Await(ctx, p.allDone.Done())
}

// Stop leaves the other machines, and returns the clock to the speed of real time.
func (p *Pacer) Stop() {
	p.stop()
	p.running.Wait()
	p.Council.Close()
	slowclock.Release()
}
