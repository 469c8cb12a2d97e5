package publish

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// queue is the one line for all of a peer's rounds. The zero value is ready.
type queue struct {
	mu       sync.Mutex
	schedule schedule
	alarm    *time.Timer
	online   spell
}

// noteRound takes in the end of one. now is by the lease clock.
func (q *queue) noteRound(now time.Duration, reached bool, met *setback) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case !reached:
		q.online = q.online.failed(now)
	case met.swamped:
		q.online = q.online.called(now, longestPause)
	default:
		q.online = q.online.called(now, 0)
	}
}

func (q *queue) spell() spell {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.online
}

// change applies an event, and calls the turns that it lets begin.
func (q *queue) change(event func(s *schedule, now time.Time)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	event(&q.schedule, now)
	t, wake := q.schedule.next(now)
	for ; t != nil; t, wake = q.schedule.next(now) {
		t.call()
	}
	if q.alarm != nil {
		q.alarm.Stop()
	}
	if !wake.IsZero() {
		q.alarm = time.AfterFunc(wake.Sub(now), func() { q.change(func(*schedule, time.Time) {}) })
	}
}

func (q *queue) add(t *turn) { q.change(func(s *schedule, now time.Time) { s.add(t, now) }) }

// remove reports false for a turn that has been called, and must be ended.
func (q *queue) remove(t *turn) (removed bool) {
	q.change(func(s *schedule, _ time.Time) { removed = s.remove(t) })
	return removed
}

func (q *queue) paid(t *turn) { q.change(func(s *schedule, _ time.Time) { s.paid(t) }) }

func (q *queue) end(t *turn, e ending) {
	q.change(func(s *schedule, now time.Time) { s.end(t, e, now, rand.Float64()) })
}

// await returns once a turn is called, and reports false if ctx ends first.
func (q *queue) await(ctx context.Context, t *turn) bool {
	called := make(chan struct{})
	t.call = func() { close(called) }
	q.add(t)
	return async.Await(ctx, called) || !q.remove(t)
}

func setbackOf[T any](round *quorum.Round[T]) *setback {
	if !round.Expired() {
		return &setback{}
	}
	return &setback{stalled: true, swamped: round.Swamped(), unserving: round.Unserving()}
}
