package search

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// unreadFor is how long before a pass a shard may have last been read, and still be watched.
	// A query's terms take turns.
	unreadFor = time.Minute
	// Seats are renewed in turn, so one is heard every seatTurn. Without tips, one is heard every busyTurn.
	seatTurn, busyTurn = wire.WatchRenewal / ring.Confirming, 2 * time.Second
	// relaySeats is the number of relays whose logs a crowd's stream reads.
	relaySeats = 3
	// watchBytes is about what a wire.Watch takes of the upload.
	watchBytes = 150
)

// subscriptions collects the changes of every shard that a live search reads.
type subscriptions struct {
	*Reader
	// stirred is signalled when there is something to report.
	stirred chan struct{}
	// paying lets one subscription at a time queue for upload, so that a thousand do not hold up other streams.
	// It guards credit, which is what has been paid for and not yet used.
	paying chan struct{}
	credit int
	work   sync.WaitGroup

	// mu guards what follows, and the fields of each subscription.
	mu  sync.Mutex
	all map[hotQuery]*subscription
	// heard has not been reported yet.
	heard changes
	// upTo is the time up to which the logs had been read when it was last reading them all.
	upTo time.Time
	// Lanes below promptFrom are too many for their tips or their new posts. They list only what heads cannot find.
	promptFrom posting.ID
	// low is the lowest ID that can be news.
	low posting.ID
	// posted says that all the shards that have been read have subscriptions that run, and started counts those.
	posted  bool
	started int
	// readsToGo must be made before it tries again, once it has stood down.
	readsToGo int
	// tiplessUntil is when all holders send tips again, and hurry is closed when they cease to.
	tiplessUntil time.Time
	hurry        chan struct{}
}

// subscription follows the changes of one shard.
type subscription struct {
	what hotQuery
	// The last read of the shard was at readAt. It named the holders, or the relays if the query has any.
	readAt  time.Time
	peers   []peerid.Peer
	relayed bool
	// seats is the number of holders that this read took, so that one is honest.
	seats int
	stop  func()
	// lateOnly says that it runs without tips, and that its logs leave out the posts that are not late.
	lateOnly bool
	// followed says that it has all its seats, or is only replacing one. The rest are its Tail's.
	followed bool
	upTo     time.Time
	handed   uint64
	lanes    []shard.Shard
}

type subscriptionsKey struct{}

// newSubscriptions also returns a context whose reads it is told of. They end with ctx.
func (r *Reader) newSubscriptions(ctx context.Context) (*subscriptions, context.Context) {
	v := &subscriptions{
		Reader: r, stirred: make(chan struct{}, 1), paying: make(chan struct{}, 1), hurry: make(chan struct{}),
		all: map[hotQuery]*subscription{}, upTo: time.Now(),
	}
	return v, context.WithValue(ctx, subscriptionsKey{}, v)
}

// noteRead tells the subscriptions of a context, if it has any, that a shard has given a page.
func noteRead(ctx context.Context, g *gather, got *gathered) {
	v, ok := ctx.Value(subscriptionsKey{}).(*subscriptions)
	if !ok || !got.usable() {
		return
	}
	seats, isFirstPage := max(g.NeedsToConfirm(), ring.Quorum), g.read.IsFirstPage()
	read := subscription{what: hotQuery{g.read.Shard, g.read.Filter}, peers: g.Holders(), seats: seats}
	if relays := g.relaysKnown(); isFirstPage && len(relays) > 0 {
		read.relayed, read.peers, read.seats = true, relays, relaySeats
	}
	v.add(&read, isFirstPage)
}

// noteSkippedHome does so for an outline, since only the home can tell of what follows its lanes.
func noteSkippedHome(ctx context.Context, what hotQuery, isFirstPage bool) {
	if v, ok := ctx.Value(subscriptionsKey{}).(*subscriptions); ok {
		v.add(&subscription{what: what, seats: ring.Confirming}, isFirstPage)
	}
}

// add takes what a read has shown of a shard.
func (v *subscriptions) add(read *subscription, isFirstPage bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.readsToGo = max(v.readsToGo-1, 0)
	if !isFirstPage && v.isRelayed(read.what.filter) {
		return // a crowd must not gather at the holders
	}
	if s := v.all[read.what]; s != nil && s.relayed != read.relayed {
		v.dismiss(func(other *subscription) bool { return other.what.home.Home == read.what.home.Home })
	}
	if v.all[read.what] == nil {
		v.pause()
		v.all[read.what] = read
	}
	s := v.all[read.what]
	s.readAt, s.peers, s.seats = time.Now(), read.peers, read.seats
}

// isRelayed reports whether any of a query's terms has relays. It needs mu.
func (v *subscriptions) isRelayed(filter shard.Filter) bool {
	for _, s := range v.all {
		if s.relayed && s.what.filter == filter {
			return true
		}
	}
	return false
}

// post follows a head. It starts the subscriptions that are lacking, and stops those that the last complete pass,
// which began some time ago, has not needed. The stream has no use for lanes that end below low.
func (v *subscriptions) post(ctx context.Context, ago time.Duration, low posting.ID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.low = low
	v.addLanes()
	v.dismiss(func(s *subscription) bool { return time.Since(s.readAt)-unreadFor > ago })
	v.noteWidths()
	v.posted = v.readsToGo == 0 && v.canAfford()
	for _, s := range v.all {
		if !v.posted || s.stop != nil {
			continue
		}
		tail := v.NewTail(s.what.home, s.what.filter, s.relayed, s.seats, v.upTo)
		s.lateOnly = s.relayed || v.isAmongMany(s)
		tail.watcher, tail.request.LateOnly = v, s.lateOnly
		its, stop := context.WithCancel(ctx)
		s.stop, s.upTo = stop, v.upTo
		v.started++
		v.streamPace().subscriptions.Add(1)
		v.work.Go(func() {
			defer v.streamPace().subscriptions.Add(-1)
			v.follow(its, s, tail)
		})
	}
}

// addLanes treats those that the homes' logs name as if they had just been read. It needs mu.
func (v *subscriptions) addLanes() {
	for _, home := range slices.Collect(maps.Values(v.all)) {
		for _, lane := range home.lanes {
			what := hotQuery{lane, home.what.filter}
			if v.all[what] == nil {
				v.pause()
				v.all[what] = &subscription{what: what, seats: home.seats}
			}
			v.all[what].readAt = time.Now()
		}
	}
}

// noteWidths finds the last epoch with many lanes, and stops the subscriptions that must begin anew for it.
// It needs mu.
func (v *subscriptions) noteWidths() {
	v.promptFrom = posting.ID{}
	for what := range v.all {
		if what.home.IsLane() && what.home.Lane > fewLanes {
			v.promptFrom = higher(v.promptFrom, posting.LastAt(what.home.Range.Last()))
		}
	}
	for _, s := range v.all {
		if s.stop != nil && !s.lateOnly && v.isAmongMany(s) {
			v.halt(s)
			v.all[s.what] = &subscription{what: s.what, readAt: s.readAt, peers: s.peers, seats: s.seats}
		}
	}
}

// isAmongMany needs mu.
func (v *subscriptions) isAmongMany(s *subscription) bool {
	return s.what.home.IsLane() && s.what.home.Range.Last() <= v.promptFrom.Order()
}

// canAfford reports whether the upload allows them. Only a feed that has none yet is turned away. It needs mu.
func (v *subscriptions) canAfford() bool {
	pace := v.streamPace()
	return v.started > 0 || len(v.all) <= fewAuthors || float64(pace.subscriptions.Load()) < pace.mostSubscriptions()
}

// pause notes how far the logs have been read, before the set of subscriptions changes. It needs mu.
func (v *subscriptions) pause() {
	if v.posted {
		v.upTo, v.posted = v.heardUpTo(), false
	}
}

// heardUpTo needs mu.
func (v *subscriptions) heardUpTo() time.Time {
	if !v.posted {
		return v.upTo
	}
	upTo := time.Now()
	for _, s := range v.all {
		upTo = earlier(upTo, s.upTo)
	}
	return upTo
}

// dismiss needs mu.
func (v *subscriptions) dismiss(which func(*subscription) bool) {
	for what, s := range v.all {
		if which(s) {
			v.halt(s)
			delete(v.all, what)
		}
	}
}

// halt needs mu.
func (v *subscriptions) halt(s *subscription) {
	if v.pause(); s.stop != nil {
		s.stop()
		v.started--
	}
}

// standDown gives up all watches once one shard has too few. The stream cannot rest, so they would only keep upload and
// holders' room from streams that could. The next try waits for turns, not for a time, so that tries take no more of a
// crowded upload than of a free one. It needs mu.
func (v *subscriptions) standDown() {
	v.readsToGo = len(v.all) * int(seatTurn/turnEvery)
	v.dismiss(func(*subscription) bool { return true })
}

// follow runs a subscription until ctx ends.
func (v *subscriptions) follow(ctx context.Context, s *subscription, tail *Tail) {
	defer func() {
		for _, taken := range tail.seats {
			tail.vacate(taken)
		}
	}()
	// Subscriptions that began together would otherwise renew together.
	next := time.Now().Add(time.Duration(v.Rand.Int64N(int64(seatTurn))))
	for v.takeTurn(ctx, s, tail); ctx.Err() == nil; {
		v.mu.Lock()
		hurry := v.hurry
		if s.relayed || !s.lateOnly && time.Now().Before(v.tiplessUntil) {
			next = earlier(next, time.Now().Add(busyTurn))
		}
		v.mu.Unlock()
		select {
		case <-time.After(time.Until(next)):
			next = time.Now().Add(seatTurn)
			v.takeTurn(ctx, s, tail)
		case <-hurry:
		case <-ctx.Done():
		}
	}
}

// takeTurn asks the next seat. It fills the vacant ones with the peers that are known, and then with those of a lookup.
func (v *subscriptions) takeTurn(ctx context.Context, s *subscription, tail *Tail) {
	var got Changes
	tried := []peerid.ID{tail.AskNext(ctx, &got)}
	v.note(ctx, got)
	v.mu.Lock()
	peers := s.peers
	v.mu.Unlock()
	got = Changes{}
	if tried = tail.Fill(ctx, peers, tried, &got); tail.Vacant() > 0 && !s.relayed {
		v.pay(ctx, readBytes)
		tail.Fill(ctx, v.LookUpHolders(ctx, s.what.home.Position()), tried, &got)
	}
	v.note(ctx, got)

	v.mu.Lock()
	defer v.mu.Unlock()
	if ctx.Err() != nil { // it has been stopped
		return
	}
	s.lanes = without(tail.Lanes(), func(lane shard.Shard) bool { return lane.Range.Last() < v.low.Order() })
	if slices.ContainsFunc(s.lanes, func(lane shard.Shard) bool { return v.all[hotQuery{lane, s.what.filter}] == nil }) {
		v.pause() // so that its log is read from before it opened
		v.stir()
	}
	s.upTo, _ = tail.HeardUpTo()
	if s.handed, s.followed = tail.Handed(), tail.Vacant() == 0; !s.followed && !s.lateOnly {
		v.standDown()
		v.stir()
	}
}

func (v *subscriptions) note(ctx context.Context, got Changes) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if ctx.Err() != nil {
		return
	}
	for _, id := range got.IDs {
		v.noteHint(hintKey{id: id})
	}
	for _, edit := range got.Edits {
		v.noteHint(hintKey{edit.ID, true})
	}
	for _, tombstone := range got.Tombstones {
		if tombstone.Action() == posting.Delete && v.hasRoom() {
			v.heard.deleted = append(v.heard.deleted, tombstone.ID)
		}
	}
	if v.heard.gap = v.heard.gap || !got.GapUpTo.IsZero(); got.tipless {
		v.noteTipless()
	}
	v.stir()
}

func (v *subscriptions) takeTip(tip wire.Tip) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if tip.Last { // which is all that a new width says. The log names any other change.
		v.noteTipless()
	}
	if !tip.Last || tip.ID != (posting.ID{}) {
		v.noteHint(hintKey{tip.ID, tip.Deleted})
	}
	v.stir()
}

// noteHint needs mu.
func (v *subscriptions) noteHint(key hintKey) {
	if key.id == (posting.ID{}) {
		v.heard.gap = true
	} else if v.hasRoom() {
		v.heard.hints = append(v.heard.hints, key)
	}
}

// hasRoom notes a gap if the stream has not been taking its changes, as when its client does not read. It needs mu.
func (v *subscriptions) hasRoom() bool {
	full := len(v.heard.hints)+len(v.heard.deleted) >= 2*maxHints
	v.heard.gap = v.heard.gap || full
	return !full
}

// noteTipless needs mu.
func (v *subscriptions) noteTipless() {
	if !time.Now().Before(v.tiplessUntil) {
		close(v.hurry)
		v.hurry = make(chan struct{})
	}
	v.tiplessUntil = time.Now().Add(wire.WatchRenewal)
}

func (v *subscriptions) stir() {
	select {
	case v.stirred <- struct{}{}:
	default:
	}
}

func (v *subscriptions) isPosted() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.posted
}

// report returns what has been heard since the last call.
func (v *subscriptions) report() changes {
	v.mu.Lock()
	defer v.mu.Unlock()
	c := v.heard
	v.heard = changes{}
	c.followed, c.tipping, c.promptFrom = v.posted, !time.Now().Before(v.tiplessUntil), v.promptFrom
	for _, s := range v.all {
		c.followed, c.tipping = c.followed && s.followed, c.tipping && !s.relayed
		if s.handed > 0 {
			c.from = higher(c.from, posting.FirstAt(min(s.handed, shard.Top().Order()-1)+1))
		}
	}
	c.tipping = c.tipping && c.followed
	if hot.Age(v.heardUpTo()) > wire.ChangesKept {
		c.from = shard.Top()
	}
	return c
}

// pay waits until the streams' share of the upload allows some bytes. It takes a read's worth at each turn, as those
// who read do, or its watches would lapse behind them.
func (v *subscriptions) pay(ctx context.Context, bytes int) {
	select {
	case v.paying <- struct{}{}:
		if v.credit -= bytes; v.credit < 0 {
			_ = v.streamPace().bytes.WaitN(ctx, readBytes) // it fails only when the subscription ends
			v.credit += readBytes
		}
		<-v.paying
	case <-ctx.Done():
	}
}
