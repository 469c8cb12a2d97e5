package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/archive"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
)

const (
	// importWorkers posts are under way at most, since each waits a few round trips.
	importWorkers = 32
	// importRetry is the pause before a post that is not yet saved is offered again.
	importRetry = time.Second
	// importPatience is how long the peer itself may be gone, which covers a restart. An outage is waited out.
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
	Post(ctx context.Context, id string) (api.Answer[api.Post], error)
	Pending(ctx context.Context) ([]api.PendingWrite, error)
	Delete(ctx context.Context, id, as string) (api.State, error)
}

// An importer publishes posts until each is saved. It may offer one any number of times,
// because the same draft always makes the same post.
type importer struct {
	peer      importTarget
	key, name string
	listings  *lru.Cache[int64, func() ([]api.Post, error)]
	// waiting and editing are the author's posts and edits that were pending at the start, by their minute.
	waiting, editing map[int64][]api.Post
	otherRows        rowsByMinute
	follows          followList
	parents          parents

	mu    sync.Mutex
	state importState
	// heldBack are the rows that were not published because of a delete at their time.
	heldBack map[archive.Fingerprint]heldRow
	// redated are the rows at the dates that a restore has given them.
	redated map[archive.Fingerprint]bool
}

type heldRow struct {
	second int64
	place  string
}

func newImporter(peer importTarget, key, name string) *importer {
	im := &importer{peer: peer, key: key, name: name, heldBack: map[archive.Fingerprint]heldRow{}}
	im.redated = map[archive.Fingerprint]bool{}
	im.follows = followList{turn: make(chan struct{}, 1), offered: map[posting.Key]bool{}}
	im.listings, _ = lru.New[int64, func() ([]api.Post, error)](importWorkers) // fails only for a size below 1
	return im
}

// importState is how far an import has got.
type importState struct {
	// saved and deleted count posts, in whatever order they finished.
	saved, deleted int
	// followed and unfollowed are the follows among those.
	followed, unfollowed int
	// leftOut are those of which the network has, or may have, another version.
	leftOut []leftOutPost
	// replaced counts the earlier versions that were deleted.
	replaced int
	// waiting says why a post was last held back, and until when.
	waiting      string
	waitingUntil time.Time
}

type leftOutPost struct {
	reason       archive.Reason
	place, rival string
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

// run offers every post of the file. Those that an earlier run saved cost only a look. Those that a delete holds
// back are offered again, along with the other rows that it may be of.
func (im *importer) run(ctx context.Context, found *survey) error {
	parents, first, err := found.readParents(ctx)
	if im.parents = parents; err == nil {
		err = im.publishEach(ctx, found, first, func(post archive.Record) bool { return !parents.has(post) })
	}
	if err != nil || len(im.heldBack) == 0 {
		return err
	}
	heldBack, seconds := maps.Clone(im.heldBack), map[int64]bool{}
	for _, row := range heldBack {
		seconds[row.second] = true
	}
	if im.otherRows, err = found.rowsNear(ctx, seconds); err != nil {
		return err
	}
	return im.publishEach(ctx, found, nil, func(post archive.Record) bool {
		row := post.Fingerprint()
		if _, held := heldBack[row]; !held || len(im.otherRows.othersAt(post)) == 0 {
			return false
		}
		im.update(func(s *importState) {
			s.deleted, s.unfollowed = s.deleted-1, s.unfollowed-followsIn(post)
			delete(im.heldBack, row)
		})
		return true
	})
}

// publishEach offers some rows, and then those of the file that are wanted.
func (im *importer) publishEach(
	ctx context.Context, found *survey, first []archive.Record, wanted func(archive.Record) bool,
) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(importWorkers)
	turns := newTurns()
	for _, post := range first {
		workers.Go(func() error { return im.publish(ctx, turns, found, post) })
	}
	err := found.eachPost(ctx, func(post archive.Record) error {
		if wanted(post) {
			workers.Go(func() error { return im.publish(ctx, turns, found, post) })
		}
		return nil
	})
	return cmp.Or(workers.Wait(), err) // the reading only sees the cancellation that a failure causes
}

// publish comes after the row's parents. One that fails never ends, so that no reply goes out without it.
func (im *importer) publish(ctx context.Context, turns *turns, found *survey, post archive.Record) error {
	parents := im.parents.of(post)
	if !parents.await(ctx) {
		return ctx.Err()
	}
	id, err := im.save(ctx, turns, found, post, parents)
	if err == nil {
		im.parents.end(post, id)
	}
	return err
}

// save returns once the post is saved. If pending were enough, an import would fill the outbox.
func (im *importer) save(
	ctx context.Context, turns *turns, found *survey, post archive.Record, parents parents,
) (id string, err error) {
	answered := time.Now()
	var receipt api.Receipt
	var p plan
	for planned := false; ; {
		if !planned {
			p, err = im.planFor(ctx, found, post)
			planned = err == nil
			parents.relabel(&p, found.restores)
		}
		if planned && p.offers() {
			receipt, err = im.offer(ctx, turns, p, receipt.State == api.Pending || receipt.State == api.Saved)
		}
		if id, isCorrected := errors.AsType[correctedError](err); isCorrected {
			p, receipt, err = plan{leftOut: otherVersion, rival: string(id)}, api.Receipt{}, nil
		}
		pause, reason := pauseAfter(err, answered)
		switch {
		case reason != "":
		case err != nil:
			return "", fmt.Errorf("%s: %w", post.Place(), err)
		case p.leftOut != "" && receipt.State != api.Pending:
			im.update(func(s *importState) { s.leftOut = append(s.leftOut, leftOutPost{p.leftOut, post.Place(), p.rival}) })
			return p.rival, nil
		case receipt.Held != "":
			reason = "held; see 'murmur pending'"
		case receipt.State == api.Saved:
			im.update(func(s *importState) { s.saved, s.followed = s.saved+1, s.followed+followsIn(post) })
			return receipt.ID, nil
		case receipt.State == api.Deleted && found.restores && len(p.older) == 0:
			post = im.redate(found, post, receipt.ID, p.copies)
			p.draft.Time, planned = post.Time, post.Native == nil // no other format tells microseconds apart
			continue
		case receipt.State == api.Deleted:
			im.update(func(s *importState) {
				if s.deleted, s.unfollowed = s.deleted+1, s.unfollowed+followsIn(post); p.draft.UnlessDeleted {
					im.heldBack[post.Fingerprint()] = heldRow{post.Time.Unix(), post.Place()}
				}
			})
			return receipt.ID, nil
		}
		again := time.Now().Add(pause)
		if !errors.Is(err, httpapi.ErrUnreachable) {
			answered = again
		}
		im.update(func(s *importState) { s.waiting, s.waitingUntil = cmp.Or(reason, "waiting for replicas"), again })
		if !async.Sleep(ctx, pause) {
			return "", ctx.Err()
		}
	}
}

// pauseAfter gives a reason only for an error that can be waited out. The peer last answered at some time.
func pauseAfter(err error, answered time.Time) (pause time.Duration, reason string) {
	switch limited, _ := errors.AsType[*api.RateLimitError](err); {
	case limited != nil:
		return importRetry + limited.RetryAfter, "waiting out the rate" // writes that are pending go first
	case errors.Is(err, httpapi.ErrUnreachable) && time.Since(answered) < importPatience:
		return importRetry, "waiting for the peer"
	case errors.Is(err, api.ErrUnavailable) && !errors.Is(err, httpapi.ErrUnreachable):
		return importRetry, "waiting for the network; see 'murmur status'"
	}
	return importRetry, ""
}
