package replica

import (
	"context"
	"errors"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot/handover"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	callTimeout = 4 * time.Second
	// pullBatch is about as many entries as a reply holds, so that other partners can send the rest.
	pullBatch = 48
	// bulkAbove is the number of entries above which a copy is logged as a span.
	bulkAbove = 8
	// loggedAge is the age up to which neighbours that hold an entry can be expected to have its tag in their logs.
	loggedAge = changesKept / 2
)

var (
	errNoProgress = errors.New("a neighbour's reply gets no further")
	errFalseEntry = errors.New("a neighbour has sent a false entry")
)

// take verifies and keeps what a neighbour has sent. It returns the last key, and how many entries were new.
// of is the piece that they were compared in, and nil for those that its log has listed.
func (r *Replica) take(
	from peerid.Peer, fetched *wire.Fetched, of *piece, firstCopy bool,
) (last shard.Key, kept int, err error) {
	entries, t := make([]shard.Entry, 0, len(fetched.Entries)), r.table.Load()
	for _, stocked := range fetched.Entries {
		e, err := stocked.Entry()
		wanted := false
		if err == nil {
			last = e.Key()
			wanted, err = r.examine(&e, last, from.ID, t)
		}
		if err != nil {
			if !errors.Is(err, posting.ErrFuture) && !errors.Is(err, handover.ErrTooMany) {
				r.Overlay.Distrust(from.ID)
				err = errors.Join(errFalseEntry, err)
			}
			return last, 0, err
		}
		if wanted && (of == nil || !r.handovers.isDrained(&e, of.began)) {
			entries = append(entries, r.weighFinish(e, from.ID))
		}
	}
	return last, len(entries), r.keepCopies(entries, fetched, of != nil && r.isBulk(entries, t.at(of.Hi), firstCopy))
}

// isBulk reports whether copies are to be logged as a span. Every neighbour must then compare it before this peer
// counts towards its lease again. So what they have stored lately is logged by its tags, which they know.
//
// That is all that a peer lacks soon after an unflagged lease, however it is dated, except what it has drained.
// Otherwise a stream of profiles or old posts would turn each comparison into a span, and each span into more.
func (r *Replica) isBulk(copies []shard.Entry, in *stretch, firstCopy bool) bool {
	now, wasLeased := r.Clock.Now(), in != nil && in.AsOf > 0 && !in.Partial() && r.Clock.Elapsed()-in.AsOf < loggedAge
	return bulkAbove < quorum.Count(copies, func(e shard.Entry) bool {
		if e.Record != nil && wasLeased {
			return len(r.handoversAt(e.Shard, e.Shard.OrderOf(e.Record.ID))) > 0
		}
		return firstCopy || e.Record == nil || now.Sub(e.Record.ID.Time()).Abs() > loggedAge
	})
}

// keepCopies keeps some of a reply's entries, and the duties that come with them.
func (r *Replica) keepCopies(entries []shard.Entry, of *wire.Fetched, bulk bool) error {
	if err := r.inherit(of); err != nil {
		return err
	}
	return r.keepOldPosts(entries, bulk)
}

// examine verifies an entry from a neighbour, unless it is of no use here.
func (r *Replica) examine(e *shard.Entry, key shard.Key, from peerid.ID, t *table) (wanted bool, err error) {
	at, _ := shard.SplitKey(key[:])
	if t.at(at) == nil || r.gate.lapsed(e.Record) {
		return false, nil
	}
	if held, _ := r.stored(key); held != nil && (e.Record == nil || held.Sum() == e.Record.Sum) {
		return false, nil
	}
	if err := e.Check(); err != nil {
		return false, err
	}
	if e.Record == nil {
		return r.handovers.offered(e, from, t.at(at))
	}
	if r.handovers.moved.has(reconcile.Item{Key: key, Sum: e.Record.Sum}) {
		return false, nil
	}
	return true, r.Verifier.Verify(e.Record)
}

func callWithin[Req, Rep any](ctx context.Context, e *transport.Endpoint, method transport.Method[Req, Rep], to peerid.Peer, request Req) (Rep, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method.Call(ctx, e, to, request)
}
