// Package follows keeps recent copies of public lists of follows, so that searches need not read them each time.
package follows

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
)

const (
	// Current is the age up to which a copy counts as the list itself.
	Current = 5 * time.Second
	// agePerFollow makes a large circle's copies last longer, so that renewing any circle takes the same upload.
	agePerFollow = 2 * time.Second
	// readPatience includes the wait for a place, and so bounds the queue.
	readPatience = 30 * time.Second
	// circleReads bounds the reads of other people's lists that are under way.
	circleReads = 32
	// maxCopies has room for several of the largest circles.
	maxCopies = 4096
)

// Lists holds the copies of one peer.
type Lists struct {
	ctx    context.Context
	chores *async.Group
	read   func(context.Context, posting.Key) ([]posting.Key, error)
	places *semaphore.Weighted

	mu     sync.Mutex
	copies *simplelru.LRU[posting.Key, *Copy]
}

// New returns lists that are read as chores, until ctx ends.
func New(
	ctx context.Context, chores *async.Group, read func(context.Context, posting.Key) ([]posting.Key, error),
) *Lists {
	copies, _ := simplelru.NewLRU[posting.Key, *Copy](maxCopies, nil) // fails only for a size below 1
	return &Lists{ctx: ctx, chores: chores, read: read, places: semaphore.NewWeighted(circleReads), copies: copies}
}

// Copy is one read of a list, which may be under way.
type Copy struct {
	began time.Time
	// earlier stands in until the read has ended, and if it fails.
	earlier state
	done    chan struct{}
	// keys and sure are set before done is closed.
	keys []posting.Key
	sure bool
}

type state struct {
	keys  []posting.Key
	known bool
}

func (c *Copy) now() state {
	if async.Ready(c.done) && c.sure {
		return state{c.keys, true}
	}
	return c.earlier
}

// Last returns at once the newest keys that have been read, and whether any read has succeeded.
func (c *Copy) Last() (keys []posting.Key, known bool) {
	s := c.now()
	return s.keys, s.known
}

// Wait returns the keys, or else the last ones and false if the read fails or ctx ends.
func (c *Copy) Wait(ctx context.Context) (keys []posting.Key, sure bool) {
	async.Receive(ctx, c.done)
	sure = async.Ready(c.done) && c.sure
	return c.now().keys, sure
}

// Of returns the copy of a key's list, and starts a new read if that is older than maxAge.
func (l *Lists) Of(owner posting.Key, maxAge time.Duration) *Copy { return l.of(owner, maxAge, 0) }

// of takes so many of the places for the read. A viewer's own list takes none, so that it waits for no circle.
func (l *Lists) of(owner posting.Key, maxAge time.Duration, places int64) *Copy {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := &Copy{began: time.Now(), done: make(chan struct{})}
	if owner == (posting.Key{}) { // an identity that is yet to be made
		return finished(nil)
	}
	if last, ok := l.copies.Get(owner); ok {
		if async.Ready(last.done) && !last.sure {
			maxAge = min(maxAge, Current)
		}
		if time.Since(last.began) < maxAge {
			return last
		}
		c.earlier = last.now()
	}
	l.copies.Add(owner, c)
	if !l.chores.TryGo(func() { l.fill(c, owner, places) }) {
		close(c.done)
	}
	return c
}

func (l *Lists) fill(c *Copy, owner posting.Key, places int64) {
	defer close(c.done)
	ctx, cancel := context.WithTimeout(l.ctx, readPatience)
	defer cancel()
	if places > 0 {
		if l.places.Acquire(ctx, places) != nil {
			return
		}
		defer l.places.Release(places)
	}
	keys, err := l.read(ctx, owner)
	c.keys, c.sure = keys, err == nil
}

func finished(keys []posting.Key) *Copy {
	c := &Copy{began: time.Now(), done: make(chan struct{}), keys: keys, sure: true}
	close(c.done)
	return c
}

// Set replaces the copy of a list that has just been read.
func (l *Lists) Set(owner posting.Key, keys []posting.Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.copies.Add(owner, finished(keys))
}

// Forget drops the copy of a list that may have changed.
func (l *Lists) Forget(owner posting.Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.copies.Remove(owner)
}

// Followers counts, for each of some keys, the members of a circle who follow it. It is not whole if ctx ends
// before it has a copy of every list. The reads go on then, for the next call.
func (l *Lists) Followers(ctx context.Context, circle, keys []posting.Key) (counts map[posting.Key]int, whole bool) {
	copies, maxAge := make([]*Copy, len(circle)), max(Current, time.Duration(len(circle))*agePerFollow)
	for i, member := range circle {
		copies[i] = l.of(member, maxAge, 1)
	}
	counts, whole = map[posting.Key]int{}, true
	for _, key := range keys {
		counts[key] = 0
	}
	for _, c := range copies {
		c.Wait(ctx)
		followed, known := c.Last()
		whole = whole && known
		for _, key := range followed {
			if _, wanted := counts[key]; wanted {
				counts[key]++
			}
		}
	}
	return counts, whole
}
