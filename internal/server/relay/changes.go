package relay

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A hot query's late posts and tombstones flow down the tree of its pages. Each relay reads the logs of its parents,
// or if it is a root those of the home's holders and its lanes',
// and keeps a log of its own for its children and for live searches.

const (
	// logParents is the number of parents whose logs a relay reads.
	logParents = 2
	// A new log begins logBegins ago, so that those who come from another relay miss nothing.
	logBegins = 2 * time.Minute
	// A log is kept up for logIdle after the last request, and is not served if it has had no news for logStale.
	logIdle, logStale = 20 * time.Second, 5 * time.Second
	maxLogged         = 2048
)

// changeKey names a late post, its delete or an edit of it.
type changeKey struct {
	id      posting.ID
	deleted bool
	// revision is set for an edit.
	revision posting.Revision
}

type loggedChange struct {
	changeKey
	tombstone []byte
	at        time.Time
}

// changeLog is what has reached this relay of one query's changes. It is safe for concurrent use.
type changeLog struct {
	// ready is closed once it has first asked for them.
	ready chan struct{}

	mu sync.Mutex
	// changes are in order of arrival, and none is left out after since.
	changes []loggedChange
	known   map[changeKey]bool
	since   time.Time
	handed  uint64
	// heardAt is when another log last answered, and askedAt when this one was last asked for.
	heardAt, askedAt time.Time
}

func newChangeLog(now time.Time) *changeLog {
	return &changeLog{ready: make(chan struct{}), known: map[changeKey]bool{}, since: now.Add(-logBegins), askedAt: now}
}

// add takes a turn's changes, and reports whether the log is still in demand.
func (l *changeLog) add(got search.Changes, handed uint64, heardAt, now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	push := func(key changeKey, tombstone []byte) {
		if !l.known[key] {
			l.known[key], l.changes = true, append(l.changes, loggedChange{key, tombstone, now})
		}
	}
	for _, id := range got.IDs {
		if id != (posting.ID{}) { // that is a hand-over, of which handed tells
			push(changeKey{id: id}, nil)
		}
	}
	for _, tombstone := range got.Tombstones {
		push(changeKey{id: tombstone.ID, deleted: true}, tombstone.Raw)
	}
	for _, edit := range got.Edits {
		push(changeKey{id: edit.ID, revision: edit.Revision}, nil)
	}
	if l.handed, l.heardAt = handed, heardAt; got.GapUpTo.After(l.since) {
		l.since = got.GapUpTo
	}
	for len(l.changes) > maxLogged || len(l.changes) > 0 && now.Sub(l.changes[0].at) > wire.ChangesKept {
		if delete(l.known, l.changes[0].changeKey); l.changes[0].at.After(l.since) {
			l.since = l.changes[0].at
		}
		l.changes = l.changes[1:]
	}
	return now.Sub(l.askedAt) < logIdle
}

func (l *changeLog) list(request *wire.Watch, now time.Time) wire.Watching {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.askedAt = now; hot.Age(l.heardAt) > logStale {
		return wire.Watching{State: wire.WatchRefused}
	}
	reply := wire.Watching{State: wire.WatchKept, Handed: l.handed}
	reply.EndAt(now.Sub(l.since), request)
	for _, c := range slices.Backward(l.changes) {
		switch age := now.Sub(c.at); {
		case age > request.Span():
			return reply
		case reply.IsFull():
			reply.EndAt(age, request)
			return reply
		case c.deleted:
			reply.Tombstones = append(reply.Tombstones, c.tombstone)
		case c.revision != posting.Revision{}:
			reply.Edits = append(reply.Edits, wire.Edited{ID: c.id, Revision: c.revision})
		default:
			reply.IDs = append(reply.IDs, c.id)
		}
	}
	return reply
}

func (r *Relay) serveChanges(ctx context.Context, _ peerid.Peer, request wire.Watch) (wire.Watching, error) {
	s, filter := request.Shard, request.Filter
	if s == nil || !s.IsHome() || s.Content() != shard.Posts ||
		len(filter.Text)+len(filter.Among) > wire.MaxWatchedFilterBytes {
		return wire.Watching{State: wire.WatchRefused}, nil
	}
	if !transport.Proven(ctx) {
		return wire.Watching{State: wire.WatchUnproven}, nil
	}
	log, err := r.logFor(relayKey{*s, filter, hot.UsualDepth})
	if err != nil {
		return wire.Watching{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, coldWait)
	defer cancel()
	async.Await(ctx, log.ready)
	reply := log.list(&request, time.Now())
	// Many lanes can have more changes than a page has posts. Such a list yields to the usual page, as a long page does.
	isLong := len(reply.IDs)+len(reply.Tombstones)+len(reply.Edits) > hot.UsualDepth
	if isLong && r.Endpoint.Strained() && r.Endpoint.ShortItself() {
		return wire.Watching{}, transport.ErrBusy
	}
	return reply, nil
}

// logFor fails if there have been too many new ones.
func (r *Relay) logFor(key relayKey) (*changeLog, error) {
	if log, ok := r.logs.Get(key); ok {
		return log, nil
	}
	if !r.newTopics.Allow() {
		return nil, transport.ErrBusy
	}
	if _, err := key.filter.Compile(); err != nil {
		return nil, err
	}
	log := newChangeLog(time.Now())
	rival, found, _ := r.logs.PeekOrAdd(key, log)
	if !found {
		r.workers.Go(func() { r.keepLog(key, log) })
	}
	return cmp.Or(rival, log), nil
}

// keepLog asks one other log at each tick, for as long as this one is in demand and has not been pushed out.
func (r *Relay) keepLog(key relayKey, log *changeLog) {
	place := r.placeFor(key)
	seats, sources := logParents, func() []peerid.Peer { return r.parentsAt(r.placeFor(key), 1) }
	fromHolders := place.root && place.top == place.innerTop
	if fromHolders {
		seats, sources = ring.Confirming, func() []peerid.Peer { return r.Reader.HoldersOf(r.ctx, key.home) }
	}
	tail, beReady := r.Reader.NewTail(key.home, key.filter, !fromHolders, seats, log.since), sync.OnceFunc(func() {
		close(log.ready)
	})
	lanes := laneLogs{}
	for kept := log; kept == log; kept, _ = r.logs.Peek(key) {
		before, _ := tail.HeardUpTo()
		turns := []logTurn{r.takeLogTurn(tail, sources)}
		all := joinTurns(append(turns, r.followLanes(lanes, tail.Lanes(), key.filter, before)...))
		inDemand := log.add(all.Changes, all.handed, all.heardAt, time.Now())
		if beReady(); !inDemand || !async.Sleep(r.ctx, hot.Tick) {
			r.logs.Remove(key)
			return
		}
	}
}

// logTurn is what a turn at some logs has brought.
type logTurn struct {
	search.Changes
	handed uint64
	// heardAt is when each of them had last answered.
	heardAt time.Time
}

func (r *Relay) takeLogTurn(tail *search.Tail, sources func() []peerid.Peer) (turn logTurn) {
	if failed := tail.AskNext(r.ctx, &turn.Changes); tail.Vacant() > 0 {
		tail.Fill(r.ctx, sources(), []peerid.ID{failed}, &turn.Changes)
	}
	_, turn.heardAt = tail.HeardUpTo()
	turn.handed = tail.Handed()
	return turn
}

func joinTurns(turns []logTurn) logTurn {
	all := turns[0]
	for _, turn := range turns[1:] {
		all.IDs, all.Tombstones = append(all.IDs, turn.IDs...), append(all.Tombstones, turn.Tombstones...)
		all.Edits = append(all.Edits, turn.Edits...)
		all.GapUpTo = slices.MaxFunc([]time.Time{all.GapUpTo, turn.GapUpTo}, time.Time.Compare)
		all.heardAt = slices.MinFunc([]time.Time{all.heardAt, turn.heardAt}, time.Time.Compare)
		all.handed = max(all.handed, turn.handed)
	}
	return all
}
