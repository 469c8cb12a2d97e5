package gateway

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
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
	// turn is held during a count, and guards what follows.
	turn *semaphore.Weighted
	// keys are those by which the caller may have pending writes.
	keys map[string]bool
	// unanswered are the admitted writes that may not be in the outbox yet.
	unanswered map[*write]bool
}

type write struct {
	*posting.Record
	requestID string
}

func (w *write) deletes() bool { return w.Kind == posting.Tombstone }

func (w *write) repeats(other *write) bool {
	return w.Sum == other.Sum || w.requestID != "" && w.requestID == other.requestID && w.Author == other.Author
}

// backlogs keeps each caller's pending work small, so that the others' writes do not queue behind it.
type backlogs struct {
	peer     Peer
	byCaller *lru.Cache[caller, *backlog]
}

func newBacklogs(peer Peer) backlogs {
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
// A repeat is never refused, since its caller would conclude that the write is not made.
func (b backlogs) admit(ctx context.Context, record *posting.Record, requestID string) (done func(), err error) {
	w := &write{Record: record}
	if record.Kind == posting.Post { // no other write heeds it
		w.requestID = requestID
	}
	who, _ := ctx.Value(callerKey{}).(caller)
	own := &backlog{turn: semaphore.NewWeighted(1), unanswered: map[*write]bool{}}
	if known, ok, _ := b.byCaller.PeekOrAdd(who, own); ok {
		own = known
	}
	if err := own.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer own.turn.Release(1)
	pending, err := b.peer.Pending(ctx)
	if err != nil {
		return nil, err
	}
	full := own.recount(pending, w.deletes()) >= maxPendingTerms
	if full && !own.isAnswering(w) && !b.peer.HasTaken(record, w.requestID) {
		return nil, tooMany("unsaved writes", backlogRetryIn)
	}
	own.unanswered[w], own.keys[w.Author.String()] = true, true
	return func() {
		_ = own.turn.Acquire(context.WithoutCancel(ctx), 1) // which cannot fail
		defer own.turn.Release(1)
		delete(own.unanswered, w)
	}, nil
}

func (b *backlog) isAnswering(w *write) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(b.unanswered)), w.repeats)
}

// recount forgets the keys that have nothing pending, and returns the terms of the caller's deletes, or of the rest.
func (b *backlog) recount(pending []api.PendingWrite, deletes bool) (terms int) {
	writing, counted := map[string]bool{}, map[string]bool{}
	count := func(id string, isDelete bool, words string, labels []string) {
		if isDelete == deletes && !counted[id] {
			counted[id] = true
			terms += max(leastTerms, len(text.Terms(words))+len(labels))
		}
	}
	for _, w := range pending {
		if !b.keys[w.Key] {
			continue
		}
		// An overruled write takes no upload, and gives up its place when another needs it, if it can.
		switch writing[w.Key] = true; {
		case !isOverruled(w):
			count(w.ID, w.Kind == api.DeleteWrite, w.Text, w.Labels)
		case !w.Cancellable:
			count(w.ID, w.Kind == api.DeleteWrite, "", nil)
		}
	}
	for w := range b.unanswered {
		writing[w.Author.String()] = true
		count(publish.PendingID(w.Record), w.deletes(), w.Text, w.Labels)
	}
	b.keys = writing
	return terms
}
