// Package follows keeps recent copies of public lists of keys, so that searches need not read them each time.
// Those are the lists of follows, and the lists of mutes that are followed.
package follows

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/client/meter"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/hot"
)

const (
	// failureLasts is how long after its beginning a read that has failed answers for the next.
	failureLasts = 5 * time.Second
	// maxCopies has room for several of the largest circles.
	maxCopies = 4096
)

// Copy is a list with every change that was saved before AsOf. That is zero if it has never been read.
type Copy struct {
	Keys []posting.Key
	AsOf time.Time
	// Losses has the account of its shard if that names a gap. Whatever rests on the list must name it too.
	Losses []api.ShardAnswer
}

// Gap is that of an answer which rests on the copy.
func (c Copy) Gap() (until time.Time, kind api.GapKind) {
	return (&api.Answer[posting.Key]{Shards: c.Losses}).Gap()
}

// IsLost reports whether it may lack keys for a loss that nobody has accepted.
func (c Copy) IsLost() bool {
	_, kind := c.Gap()
	return kind == api.GapLost
}

// Read returns a key's list.
type Read func(context.Context, posting.Key) (Copy, error)

// Lists holds one peer's copies of one kind of list.
type Lists struct {
	// Renewed, if set before any other call, is called after each read that has succeeded.
	Renewed func(owner posting.Key)

	ctx     context.Context
	chores  *async.Group
	read    Read
	backlog func() time.Duration
	places  *semaphore.Weighted

	// mu also guards the fields of each list.
	mu    sync.Mutex
	lists *simplelru.LRU[posting.Key, *list]
}

// list is the newest copy of one, and its latest read, if any.
type list struct {
	newest Copy
	latest *reading
}

type reading struct {
	began time.Time
	// got and err are set before done is closed.
	done chan struct{}
	got  Copy
	err  error
}

// stands reports whether it is under way, or has just failed. No other begins then, so none overtakes it.
func (r *reading) stands() bool {
	return r != nil && (!async.Ready(r.done) || r.err != nil && hot.Age(r.began) < failureLasts)
}

// New returns lists that are read as chores, until ctx ends. backlog is how long the peer's upload is spoken for.
func New(ctx context.Context, chores *async.Group, read Read, backlog func() time.Duration) *Lists {
	lists, _ := simplelru.NewLRU[posting.Key, *list](maxCopies, nil) // fails only for a size below 1
	places := semaphore.NewWeighted(circleReads)
	return &Lists{ctx: ctx, chores: chores, read: read, backlog: backlog, places: places, lists: lists}
}

// Get returns a list that is as current as a search. It fails if that cannot be read before ctx ends.
func (l *Lists) Get(ctx context.Context, owner posting.Key) (Copy, error) {
	c, err := l.await(ctx, owner, hot.MaxAge, l.read)
	if err != nil {
		return Copy{}, err
	}
	return c, nil
}

// Renew begins a read if the newest copy is older than maxAge, and returns that copy at once.
func (l *Lists) Renew(ctx context.Context, owner posting.Key, maxAge time.Duration) Copy {
	newest, _, _ := l.renew(ctx, owner, maxAge, l.read)
	return newest
}

// Newest returns a copy of any age.
func (l *Lists) Newest(owner posting.Key) Copy {
	l.mu.Lock()
	defer l.mu.Unlock()
	if kept, ok := l.lists.Peek(owner); ok {
		return kept.newest
	}
	return Copy{}
}

// await returns a copy that is within maxAge of the call, or else the newest and an error.
func (l *Lists) await(ctx context.Context, owner posting.Key, maxAge time.Duration, read Read) (Copy, error) {
	for asked := time.Now(); ; {
		newest, r, isNew := l.renew(ctx, owner, maxAge+hot.Age(asked), read)
		if r == nil {
			return newest, nil
		}
		switch async.Await(ctx, r.done); {
		case !async.Ready(r.done):
			return newest, ctx.Err()
		case r.err != nil:
			return newest, r.err
		case isNew:
			return r.got, nil
		}
	}
}

// renew is the one judge of a copy's age. It also returns the read that is to replace one that is too old.
// That outlives ctx, whose payer pays for it.
func (l *Lists) renew(
	ctx context.Context, owner posting.Key, maxAge time.Duration, read Read,
) (newest Copy, _ *reading, isNew bool) {
	if owner == (posting.Key{}) { // an identity that is yet to be made
		return Copy{AsOf: time.Now()}, nil, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	kept, ok := l.lists.Get(owner)
	switch {
	case !ok:
		kept = &list{}
		l.lists.Add(owner, kept)
	case hot.Age(kept.newest.AsOf) < maxAge:
		return kept.newest, nil, false
	case kept.latest.stands():
		return kept.newest, kept.latest, false
	}
	r := &reading{began: time.Now(), done: make(chan struct{})}
	if kept.latest = r; !l.chores.TryGo(func() { l.fill(meter.Inherit(l.ctx, ctx), owner, kept, r, read) }) {
		r.err = api.ErrStopped
		close(r.done)
	}
	return kept.newest, r, true
}

// fill makes a read. If the list has since been set or forgotten, that changes nothing.
func (l *Lists) fill(ctx context.Context, owner posting.Key, kept *list, r *reading, read Read) {
	r.got, r.err = read(ctx, owner)
	l.mu.Lock()
	if r.err == nil && !r.got.AsOf.Before(kept.newest.AsOf) {
		kept.newest = r.got
	}
	close(r.done)
	l.mu.Unlock()
	if r.err == nil && l.Renewed != nil {
		l.Renewed(owner)
	}
}

// Set replaces the copy of a list that this peer is changing.
func (l *Lists) Set(owner posting.Key, c Copy) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lists.Add(owner, &list{newest: c})
}

// Forget drops the copy of a list that may have changed.
func (l *Lists) Forget(owner posting.Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lists.Remove(owner)
}
