// Package follows keeps recent copies of public lists of follows, so that searches need not read them each time.
package follows

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/murmur-search/murmur/internal/api"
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

// Read returns whom a key follows.
type Read func(context.Context, posting.Key) ([]posting.Key, error)

// Lists holds the copies of one peer.
type Lists struct {
	ctx     context.Context
	chores  *async.Group
	read    Read
	backlog func() time.Duration
	places  *semaphore.Weighted

	mu     sync.Mutex
	copies *simplelru.LRU[posting.Key, *Copy]
}

// New returns lists that are read as chores, until ctx ends. backlog is how long the peer's upload is spoken for.
func New(ctx context.Context, chores *async.Group, read Read, backlog func() time.Duration) *Lists {
	copies, _ := simplelru.NewLRU[posting.Key, *Copy](maxCopies, nil) // fails only for a size below 1
	places := semaphore.NewWeighted(circleReads)
	return &Lists{ctx: ctx, chores: chores, read: read, backlog: backlog, places: places, copies: copies}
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

// Of returns the copy of a viewer's own list, and starts a new read if that is older than maxAge.
func (l *Lists) Of(owner posting.Key, maxAge time.Duration) *Copy {
	c, _ := l.of(owner, maxAge, l.read)
	return c
}

func (l *Lists) of(owner posting.Key, maxAge time.Duration, read Read) (_ *Copy, isNew bool) {
	if owner == (posting.Key{}) { // an identity that is yet to be made
		return finished(nil), false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	c := &Copy{began: time.Now(), done: make(chan struct{})}
	if last, ok := l.copies.Get(owner); ok {
		if async.Ready(last.done) && !last.sure {
			maxAge = min(maxAge, Current)
		}
		if time.Since(last.began) < maxAge {
			return last, false
		}
		c.earlier = last.now()
	}
	l.copies.Add(owner, c)
	fill := func() {
		defer close(c.done)
		ctx, cancel := context.WithTimeout(l.ctx, readPatience)
		defer cancel()
		keys, err := read(ctx, owner)
		c.keys, c.sure = keys, err == nil
	}
	if !l.chores.TryGo(fill) {
		close(c.done)
	}
	return c, true
}

// readInTurn reads a circle's list with the upload that searches leave over.
func (l *Lists) readInTurn(ctx context.Context, owner posting.Key) ([]posting.Key, error) {
	if err := l.places.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.places.Release(1)
	for wait := l.backlog(); wait > 0; wait = l.backlog() {
		if !async.Sleep(ctx, wait) {
			return nil, ctx.Err()
		}
	}
	return l.read(context.WithValue(ctx, circleKey{}, true), owner)
}

type circleKey struct{}

// IsForCircle reports whether a read is of one list among a circle's, and not of the viewer's own.
func IsForCircle(ctx context.Context) bool { return ctx.Value(circleKey{}) != nil }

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
		var isNew bool
		if copies[i], isNew = l.of(member, maxAge, l.readInTurn); isNew {
			api.CountAuthorRead(ctx)
		}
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
