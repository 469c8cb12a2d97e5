package follows

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/hot"
)

const (
	// agePerFollow makes a large circle's copies last longer, so that renewing any circle takes the same upload.
	agePerFollow = 2 * time.Second
	// circleReads bounds the reads of other people's lists that are under way.
	circleReads = 32
	// circlePatience includes the wait for a place, and so bounds the queue.
	circlePatience = 30 * time.Second
)

// Followers are the members of a circle who follow each of some keys.
type Followers struct {
	Counts map[posting.Key]int
	// Whole says that there was a recent copy of every list, and Losses are those that any of them has.
	Whole  bool
	Losses []api.ShardAnswer
}

// Followers waits for a circle's lists until ctx ends. The reads go on then, for the next call.
func (l *Lists) Followers(ctx context.Context, circle, keys []posting.Key) Followers {
	l.RenewCircle(ctx, circle)
	f := Followers{Counts: map[posting.Key]int{}, Whole: true}
	for _, key := range keys {
		f.Counts[key] = 0
	}
	for _, member := range circle {
		c, err := l.await(ctx, member, maxAgeIn(circle), l.readInTurn)
		f.Whole, f.Losses = f.Whole && err == nil, append(f.Losses, c.Losses...)
		for _, key := range c.Keys {
			if _, wanted := f.Counts[key]; wanted {
				f.Counts[key]++
			}
		}
	}
	return f
}

// RenewCircle begins the reads that Followers needs.
func (l *Lists) RenewCircle(ctx context.Context, circle []posting.Key) {
	for _, member := range circle {
		l.renew(ctx, member, maxAgeIn(circle), l.readInTurn)
	}
}

func maxAgeIn(circle []posting.Key) time.Duration {
	return max(hot.MaxAge, time.Duration(len(circle))*agePerFollow)
}

// readInTurn reads a circle's list with the upload that searches leave over.
func (l *Lists) readInTurn(ctx context.Context, owner posting.Key) (Copy, error) {
	ctx, cancel := context.WithTimeout(ctx, circlePatience)
	defer cancel()
	if err := l.places.Acquire(ctx, 1); err != nil {
		return Copy{}, err
	}
	defer l.places.Release(1)
	for wait := l.backlog(); wait > 0; wait = l.backlog() {
		if !async.Sleep(ctx, wait) {
			return Copy{}, ctx.Err()
		}
	}
	return l.read(context.WithValue(ctx, circleKey{}, true), owner)
}

type circleKey struct{}

// IsForCircle reports whether a read is of one list among a circle's, and not of the viewer's own.
func IsForCircle(ctx context.Context) bool { return ctx.Value(circleKey{}) != nil }
