package search

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
)

// Replicas keep posts by their dates, not by when they came. So a live search reads, unless it rests:
//
//	the head     the first page, at each turn, which relays serve when it is hot
//	a catch-up   what lies between that and the posts that were last seen whole after they were due
//	a sweep      one page of the older posts that it looks after, for those that came late and for deletes
//	strays       posts that it gave and that lie below its horizon, for their deletes and for late posts among them

const (
	turnEvery = time.Second
	// A catch-up waits for lookBackEvery, unless the head is all new. So does the next page of a sweep, unless the last ended in news.
	lookBackEvery = 3 * time.Second
	// A search of many shards takes its turns, and sweeps, this much less often for each.
	turnPerRead = 50 * time.Millisecond
	// settledAfter is the age at which a post that was sent at once is due.
	settledAfter = 12 * time.Second
	// catchUpPages bounds a catch-up. Posts that come faster than it can follow are sampled.
	catchUpPages = 5
	// A stream looks after at most mostWatched posts, and then lets the oldest go down to keptWatched.
	mostWatched, keptWatched = 1000, 750
	// faltersAfter failures in a row are reported. One costs nothing but a turn.
	faltersAfter = 2
	// A query has at least fewestRelays, and two for every three followers. So if each of those lets strayPausePerRelay
	// pass for each, the replicas get under two looks at strays a second from a crowd of any size.
	fewestRelays, strayPausePerRelay = 12, time.Second
)

// watch decides what a live search reads and says. It reads the time only through now, and reaches the network only through find.
type watch struct {
	now    func() time.Time
	find   func(quest) finding
	postOf func(*posting.Record) api.Post
	// stalls, if set, says in the middle of a turn that the stream falters.
	stalls func()

	// given has the posts that were given, from horizon upwards and any strays, and nil for those that were then deleted.
	given map[posting.ID]*posting.Record
	// Every match from horizon up to settled has been looked for after it was due, or else said to be skipped.
	horizon, settled posting.ID
	// From remembered upwards it has skipped nothing and forgotten nothing, so any match that is not in given is news.
	remembered posting.ID
	// began is when the stream did, and opened says that it has had a sure head.
	began  posting.ID
	opened bool
	// crowded says that the query has relays. It then looks after only what those hold, or its followers would swamp
	// the replicas.
	crowded    bool
	relayCount int
	// sampling says that a catch-up fell short, and that the head has been all new ever since.
	sampling bool
	// slow says that turns are far apart, so that the head is a long page, which spares most catch-ups.
	slow bool
	// reach is the number of full pages that the next catch-up may read.
	reach int
	// short is the stride of heads and tips, and long that of other pages. A quick head says nothing about those.
	short, long stride

	// wholeAt is when the last turn began that read all that the stream looks after.
	wholeAt time.Time
	// sweepAt and straysAt are where the sweep and the look at strays go on.
	sweepAt, straysAt                  posting.ID
	nextCatchUp, nextSweep, nextStrays time.Time
	headFailures, sweepFailures        int
	// behindSince is when the first turn began that has not read its head and catch-up yet, if there is one.
	behindSince time.Time
	// inLine is how long it has waited for upload since it was last known to have all the news.
	inLine time.Duration
	// faltering says that failures have been reported, and told is the horizon that was, if any.
	faltering bool
	told      *posting.ID

	// reasons are why it may not rest. pass is the one under way, if any, and passedAt when the last complete one began.
	reasons  []reason
	pass     *pass
	passedAt time.Time
	// tipped, if set, is all that the next turn looks for. headReads is what the last head took.
	tipped    []posting.ID
	headReads int

	// These are for the present turn, or the next.
	news   []*posting.Record
	events []api.Event
	reads  atomic.Int64
	// readBegan is a time before which the present read has asked nothing. find may move it on while it waits.
	readBegan time.Time
}

// turn is what to say, and how long to wait. falters comes after the events.
type turn struct {
	events  []api.Event
	falters bool
	pause   time.Duration
	// meanwhile, if set, is work for the pause, which would have held the news back.
	meanwhile func()
}

func newWatch(now func() time.Time, postOf func(*posting.Record) api.Post, find func(quest) finding) *watch {
	return &watch{
		now: now, find: find, postOf: postOf, given: map[posting.ID]*posting.Record{}, began: posting.FirstAt(posting.OrderAt(now())), sweepAt: shard.Top(),
		reach: catchUpPages,
	}
}

// resume takes over from a stream that looked after the matches from some time on. It gives those again.
func (w *watch) resume(since time.Time) {
	w.horizon = lower(posting.FirstAt(posting.OrderAt(since)), w.began)
	w.settled, w.remembered, w.opened, w.reach = w.horizon, w.horizon, true, mostWatched/api.MaxLimit
}

func (w *watch) turn() (t turn) {
	now := w.now()
	if len(w.tipped) > 0 {
		return w.readTipped(now)
	}
	if w.behindSince.IsZero() {
		w.behindSince = now
	}
	reached, ok := w.readHead(now)
	wasHeldUp := w.inLine > lookBackEvery
	if ok {
		w.behindSince, w.inLine = time.Time{}, 0
	}
	w.headReads = int(w.reads.Swap(0))
	period := time.Duration(w.headReads) * turnPerRead
	w.slow = period > lookBackEvery
	w.headFailures = (w.headFailures + 1) * btoi(!ok)
	switch {
	case ok && (w.slow || wasHeldUp):
		t.meanwhile = func() { w.lookBack(now, reached) }
	case ok:
		w.lookBack(now, reached)
	}
	if len(w.given) > mostWatched {
		w.trim()
	}
	t.pause = max(turnEvery, period-max(w.now().Sub(now), 0))

	t.events = w.takeEvents()
	switch {
	case !w.opened || max(w.headFailures, w.sweepFailures) >= faltersAfter || w.isOverdue():
		t.falters, w.faltering, w.told = !w.faltering, true, nil
	case ok && (w.told == nil || *w.told != w.horizon):
		t.events = append(t.events, w.becomeCurrent())
	}
	return t
}

func (w *watch) becomeCurrent() api.Event {
	w.faltering, w.told = false, new(w.horizon)
	return api.Event{Kind: api.EventCurrent, Since: timeOf(w.horizon)}
}

// isOverdue reports whether posts may have become due while it stood in line, or while its reads dragged on.
// Those of many shards always do.
func (w *watch) isOverdue() bool {
	drags := !w.slow && !w.behindSince.IsZero() && w.now().Sub(w.behindSince) > settledAfter
	return w.opened && (drags || w.inLine > settledAfter)
}

// waited notes a turnEvery in line for upload. A stream of many shards is excused the time that its own reads take.
func (w *watch) waited(own time.Duration) {
	if w.inLine += turnEvery; w.slow {
		w.inLine -= min(own, turnEvery)
	}
	w.ownUpIfOverdue()
}

func (w *watch) ownUpIfOverdue() {
	if w.stalls != nil && !w.faltering && w.told != nil && w.isOverdue() {
		w.faltering, w.told = true, nil
		w.stalls()
	}
}

func (w *watch) takeEvents() (events []api.Event) {
	slices.SortFunc(w.news, func(a, b *posting.Record) int { return a.ID.Compare(b.ID) })
	for _, record := range w.news {
		events = append(events, api.Event{Kind: api.EventPost, Post: w.postOf(record)})
	}
	events = append(events, w.events...)
	w.news, w.events = nil, nil
	return events
}

// readHead reads the head and any catch-up, and returns how far down they reached.
func (w *watch) readHead(now time.Time) (reached posting.ID, ok bool) {
	q := w.firstPage(api.DefaultLimit)
	if w.opened && w.slow {
		q.want = api.MaxLimit
	}
	head := w.read(q)
	if !w.opened {
		head = w.fill(head, q)
		opening, next := head.page(q)
		if w.opened = head.sure(); !w.opened {
			head.results = opening
		} else if next != nil {
			// What was posted while the stream could not open is news, however much it is.
			w.horizon = higher(w.horizon, lower(next.Next(), w.began))
			w.settled, w.remembered = w.horizon, w.horizon
		}
	}
	overtaken := !slices.ContainsFunc(head.results, func(r *posting.Record) bool { return w.given[r.ID] != nil })
	if w.take(head); !head.sure() {
		return reached, false
	}
	reached, w.crowded, w.sampling = head.floor, head.relayed, w.sampling && overtaken
	w.relayCount = head.relayCount
	if reached.Compare(w.settled) > 0 && !w.sampling {
		if !overtaken && now.Before(w.nextCatchUp) {
			return reached, true
		}
		if reached, ok = w.catchUp(reached); !ok {
			return reached, false
		}
		w.nextCatchUp, w.reach = now.Add(lookBackEvery), catchUpPages
	}
	if w.sampling = reached.Compare(w.settled) > 0; w.sampling {
		w.letGo(reached, false)
	}
	w.settled = higher(w.settled, posting.FirstAt(posting.OrderAt(now.Add(-settledAfter))))
	return reached, true
}

// fill reads on below a page for which the time ran out, or that its stride has cut short.
func (w *watch) fill(f finding, q quest) finding {
	isShort := func() bool { return len(f.results) < q.want && f.floor.Compare(q.stopsAt()) > 0 }
	for left := catchUpPages * api.MaxLimit; left > 0 && f.sure() && isShort(); left -= w.short.size() {
		rest := quest{want: max(q.want-len(f.results), 1)}
		rest.high, _ = f.floor.Previous()
		f = f.followedBy(w.read(rest))
	}
	return f
}

func (w *watch) firstPage(size int) quest {
	settled := w.settled
	return quest{high: shard.Top(), want: size, enough: func() posting.ID { return settled }}
}

func (w *watch) catchUp(reached posting.ID) (_ posting.ID, ok bool) {
	if w.crowded {
		f := w.read(w.firstPage(api.MaxLimit))
		w.take(f)
		return f.floor, f.sure()
	}
	return w.readDown(reached, w.settled)
}

// readDown reads some pages below what has been reached, and returns how near to low they came.
func (w *watch) readDown(reached, low posting.ID) (_ posting.ID, ok bool) {
	for left := w.reach * api.MaxLimit; left > 0 && reached.Compare(low) > 0; {
		high, _ := reached.Previous()
		size := w.long.size()
		f := w.read(quest{low: low, high: high, want: api.MaxLimit})
		if w.take(f); f.sure() {
			reached, left = f.floor, left-size
		} else if w.long.size() >= size { // no shorter page is worth a try
			return reached, false
		}
	}
	return reached, true
}

func (w *watch) lookBack(now time.Time, reached posting.ID) {
	if !now.Before(w.nextSweep) {
		w.sweep(now, reached)
	}
	if !now.Before(w.nextStrays) {
		w.lookAtStrays(now)
	}
}

// sweep reads the next page of the posts below those that this turn has reached.
func (w *watch) sweep(now time.Time, reached posting.ID) {
	if reached.Compare(w.horizon) <= 0 {
		w.sweepFailures, w.wholeAt = 0, now
		return
	}
	if w.sweepAt.Compare(w.horizon) < 0 {
		w.sweepAt = shard.Top()
	}
	below, _ := reached.Previous()
	q := quest{low: w.horizon, high: lower(w.sweepAt, below), want: api.MaxLimit}
	if w.crowded {
		q = quest{high: shard.Top(), want: api.MaxLimit, enough: func() posting.ID { return w.horizon }}
	}
	f := w.read(q)
	backlog := len(f.results) > 0 && w.given[f.results[len(f.results)-1].ID] == nil
	w.take(f)
	w.sweepFailures = (w.sweepFailures + 1) * btoi(!f.sure())
	w.nextSweep = now.Add(max(lookBackEvery*time.Duration(btoi(!backlog)), time.Duration(w.reads.Swap(0))*turnPerRead))
	switch {
	case !f.sure():
	case f.floor.Compare(w.horizon) <= 0:
		w.sweepAt = shard.Top()
	case w.crowded:
		// Relays hold nothing older, so the last look at what is let go must have been the sweep before this one.
		w.letGo(f.floor, !backlog && w.now().Sub(w.wholeAt) <= 2*lookBackEvery)
	default:
		w.sweepAt, _ = f.floor.Previous()
	}
	if f.sure() && f.floor.Compare(w.horizon) <= 0 && q.high.Compare(below) >= 0 {
		w.wholeAt = now
	}
}

func (w *watch) sparesReplicas() bool { return w.crowded || w.sampling }

// strayPause is the time until the next look at strays. A crowd's looks keep to the beat of each stream's own
// beginning, so that they do not come together.
func (w *watch) strayPause(now time.Time) time.Duration {
	if !w.sparesReplicas() {
		return lookBackEvery
	}
	beat := time.Duration(max(w.relayCount, fewestRelays)) * strayPausePerRelay
	offset := beat / 1000 * time.Duration(w.began.Order()%1000) // a flare's followers all begin within a minute
	return beat - (now.Sub(w.began.Time()).Abs()+offset)%beat
}

func (w *watch) strays() (ids []posting.ID) {
	for id, record := range w.given {
		if record != nil && id.Compare(w.horizon) < 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// lookAtStrays reads their next page. Below what is remembered it begins at a stray, since any number of matches may
// lie between two of those.
func (w *watch) lookAtStrays(now time.Time) {
	strays := w.strays()
	if w.nextStrays = now.Add(w.strayPause(now)); len(strays) == 0 {
		return
	}
	slices.SortFunc(strays, posting.ID.Compare)
	left, _ := slices.BinarySearchFunc(strays, w.straysAt, posting.ID.Compare)
	if left == 0 && w.straysAt.Compare(w.remembered) <= 0 {
		left, w.straysAt = len(strays), w.horizon
	}
	q := quest{low: lower(strays[0], w.remembered), want: api.MaxLimit}
	if q.high, _ = w.straysAt.Previous(); q.high.Compare(w.remembered) < 0 {
		q.high = strays[left-1]
	}
	f := w.read(q)
	if w.take(f); f.sure() {
		w.straysAt = f.floor
	}
	w.nextStrays = now.Add(max(w.strayPause(now), time.Duration(w.reads.Swap(0))*turnPerRead))
}

func (w *watch) read(q quest) finding {
	w.ownUpIfOverdue()
	if q.stride = &w.short; q.want > api.DefaultLimit {
		q.stride = &w.long
	}
	q.want = min(q.want, q.stride.size())
	for id, record := range w.given {
		if record != nil && id.Compare(q.high) <= 0 && id.Compare(q.low) >= 0 {
			q.held = append(q.held, record)
		}
	}
	slices.SortFunc(q.held, func(a, b *posting.Record) int { return b.ID.Compare(a.ID) })
	checked := q.low
	if most := q.want + hot.PageSlack; len(q.held) > most {
		q.held, checked = q.held[:most], q.held[most].ID.Next()
	}
	q.reading = func() { w.reads.Add(1) }
	w.readBegan = w.now()
	f := w.find(q)
	// A union reaches further down than a page. Deletes are looked for only among the posts that are held.
	if f.floor = higher(f.floor, checked); f.sure() {
		w.notePass(w.readBegan, q.high, f.floor)
	}
	return f
}

// shown returns the posts that have been given and not taken back.
func (w *watch) shown() []*posting.Record {
	return without(slices.Collect(maps.Values(w.given)), func(record *posting.Record) bool { return record == nil })
}

// take notes a finding's posts and deletes.
func (w *watch) take(f finding) {
	for _, record := range from(f.results, w.remembered) {
		if _, given := w.given[record.ID]; !given {
			w.given[record.ID], w.news = record, append(w.news, record)
		}
	}
	for _, id := range f.deleted {
		if w.given[id] != nil {
			w.given[id], w.events = nil, append(w.events, api.Event{Kind: api.EventDeleted, ID: id.String()})
		}
	}
}

// trim forgets the oldest posts, after a last look among them.
func (w *watch) trim() {
	below := slices.SortedFunc(maps.Keys(w.given), posting.ID.Compare)[len(w.given)-keptWatched]
	if below.Compare(w.horizon) > 0 {
		reached, ok := w.readDown(below, w.horizon)
		w.letGo(below, ok && reached == w.horizon)
	}
	w.remembered = higher(w.remembered, below)
	maps.DeleteFunc(w.given, func(id posting.ID, _ *posting.Record) bool { return id.Compare(below) < 0 })
}

// letGo raises the horizon, and owns up to what it leaves behind.
// Even if that was settled and has just been looked at, a post of any date may yet be saved.
func (w *watch) letGo(below posting.ID, looked bool) {
	onlyLate := looked && w.settled.Compare(below) >= 0
	w.events = append(w.events, api.Event{
		Kind: api.EventSkipped, Since: timeOf(w.horizon), Until: below.Time().Add(time.Microsecond), OnlyLate: onlyLate,
	})
	if !onlyLate {
		w.remembered = below
	}
	w.horizon, w.settled = below, higher(w.settled, below)
}

// timeOf gives the zero time for the lowest ID.
func timeOf(id posting.ID) time.Time {
	if id.Order() == 0 {
		return time.Time{}
	}
	return id.Time()
}
