package gateway

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/murmur-search/murmur/internal/api"
)

const (
	// maxPreparing bounds the cores that strangers keep busy, since a new key's first write has its work done here.
	maxPreparing    = 4
	preparePatience = 20 * time.Second
	// maxSuggesting bounds the requests for suggestions, which are up to twelve searches each.
	maxSuggesting = 2
)

// thrifty is a peer that does only so much work for keys, suggestions and each caller's writes.
// Reads need no method here: each is paid for where it is made, on the tab that callers.admit opens.
type thrifty struct {
	Peer
	backlogs              backlogs
	room                  room
	preparing, suggesting *semaphore.Weighted
}

func newThrifty(peer Peer) thrifty {
	return thrifty{
		peer, newBacklogs(peer), newRoom(peer),
		semaphore.NewWeighted(maxPreparing), semaphore.NewWeighted(maxSuggesting),
	}
}

func (t thrifty) Search(ctx context.Context, request api.Request) (api.Answer[api.Post], error) {
	if request.Suggest = request.Suggest && t.suggesting.TryAcquire(1); request.Suggest {
		defer t.suggesting.Release(1)
	}
	return t.Peer.Search(ctx, request)
}

func (t thrifty) Suggestions(ctx context.Context, request api.Request) ([]string, error) {
	if !t.suggesting.TryAcquire(1) {
		return nil, nil
	}
	defer t.suggesting.Release(1)
	return t.Peer.Suggestions(ctx, request)
}

func (t thrifty) Prepare(ctx context.Context, write api.Write) (prepared api.Prepared, err error) {
	ctx, cancel := context.WithTimeout(ctx, preparePatience)
	defer cancel()
	if err = t.preparing.Acquire(ctx, 1); err == nil {
		defer t.preparing.Release(1)
		prepared, err = t.Peer.Prepare(ctx, write)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = api.Errorf(api.ErrUnavailable, "the gateway could not prepare the write in %v; try again", preparePatience)
	}
	return prepared, err
}

func (t thrifty) Submit(ctx context.Context, signed api.Prepared) (api.Outcome, error) {
	record, err := t.Verify(signed)
	if err != nil {
		return api.Outcome{}, err
	}
	done, err := t.backlogs.admit(ctx, record, signed.RequestID)
	if err != nil {
		return api.Outcome{}, err
	}
	defer done()
	return t.room.submit(ctx, signed, record)
}
