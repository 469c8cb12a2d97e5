package gateway

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// maxRequestIDs take about half of the disk. None is forgotten, or its repeat would make a second post.
const maxRequestIDs = 1_000_000

var errNoRoomForID = api.Errorf(api.ErrDiskFull,
	"the gateway has no room for more request ids; send the post with a time instead, which is as safe to repeat")

// room keeps what callers leave behind from filling the disk or the outbox for good.
type room struct {
	peer    Peer
	idsLeft func() *atomic.Int64
}

func newRoom(peer Peer) room {
	return room{peer, sync.OnceValue(func() *atomic.Int64 {
		left := new(atomic.Int64)
		left.Store(int64(maxRequestIDs - peer.RequestIDs()))
		return left
	})}
}

func (r room) submit(ctx context.Context, signed api.Prepared, record *posting.Record) (api.Outcome, error) {
	if signed.RequestID != "" && record.Kind == posting.Post && !r.peer.HasRequest(record, signed.RequestID) {
		if r.idsLeft().Load() <= 0 {
			return api.Outcome{}, errNoRoomForID
		}
		defer func() {
			if r.peer.HasTaken(record, signed.RequestID) {
				r.idsLeft().Add(-1)
			}
		}()
	}
	outcome, err := r.peer.Submit(ctx, signed)
	if errors.Is(err, api.ErrDiskFull) && r.peer.MakeRoom() == nil ||
		errors.Is(err, publish.ErrOutboxFull) && r.cancelOldestHeld(ctx) {
		return r.peer.Submit(ctx, signed)
	}
	return outcome, err
}

// isOverruled reports whether a later act of its own key holds a write, which nobody can confirm here.
func isOverruled(w api.PendingWrite) bool { return w.Held == api.ByPurge || w.Held == api.ByProfile }

func (r room) cancelOldestHeld(ctx context.Context) bool {
	pending, _ := r.peer.Pending(ctx) // a failed store takes no writes
	for _, w := range pending {
		if w.Cancellable && isOverruled(w) {
			if _, err := r.peer.Cancel(ctx, w.ID); err == nil {
				return true
			}
		}
	}
	return false
}
