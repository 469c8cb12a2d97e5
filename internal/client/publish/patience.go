package publish

import (
	"context"
	"errors"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// patience is how long a caller waits for a write before it is told that it is pending.
const patience = 2 * time.Second

type askedKey struct{}

// Asked returns the context of a request that has just come. Whatever it waits for counts against its one patience.
func Asked(ctx context.Context) context.Context {
	return context.WithValue(ctx, askedKey{}, time.Now())
}

// AskedAt returns when a request came. The peer's own work has its whole patience at any time.
func AskedAt(ctx context.Context) time.Time {
	if at, ok := ctx.Value(askedKey{}).(time.Time); ok {
		return at
	}
	return time.Now()
}

// TakeTurn waits until nobody else holds a name, and holds it until done is called.
// The first to come is served first, so no request waits for one that has more patience left.
func (p *Publisher) TakeTurn(ctx context.Context, name string) (done func(), err error) {
	mine := make(chan struct{})
	leave := func() {
		p.turns.CompareAndDelete(name, mine)
		close(mine)
	}
	before, taken := p.turns.Swap(name, mine)
	if !taken || async.Await(ctx, before.(chan struct{})) {
		return leave, nil
	}
	go func() {
		<-before.(chan struct{})
		leave()
	}()
	return nil, ctx.Err()
}

// awaitFate returns once a write has ended or is kept, and else why it was refused.
func (j *job) awaitFate(ctx context.Context, asked time.Time) error {
	if j.isSavedBy(ctx, asked.Add(patience-j.timeToKeep())) {
		return nil
	}
	if j.overCount {
		j.refuse(j.overRate(wire.PeriodAt(time.UnixMicro(j.first.Accepted), j.Rules.Period)))
	}
	return j.keep()
}

// timeToKeep is how much of the patience is left to the disk.
// Some writes need all the rest to learn that they must be refused.
func (j *job) timeToKeep() time.Duration {
	commits := 2 * j.Store.CommitTime() // its own, and one that is under way
	switch {
	case j.overCount:
		return 0
	case j.record.Kind == posting.Tombstone:
		return min(commits, patience*3/4) // the replicas must have time to say that there is no such post
	}
	return max(commits, patience/2)
}

// await returns Saved, or the reason for a refusal. Failing either in time, it keeps the write and returns Pending.
func (j *job) await(ctx context.Context) (api.State, error) {
	j.repeated.Raise()
	asked := AskedAt(ctx)
	err := j.awaitFate(ctx, asked)
	if err == nil && j.isSavedBy(ctx, asked.Add(patience)) {
		return api.Saved, nil
	}
	if err == nil && j.ctx.Err() != nil {
		err = j.unlessDropped(func() error { return nil })
	}
	if err != nil && !errors.Is(err, errReposted) {
		return "", err
	}
	return api.Pending, ctx.Err()
}

func (j *job) isSavedBy(ctx context.Context, deadline time.Time) bool {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	async.Await(ctx, j.done)
	return async.Ready(j.done) && j.saved
}
