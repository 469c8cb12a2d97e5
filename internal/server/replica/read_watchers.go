package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A live search that is turned away polls, so these bounds cost nobody a post.
const (
	maxWatchers, maxWatchersOfShard = 1024, 256
	maxWatchedFilterBytes           = 2048
	// watcherWork is the matching that one is worth in each wire.WatchRenewal: a millisecond.
	watcherWork text.Work = 100_000
)

// watcher is a live search that wants tips about one shard.
type watcher struct {
	// peer has proven its address.
	peer    peerid.Peer
	ticket  uint64
	at      ring.Position
	matcher *shard.Matcher
	until   time.Duration
	news    uint32
	latest  wire.Tip
	// tips and work are what it may still draw before refillAt.
	tips     int
	work     text.Work
	refillAt time.Duration
}

// tipFor counts a new entry of the watcher's shard, and returns the tip to send, if any.
func (w *watcher) tipFor(e *shard.Entry, now time.Duration) (tip wire.Tip, send bool) {
	if now >= w.refillAt {
		w.tips, w.work, w.refillAt = wire.MaxTips, watcherWork, now+wire.WatchRenewal
	}
	if w.tips == 0 {
		w.news++
		return tip, false
	}
	if e.Record != nil && e.Shard.Content() == shard.Posts {
		tip.ID, tip.Deleted = e.Record.ID, e.Record.Kind == posting.Tombstone
		matters := w.matcher.Concerns(tip.ID)
		if matters && !tip.Deleted {
			var work text.Work
			matters, work = w.matcher.Weigh(e.Record)
			w.work -= work
		}
		if !matters && w.work > 0 {
			return tip, false
		}
	}
	w.news++
	if w.tips--; w.work <= 0 {
		w.tips = 0
	}
	tip.Ticket, tip.News, tip.Last = w.ticket, w.news, w.tips == 0
	w.latest = tip
	return tip, true
}

// watchers is safe for concurrent use.
type watchers struct {
	mu  sync.Mutex
	all []*watcher
}

// keep begins or renews a watch, wherever isHeld allows. matcher is the request's.
func (ws *watchers) keep(
	from peerid.Peer, request wire.Watch, matcher *shard.Matcher, isHeld func(ring.Position) bool, now time.Duration,
) wire.Watching {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.all = slices.DeleteFunc(ws.all, func(w *watcher) bool { return now > w.until })
	i := slices.IndexFunc(ws.all, func(w *watcher) bool { return w.ticket == request.Ticket && w.peer.ID == from.ID })
	if i < 0 {
		if request.Shard == nil {
			return wire.Watching{State: wire.WatchForgotten}
		}
		at := request.Shard.Position()
		if !ws.hasRoom(from, maxWatchers, func(*watcher) bool { return true }) ||
			!ws.hasRoom(from, maxWatchersOfShard, func(w *watcher) bool { return w.at == at }) {
			return wire.Watching{State: wire.WatchRefused}
		}
		i, ws.all = len(ws.all), append(ws.all, &watcher{ticket: request.Ticket, at: at, matcher: matcher})
	}
	w := ws.all[i]
	if !isHeld(w.at) {
		ws.all = slices.Delete(ws.all, i, i+1)
		return wire.Watching{State: wire.WatchRefused}
	}
	w.peer, w.until = from, now+wire.WatchLife
	kept := wire.Watching{State: wire.WatchKept, News: w.news}
	if w.latest.News > request.Heard {
		kept.Missed = new(w.latest)
	}
	return kept
}

// hasRoom lets a host have no more of some places than it leaves free. It needs mu.
func (ws *watchers) hasRoom(from peerid.Peer, places int, takesOne func(*watcher) bool) bool {
	host := transport.HostOf(from.Addr)
	its := quorum.Count(ws.all, func(w *watcher) bool { return takesOne(w) && transport.HostOf(w.peer.Addr) == host })
	return its < places-quorum.Count(ws.all, takesOne)
}

type addressedTip struct {
	wire.Tip
	to peerid.Peer
}

func (ws *watchers) tipsFor(e *shard.Entry, now time.Duration) (tips []addressedTip) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if len(ws.all) == 0 {
		return nil
	}
	at := e.Shard.Position()
	for _, w := range ws.all {
		if w.at != at || now > w.until {
			continue
		}
		if tip, send := w.tipFor(e, now); send {
			tips = append(tips, addressedTip{tip, w.peer})
		}
	}
	return tips
}

func (r *Replica) serveWatch(ctx context.Context, from peerid.Peer, request wire.Watch) (wire.Watching, error) {
	if !transport.Proven(ctx) {
		return wire.Watching{State: wire.WatchUnproven}, nil
	}
	if len(request.Filter.Text)+len(request.Filter.Among) > maxWatchedFilterBytes {
		return wire.Watching{State: wire.WatchRefused}, nil
	}
	matcher, err := request.Filter.Compile()
	if err != nil {
		return wire.Watching{}, err
	}
	isHeld := func(at ring.Position) bool {
		role := r.RoleAt(at)
		return role.Current && !role.Partial && !r.awaits(at)
	}
	return r.watchers.keep(from, request, matcher, isHeld, r.Clock.Elapsed()), nil
}

// tipWatchers follows the sync of a new entry.
func (r *Replica) tipWatchers(e *shard.Entry) {
	for _, tip := range r.watchers.tipsFor(e, r.Clock.Elapsed()) {
		send := func() { wire.TipMethod.Tell(r.Endpoint, tip.to, tip.Tip) }
		send()
		r.workers.TryGo(func() {
			if async.Sleep(r.ctx, wire.TipRepeat) {
				send()
			}
		})
	}
}
