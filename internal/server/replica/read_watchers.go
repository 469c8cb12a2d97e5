package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A live search that is turned away polls, so these bounds cost nobody a post.
const (
	maxWatchers, maxWatchersOfShard = 1024, 256
	// watcherWork is the matching that one is worth in each wire.WatchRenewal: a millisecond.
	watcherWork text.Work = 100_000
)

// watcher is a live search that wants tips about one shard.
type watcher struct {
	// peer has proven its address.
	peer    peerid.Peer
	ticket  uint64
	shard   shard.Shard
	at      ring.Position
	matcher *shard.Matcher
	until   time.Duration
	// tips and work are what it may still draw before refillAt.
	tips     int
	work     text.Work
	refillAt time.Duration
}

// tipFor returns the tip to send for a new entry of the watcher's shard, if any.
func (w *watcher) tipFor(e *shard.Entry, now time.Duration) (tip wire.Tip, send bool) {
	if now >= w.refillAt {
		w.tips, w.work, w.refillAt = wire.MaxTips, watcherWork, now+wire.WatchRenewal
	}
	if w.tips == 0 {
		return tip, false
	}
	if e.Record != nil && e.Shard.Content() == shard.Posts {
		tip.ID, tip.Deleted = e.Record.ID, !e.Record.IsOriginal()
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
	if w.tips--; w.work <= 0 || e.Handover.Width > 0 {
		w.tips = 0
	}
	tip.Ticket, tip.Last = w.ticket, w.tips == 0
	return tip, true
}

// watchers is safe for concurrent use.
type watchers struct {
	mu  sync.Mutex
	all []*watcher
}

// keep begins or renews a watch, wherever isHeld allows, and returns a copy of it. matcher is the request's.
func (ws *watchers) keep(
	from peerid.Peer, request wire.Watch, matcher *shard.Matcher, isHeld func(ring.Position) bool, now time.Duration,
) (watcher, wire.WatchState) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	isIt := func(w *watcher) bool { return w.ticket == request.Ticket && w.peer.ID == from.ID }
	ws.all = slices.DeleteFunc(ws.all, func(w *watcher) bool { return now > w.until || request.Shard != nil && isIt(w) })
	i := slices.IndexFunc(ws.all, isIt)
	if i < 0 {
		if request.Shard == nil {
			return watcher{}, wire.WatchForgotten
		}
		w := &watcher{ticket: request.Ticket, shard: *request.Shard, at: request.Shard.Position(), matcher: matcher}
		switch {
		case request.Ticket == 0 && isHeld(w.at): // it wants no tips
			return *w, wire.WatchKept
		case !ws.hasRoom(from, maxWatchers, func(*watcher) bool { return true }),
			!ws.hasRoom(from, maxWatchersOfShard, func(other *watcher) bool { return other.at == w.at }):
			return watcher{}, wire.WatchRefused
		}
		i, ws.all = len(ws.all), append(ws.all, w)
	}
	w := ws.all[i]
	if !isHeld(w.at) {
		ws.all = slices.Delete(ws.all, i, i+1)
		return watcher{}, wire.WatchRefused
	}
	w.peer, w.until = from, now+wire.WatchLife
	return *w, wire.WatchKept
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
	if len(request.Filter.Text)+len(request.Filter.Among) > wire.MaxWatchedFilterBytes {
		return wire.Watching{State: wire.WatchRefused}, nil
	}
	matcher, err := request.Filter.Compile()
	if err != nil {
		return wire.Watching{}, err
	}
	isHeld := func(at ring.Position) bool { return !r.RoleAt(at).Copy.Waits() }
	now := r.Clock.Elapsed()
	w, state := r.watchers.keep(from, request, matcher, isHeld, now)
	reply := wire.Watching{State: state, Tipless: w.tips == 0 && now < w.refillAt}
	if state == wire.WatchKept {
		err = r.listChanges(ctx, w.shard, w.matcher, &request, &reply)
	}
	return reply, err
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
