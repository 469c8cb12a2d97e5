package replica

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// maxAgenda bounds an agenda. The sweep finds the shards that did not fit.
const maxAgenda = 1024

// agenda is the shards that need some work, each with the time at which it is due.
type agenda struct {
	wake async.Signal
	mu   sync.Mutex
	due  map[shard.Shard]time.Time
}

func newAgenda() *agenda {
	return &agenda{wake: async.NewSignal(), due: map[shard.Shard]time.Time{}}
}

// add makes a shard due after a pause, unless it is due sooner.
func (a *agenda) add(s shard.Shard, pause time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	at := time.Now().Add(pause)
	if earlier, listed := a.due[s]; listed && at.Before(earlier) || !listed && len(a.due) < maxAgenda {
		a.due[s] = at
		a.wake.Raise()
	}
}

// run calls work for each shard as it falls due. work returns the pause before its next call, or 0.
func (a *agenda) run(ctx context.Context, work func(shard.Shard) time.Duration) {
	for ctx.Err() == nil {
		s, pause, ok := a.take()
		if ok {
			if again := work(s); again > 0 {
				a.add(s, again)
			}
			continue
		}
		var alarm <-chan time.Time
		if pause > 0 {
			alarm = time.After(pause)
		}
		select {
		case <-ctx.Done():
		case <-a.wake:
		case <-alarm:
		}
	}
}

// take removes a shard that is due, or else returns the pause until the next one, if there is any.
func (a *agenda) take() (first shard.Shard, pause time.Duration, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var earliest time.Time
	for s, at := range a.due {
		if earliest.IsZero() || at.Before(earliest) {
			first, earliest = s, at
		}
	}
	if earliest.IsZero() {
		return first, 0, false
	}
	if pause = time.Until(earliest); pause <= 0 {
		delete(a.due, first)
	}
	return first, pause, pause <= 0
}
