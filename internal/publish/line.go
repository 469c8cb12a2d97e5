package publish

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// line is a semaphore whose places go to those who have waited longest, by their own account.
type line struct {
	mu      sync.Mutex
	free    int
	waiting []*waiter
}

type waiter struct {
	since  time.Time
	called chan struct{}
}

func newLine(places int) *line { return &line{free: places} }

// enter takes a place, and reports false if ctx ended first.
func (l *line) enter(ctx context.Context, since time.Time) bool {
	w := &waiter{since, make(chan struct{})}
	l.mu.Lock()
	behind := sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].since.After(since) })
	l.waiting = slices.Insert(l.waiting, behind, w)
	l.callNext()
	l.mu.Unlock()
	if await(ctx, w.called) {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.waiting, w); i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
	} else {
		l.free++
		l.callNext()
	}
	return false
}

func (l *line) leave() { l.addPlaces(1) }

// addPlaces takes some away if n is negative. Those who have them keep them.
func (l *line) addPlaces(n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free += n
	l.callNext()
}

// callNext needs l.mu.
func (l *line) callNext() {
	for l.free > 0 && len(l.waiting) > 0 {
		close(l.waiting[0].called)
		l.free, l.waiting = l.free-1, l.waiting[1:]
	}
}
