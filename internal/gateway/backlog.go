package gateway

import (
	"context"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/text"
)

// All callers share one upload and one outbox, and a write costs upload for each of its terms.
const (
	// maxPendingTerms is the unsaved work at which a caller must wait. It is about one of the longest posts.
	maxPendingTerms = 480
	// leastTerms is what any write counts as, so that a caller also holds few of the outbox's places.
	leastTerms     = 16
	backlogRetryIn = 2 * time.Second
)

// backlog is one caller's share of the outbox.
type backlog struct {
	// turn is held from the count until the write is in the outbox. It guards keys.
	turn *semaphore.Weighted
	// keys are those by which the caller may have pending writes.
	keys map[string]bool
}

// backlogs keeps each caller's pending work small, so that the others' writes do not queue behind it.
type backlogs struct {
	peer     api.Peer
	byCaller *lru.Cache[caller, *backlog]
}

func newBacklogs(peer api.Peer) backlogs {
	byCaller, _ := lru.New[caller, *backlog](maxCallers) // fails only for a size below 1
	return backlogs{peer, byCaller}
}

type callerKey struct{}

func withCaller(proxies Proxies, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, proxies.callerOf(r))))
	})
}

// admit lets the caller make one write, after which done is called. Deletes have a share of their own,
// so that a caller can always take back the posts that fill theirs.
func (b backlogs) admit(ctx context.Context, key string, deletes bool) (done func(), err error) {
	who, _ := ctx.Value(callerKey{}).(caller)
	own := &backlog{turn: semaphore.NewWeighted(1)}
	if known, ok, _ := b.byCaller.PeekOrAdd(who, own); ok {
		own = known
	}
	if err := own.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	pending, err := b.peer.Pending(ctx)
	if err == nil && own.recount(pending, deletes) >= maxPendingTerms {
		err = tooMany("unsaved writes", backlogRetryIn)
	}
	if err != nil {
		own.turn.Release(1)
		return nil, err
	}
	own.keys[key] = true
	return func() { own.turn.Release(1) }, nil
}

// recount forgets the keys that have nothing pending, and returns the terms of the others' deletes, or of the rest.
func (b *backlog) recount(pending []api.PendingWrite, deletes bool) (terms int) {
	writing := map[string]bool{}
	for _, write := range pending {
		if !b.keys[write.Key] {
			continue
		}
		if writing[write.Key] = true; deletes == (write.Kind == api.DeleteWrite) {
			terms += max(leastTerms, len(text.Terms(write.Text))+len(write.Labels))
		}
	}
	b.keys = writing
	return terms
}
