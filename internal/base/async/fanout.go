package async

import "sync"

// FanOut calls f for every item at once, in goroutines that start begins. Exactly one result comes for each item:
// the zero value if start refused. No call waits for the caller, which may leave at any time.
func FanOut[I, T any](start func(func()) bool, items []I, f func(I) T) <-chan T {
	results := make(chan T, len(items))
	for _, item := range items {
		if !start(func() { results <- f(item) }) {
			var none T
			results <- none
		}
	}
	return results
}

// Any is a FanOut that returns as soon as one call reports true.
func Any[I any](start func(func()) bool, items []I, f func(I) bool) bool {
	results := FanOut(start, items, f)
	for range items {
		if <-results {
			return true
		}
	}
	return false
}

// In is a start for FanOut that never refuses.
func In(work *sync.WaitGroup) func(func()) bool {
	return func(f func()) bool {
		work.Go(f)
		return true
	}
}

// Inbox is a queue with one receiver, for results whose number is not known beforehand.
// It has no size, so no sender waits, even for a receiver that has left.
type Inbox[T any] struct {
	mu     sync.Mutex
	values []T
	ready  Signal
}

// NewInbox returns an empty one.
func NewInbox[T any]() *Inbox[T] { return &Inbox[T]{ready: NewSignal()} }

// Put never blocks.
func (in *Inbox[T]) Put(value T) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.values = append(in.values, value)
	in.ready.Raise()
}

// Ready is for a select. Each time that it gives something, the receiver must call Take once.
func (in *Inbox[T]) Ready() <-chan struct{} { return in.ready }

// Take returns the oldest value, after Ready has said that there is one.
func (in *Inbox[T]) Take() T {
	in.mu.Lock()
	defer in.mu.Unlock()
	value := in.values[0]
	clear(in.values[:1])
	if in.values = in.values[1:]; len(in.values) > 0 {
		in.ready.Raise()
	}
	return value
}

// Next waits for the oldest value.
func (in *Inbox[T]) Next() T {
	<-in.ready
	return in.Take()
}
