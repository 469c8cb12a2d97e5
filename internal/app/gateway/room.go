package gateway

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
)

const (
	// maxRequestIDs take about half of the disk.
	maxRequestIDs = 1_000_000
	// requestIDLife is the least time for which a repeat makes no second post. Older ids go only when room is short.
	requestIDLife = 30 * 24 * time.Hour
	// countEvery keeps refused callers from making the gateway read all of its ids again and again.
	countEvery = time.Hour
)

var errNoRoomForID = api.Errorf(api.ErrDiskFull,
	"the gateway has no room for more request ids; send the post with a time instead, which is as safe to repeat")

// room keeps what callers leave behind from filling the disk or the outbox for good.
type room struct {
	peer Peer
	ids  *requestIDs
}

// requestIDs keeps their number under a limit.
type requestIDs struct {
	limit    int64
	kept     atomic.Int64
	first    sync.Once
	recounts rate.Sometimes
}

func newRoom(peer Peer) room {
	return room{peer, &requestIDs{limit: maxRequestIDs, recounts: rate.Sometimes{Interval: countEvery}}}
}

func (r room) hasRoomForID() bool {
	count := func(forgetBefore time.Time) { r.ids.kept.Store(int64(r.peer.ForgetRequestIDs(forgetBefore))) }
	if r.ids.first.Do(func() { count(time.Time{}) }); r.ids.kept.Load() >= r.ids.limit {
		r.ids.recounts.Do(func() { count(time.Now().Add(-requestIDLife)) })
	}
	return r.ids.kept.Load() < r.ids.limit
}

func (r room) submit(ctx context.Context, signed api.Prepared, record *posting.Record) (api.Outcome, error) {
	if signed.RequestID != "" && record.Kind == posting.Post && !r.peer.HasRequest(record, signed.RequestID) {
		if !r.hasRoomForID() {
			return api.Outcome{}, errNoRoomForID
		}
		defer func() {
			if r.peer.HasTaken(record, signed.RequestID) {
				r.ids.kept.Add(1)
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
