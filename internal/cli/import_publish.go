package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/archive"
)

const (
	// importWorkers posts are under way at most, since each waits a few round trips.
	importWorkers = 32
	// importWindow is how far the import may run ahead of a post that is slow to be saved.
	importWindow = 4096
	// importRetry is the pause before a post that is not yet saved is offered again.
	importRetry = time.Second
	// importPatience is how long the peer may be unavailable, which covers a restart.
	importPatience = time.Minute
)

// publisher is the part of a peer that an import needs.
type publisher interface {
	Publish(ctx context.Context, draft api.Draft) (api.Receipt, error)
}

// importTarget adds what it takes to replace a post's earlier version.
type importTarget interface {
	publisher
	Search(ctx context.Context, request api.Request) (api.Answer[api.Post], error)
	Delete(ctx context.Context, id, as string) (api.State, error)
}

// An importer publishes posts until each is saved. It may offer one any number of times,
// because the same text, time and identity always make the same post.
type importer struct {
	peer     importTarget
	as, name string
	key      string // empty if the identity is new, and so has no earlier posts

	mu    sync.Mutex
	state importState
}

// importState is how far an import has got.
type importState struct {
	// settled counts the posts from the start of the file that need no more work. A
	// later run can skip that many.
	settled int
	// saved and deleted count this run's posts, in whatever order they finished.
	saved, deleted int
	// replaced counts the earlier versions that were deleted.
	replaced int
	// waiting says why a post was last held back, and until when.
	waiting      string
	waitingUntil time.Time
}

func (im *importer) snapshot() importState {
	im.mu.Lock()
	defer im.mu.Unlock()
	return im.state
}

func (im *importer) update(change func(*importState)) {
	im.mu.Lock()
	defer im.mu.Unlock()
	change(&im.state)
}

// run publishes the posts that are not yet settled.
func (im *importer) run(ctx context.Context, found *survey) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(importWorkers)
	inOrder := make(chan chan bool, importWindow) // each post's outcome, in the order of the file
	turns := newTurns()
	var counter sync.WaitGroup
	counter.Go(func() { im.countSettled(inOrder) })

	skip := im.snapshot().settled
	err := found.eachPost(ctx, func(post archive.Record) error {
		if skip--; skip >= 0 {
			return nil
		}
		succeeded := make(chan bool, 1)
		inOrder <- succeeded
		workers.Go(func() error {
			err := im.publish(ctx, turns, found, post)
			succeeded <- err == nil
			return err
		})
		return nil
	})
	close(inOrder)
	if failure := workers.Wait(); failure != nil {
		err = failure // the reading only saw the cancellation that this caused
	}
	counter.Wait()
	return err
}

func (im *importer) countSettled(inOrder <-chan chan bool) {
	unbroken := true
	for succeeded := range inOrder {
		if unbroken = <-succeeded && unbroken; unbroken {
			im.update(func(s *importState) { s.settled++ })
		}
	}
}

// publish returns once the post is saved. If pending were enough, an import would fill the outbox.
func (im *importer) publish(ctx context.Context, turns *turns, found *survey, post archive.Record) (err error) {
	answered := time.Now()
	var receipt api.Receipt
	for {
		receipt, err = im.offer(ctx, turns, found, post, receipt.State == api.Pending)
		pause, reason := importRetry, "waiting for replicas"
		switch limited, _ := errors.AsType[*api.RateLimitError](err); {
		case limited != nil:
			pause, reason = max(pause, limited.RetryAfter), "waiting out the rate"
		case errors.Is(err, api.ErrUnavailable) && time.Since(answered) < importPatience:
			reason = "waiting for the peer"
		case err != nil:
			return fmt.Errorf("%s: %w", post.Place(), err)
		case receipt.State == api.Saved:
			im.update(func(s *importState) { s.saved++ })
			return nil
		case receipt.State == api.Deleted:
			im.update(func(s *importState) { s.deleted++ })
			return nil
		}
		again := time.Now().Add(pause)
		if !errors.Is(err, api.ErrUnavailable) {
			answered = again
		}
		im.update(func(s *importState) { s.waiting, s.waitingUntil = reason, again })
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
