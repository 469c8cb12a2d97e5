package gateway

import (
	"context"
	"maps"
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
	// writes are those that it has sent and that may be pending. They are its own work, whoever has signed them.
	writes map[*write]bool
}

type write struct {
	*posting.Record
	requestID string
	// answered says that it is in the outbox, if it is pending.
	answered bool
}

// listing names an entry among the pending writes. A post and its delete have one id, and a purge goes by its key.
type listing struct {
	id      string
	deletes bool
}

func (w *write) listing() listing {
	if w.deletes() && w.ID.IsCutoff() {
		return listing{w.Author.String(), true}
	}
	return listing{publish.PendingID(w.Record), w.deletes()}
}

func listingOf(w api.PendingWrite) listing {
	if w.Kind == api.PurgeWrite {
		return listing{w.Key, true}
	}
	return listing{w.ID, w.Kind == api.DeleteWrite}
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

// admit lets the caller make one write, after which done is called. Deletes and purges share their own,
// so that a caller can always take back the posts that fill theirs.
// A repeat is never refused, since its caller would conclude that the write is not made.
func (b backlogs) admit(ctx context.Context, record *posting.Record, requestID string) (done func(), err error) {
	w := &write{Record: record}
	if record.Kind == posting.Post { // no other write heeds it
		w.requestID = requestID
	}
	who, _ := ctx.Value(callerKey{}).(caller)
	own := &backlog{turn: semaphore.NewWeighted(1), writes: map[*write]bool{}}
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
	full := own.recount(pending, w.deletes(), b.peer.Weight) >= maxPendingTerms
	if full && !own.isAnswering(w) && !b.peer.HasTaken(record, w.requestID) {
		return nil, tooMany("unsaved writes", backlogRetryIn)
	}
	own.writes[w] = true
	return func() {
		_ = own.turn.Acquire(context.WithoutCancel(ctx), 1) // which cannot fail
		defer own.turn.Release(1)
		w.answered = true
	}, nil
}

func (b *backlog) isAnswering(w *write) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(b.writes)), func(other *write) bool {
		return !other.answered && w.repeats(other)
	})
}

// recount forgets the writes that have ended, and returns the terms of the caller's deletes and purges, or of the rest.
func (b *backlog) recount(pending []api.PendingWrite, deletes bool, weigh func(*posting.Record) int) (terms int) {
	listed, sent := map[listing]bool{}, map[listing]*posting.Record{}
	for _, w := range pending {
		listed[listingOf(w)] = true
	}
	for w := range b.writes {
		name := w.listing()
		if w.answered && (!listed[name] || sent[name] != nil) { // one stands for its repeats
			delete(b.writes, w)
			continue
		}
		if sent[name] == nil && !listed[name] && name.deletes == deletes {
			terms += max(leastTerms, weigh(w.Record))
		}
		sent[name] = w.Record
	}
	for _, w := range pending {
		name := listingOf(w)
		record, isPurging := sent[name], deletes && sent[listing{w.Key, true}] != nil
		switch {
		case name.deletes != deletes, record == nil && !isPurging:
		case isOverruled(w) && w.Cancellable: // it gives up its place when another needs it
		case isOverruled(w): // it takes no upload
			terms += leastTerms
		case record == nil:
			terms += max(leastTerms, len(text.Terms(w.Text))+len(w.Labels))
		default:
			terms += max(leastTerms, weigh(record))
		}
	}
	return terms
}
