// Package async has the waits that end with a context, and groups of goroutines that end together.
package async

import (
	"context"
	"time"
)

// Sleep waits for d, and reports false if ctx has ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return ctx.Err() == nil
	}
	return Signal(nil).Wait(ctx, d)
}

// Await waits until a channel is closed or gives a value, and reports false if ctx ends first.
func Await(ctx context.Context, c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	case <-ctx.Done():
		return false
	}
}

// Receive returns a channel's next value, or the zero value if ctx ends first.
func Receive[T any](ctx context.Context, c <-chan T) (value T) {
	select {
	case value = <-c:
	case <-ctx.Done():
	}
	return value
}

// Send reports false if ctx ends before a channel takes a value.
func Send[T any](ctx context.Context, c chan<- T, value T) bool {
	select {
	case c <- value:
		return true
	case <-ctx.Done():
		return false
	}
}

// Ready is Await with no wait.
func Ready(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// Signal wakes one waiter. Raising it twice is the same as once.
type Signal chan struct{}

// NewSignal returns one that stays raised until a waiter comes.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait returns after d or once the signal is raised, and reports false if ctx has ended.
func (s Signal) Wait(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-s:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
