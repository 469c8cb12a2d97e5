package quorum

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Ask sends one request. It is called on its own goroutine.
type Ask[T any] func(context.Context, Target) (wire.Reply[T], error)

// Driver carries out actions and brings events. One goroutine calls its methods, and Close at the end.
type Driver[T any] struct {
	ctx     context.Context
	cancel  context.CancelFunc
	client  *Client
	routes  <-chan overlay.Route
	ask     Ask[T]
	calls   sync.WaitGroup
	results chan *Result[T]
	sequels chan func()
	alarm   *time.Timer
}

// Drive returns a driver that lasts until ctx ends or Close, and its first event. There need be no routes.
func Drive[T any](ctx context.Context, c *Client, routes <-chan overlay.Route, ask Ask[T]) (*Driver[T], Event[T]) {
	d := &Driver[T]{client: c, routes: routes, ask: ask, results: make(chan *Result[T], ring.Replicas), alarm: time.NewTimer(time.Hour)}
	d.sequels = make(chan func())
	d.ctx, d.cancel = context.WithCancel(ctx)
	return d, Event[T]{At: time.Now(), Link: c.Link()}
}

// Do makes the calls and waits for the next event. It reports false once the time is up.
func (d *Driver[T]) Do(a Actions) (e Event[T], ok bool) {
	if d.ctx.Err() != nil {
		return e, false // or answers that have queued up would still be worked through
	}
	for _, to := range a.Calls {
		d.calls.Go(func() {
			reply, err := d.ask(d.ctx, to)
			select {
			case d.results <- &Result[T]{to, reply, err}:
			case <-d.ctx.Done():
			}
		})
	}
	if d.alarm.Stop(); !a.Wake.IsZero() {
		d.alarm.Reset(time.Until(a.Wake))
	}
	select {
	case <-d.ctx.Done():
		return e, false
	case route, open := <-d.routes:
		if open {
			e.Route = &route
		} else {
			d.routes, e.LookupOver = nil, true
		}
	case e.Result = <-d.results:
	case sequel := <-d.sequels:
		sequel()
	case <-d.alarm.C:
	}
	e.At, e.Link = time.Now(), d.client.Link()
	return e, true
}

// Meanwhile does some work beside the calls. Do runs its sequel, which makes an event.
func (d *Driver[T]) Meanwhile(work func(context.Context) (sequel func())) {
	d.calls.Go(func() { async.Send(d.ctx, d.sequels, work(d.ctx)) })
}

// Close abandons the calls that are still out.
func (d *Driver[T]) Close() {
	d.cancel()
	d.alarm.Stop()
	d.calls.Wait()
}
