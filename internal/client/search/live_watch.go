package search

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
)

// Shards are read by date, and their logs say what has arrived. So a live search reads:
//
//	the head     the first page, and a catch-up below it, at each turn unless holders would send tips
//	hints        the records that logs and tips have named, whatever their dates
//	a pass       all the posts that it holds, a page at a time, if the logs may have left something out

const (
	turnEvery = time.Second
	// A catch-up waits for pageEvery, unless the head is all new. So does the next page of a pass, unless the last
	// ended in news.
	pageEvery = 3 * time.Second
	// A search of many shards takes its turns, and reads its pages, this much less often for each.
	turnPerRead = 50 * time.Millisecond
	// settledAfter is the age at which a post that was not stored late is due.
	settledAfter = 12 * time.Second
	// catchUpPages bounds a catch-up. Posts that come faster than it can follow are sampled.
	catchUpPages = 5
	// A stream holds at most mostHeld records and remembers mostGiven IDs. It then drops the oldest quarter.
	mostHeld, mostGiven = 1000, 32_000
	// faltersAfter failures in a row are reported. One costs nothing but a turn.
	faltersAfter = 2
)

// watch decides what a live search reads and says. It reads the time only through now, and reaches the network only through find.
type watch struct {
	now    func() time.Time
	find   func(quest) finding
	postOf func(*posting.Record) api.Post
	// stalls, if set, says in the middle of a turn that the stream falters.
	stalls func()
	// age, if set, returns how long the stream has run by this device's own clock, which no correction moves.
	age func() time.Duration
	// cutOff is set from outside when the peer has lost its link.
	cutOff atomic.Bool
	// lacksAuthors says that its list of follows or a username has a loss that nobody has accepted.
	lacksAuthors bool

	// given has the IDs that were given, with false for those that were then deleted.
	given map[posting.ID]bool
	// left has those that an edit has made no match, and edits the last version it told of, unless that was the first.
	left  map[posting.ID]bool
	edits map[posting.ID]*posting.Record
	// leaving has the time since which a post has seemed to be no match, for as long as it has a hint.
	leaving map[posting.ID]time.Time
	// held has the newest of the posts that are shown, among them all from heldFrom upwards. A pass looks at those.
	held     map[posting.ID]*posting.Record
	heldFrom posting.ID
	// Every match from horizon up to settled has been looked for after it was due, or else said to be skipped.
	horizon, settled posting.ID
	// From remembered upwards, any match that is not in given is news. Below unskipped those are too many, so it
	// gives only the ones that hints name.
	remembered, unskipped posting.ID
	// began is when the stream did, and opened says that it has had a sure head.
	began  posting.ID
	opened bool
	// turnedAt is when the last turn began.
	turnedAt time.Time
	// crowded says that the query has relays. Whatever else it reads is then paced, or its followers would swamp the
	// replicas.
	crowded bool
	beats   beats
	// sampling says that a catch-up fell short, and that the head has been all new ever since.
	sampling bool
	// slow says that turns are far apart, so that the head is a long page, which spares most catch-ups.
	slow bool
	// reach is the number of full pages that the next catch-up may read.
	reach int
	// short is the stride of heads and hints, and long that of other pages. A quick head says nothing about those.
	short, long stride

	// logs is what the logs of its shards can tell it, and hints are what they have told.
	logs  logState
	hints map[hintKey]*hint
	// buried has the posts whose tombstones came before they were given, for as long as a read may still find them.
	buried map[posting.ID]time.Time
	// doubtedAt is when the logs last left something out, and missed says that the stream has yet to own up to that.
	doubtedAt time.Time
	missed    bool
	// pass is the one under way, if any, and passedAt when the last complete one began.
	pass     *pass
	passedAt time.Time

	// lookedAt is when it last had a catch-up from relays.
	lookedAt, nextCatchUp, nextPage          time.Time
	headFailures, pageFailures, hintFailures int
	// behindSince is when the first turn began that has not read its head and catch-up yet, if there is one.
	behindSince time.Time
	// inLine is how long it has waited for upload since it was last known to have all the news. For a stream of many
	// shards it includes its reads. readFor is how long the last of those took, and headTook the last sure head.
	inLine, readFor, headTook time.Duration
	// faltering says that failures have been reported, and told is the horizon that was, if any.
	faltering bool
	told      *posting.ID
	// headReads is the number of shards that the last head took.
	headReads int

	// These are for the present turn, or the next. news has only posts that were never given, so it can go first.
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
	// hadHead says that it has read a sure head.
	hadHead bool
	pause   time.Duration
	// meanwhile, if set, is work for the pause, which would have held the news back.
	meanwhile func()
}

func newWatch(now func() time.Time, postOf func(*posting.Record) api.Post, find func(quest) finding) *watch {
	return &watch{
		now: now, find: find, postOf: postOf, began: posting.FirstAt(posting.OrderAt(now())), reach: catchUpPages,
		given: map[posting.ID]bool{}, held: map[posting.ID]*posting.Record{}, left: map[posting.ID]bool{},
		edits: map[posting.ID]*posting.Record{}, hints: map[hintKey]*hint{}, buried: map[posting.ID]time.Time{},
		leaving: map[posting.ID]time.Time{},
	}
}

// resume takes over from a stream that looked after the matches from some time on. It gives those again.
func (w *watch) resume(since time.Time) {
	w.horizon = lower(posting.FirstAt(posting.OrderAt(since)), w.began)
	w.settled, w.remembered, w.opened, w.reach = w.horizon, w.horizon, true, mostHeld/api.MaxLimit
}

func (w *watch) turn() (t turn) {
	now := w.now()
	w.noteTime(now)
	t.pause = turnEvery
	if w.needsHead(now) {
		t = w.turnWithHead(now)
	} else {
		w.inLine = 0
		w.lookForHints(now, shard.Top())
	}
	w.trim()

	t.events = w.takeEvents()
	failures := max(w.headFailures, w.pageFailures, w.hintFailures)
	switch {
	case !w.opened || failures >= faltersAfter || w.isOverdue() || w.lacksAuthors:
		t.falters, w.faltering, w.told = !w.faltering, true, nil
	case w.headFailures == 0 && (w.told == nil || *w.told != w.horizon):
		t.events = append(t.events, w.becomeCurrent())
	}
	w.inLine, w.headTook = w.inLine+w.headTook, 0 // its first shards were read that long ago
	return t
}

// noteTime takes back what a clock that was fast has settled or put off.
func (w *watch) noteTime(now time.Time) {
	if now.Before(w.turnedAt.Add(-turnEvery)) {
		w.settled, w.doubtedAt = w.horizon, now
		w.lookedAt, w.nextCatchUp, w.nextPage = time.Time{}, time.Time{}, time.Time{}
	}
	w.turnedAt = now
}

// needsHead reports whether a turn must read the head, since hints alone will not do.
func (w *watch) needsHead(now time.Time) bool {
	namesAll := w.logs.tipping && w.settled.Compare(w.logs.promptFrom) >= 0
	return !w.opened || !namesAll || w.sparesReplicas() || w.headFailures > 0 || w.untilPass(now) <= 0
}

func (w *watch) turnWithHead(now time.Time) (t turn) {
	if w.behindSince.IsZero() {
		w.behindSince = now
	}
	reached, asked, ok := w.readHead(now)
	wasHeldUp := w.now().Sub(now) > pageEvery
	w.headReads = int(w.reads.Swap(0))
	period := time.Duration(w.headReads) * turnPerRead
	w.slow = period > pageEvery
	if w.headFailures = (w.headFailures + 1) * btoi(!ok); ok {
		w.behindSince, t.hadHead = time.Time{}, true
		t.meanwhile = func() {
			w.lookForHints(now, w.settled) // the next heads will find newer ones
			w.passOn(now, asked, reached)
		}
	}
	if ok && !w.slow && !wasHeldUp {
		t.meanwhile()
		t.meanwhile = nil
	}
	t.pause = max(turnEvery, period-max(w.now().Sub(now), 0))
	return t
}

func (w *watch) becomeCurrent() api.Event {
	w.faltering, w.told = false, new(w.horizon)
	return api.Event{Kind: api.EventCurrent, Since: timeOf(w.horizon)}
}

// isOverdue reports whether posts may have become due while it stood in line, or while its reads dragged or failed.
func (w *watch) isOverdue() bool {
	drags := !w.slow && !w.behindSince.IsZero() && w.now().Sub(w.behindSince) > settledAfter
	return w.opened && (drags || w.inLine > settledAfter || w.headFailures >= faltersAfter)
}

// waited notes a turnEvery in line for upload. A stream of many shards is excused the time that its own reads take,
// once it has opened.
func (w *watch) waited(own time.Duration) {
	if w.inLine += turnEvery; w.slow && w.opened {
		w.inLine -= min(own, turnEvery)
	}
	w.ownUpIfOverdue()
}

// dragged notes a turnEvery of a read. Only the upload that a feed's reads take is excused, and not their wait.
func (w *watch) dragged() {
	if w.slow {
		w.inLine, w.readFor = w.inLine+turnEvery, w.readFor+turnEvery
	}
	w.ownUpIfOverdue()
}

// ownUpIfCutOff is for the time between turns.
func (w *watch) ownUpIfCutOff() {
	if w.cutOff.Load() {
		w.ownUpIfOverdue()
	}
}

func (w *watch) ownUpIfOverdue() {
	if w.cutOff.Swap(false) {
		w.headFailures = max(w.headFailures, faltersAfter)
	}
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

// readHead reads the head and any catch-up. It returns how far down they reached, and when it first asked.
func (w *watch) readHead(now time.Time) (reached posting.ID, asked time.Time, ok bool) {
	q := w.firstPage(api.DefaultLimit)
	if w.opened && w.slow {
		q.want = api.MaxLimit
	}
	head := w.read(q)
	asked, took := w.readBegan, w.readFor
	if head.sure() {
		w.inLine = 0 // what a fill or a catch-up waits counts, since the head grows old meanwhile
	}
	if !w.opened {
		head = w.open(head, q)
	}
	overtaken := !slices.ContainsFunc(head.results, func(r *posting.Record) bool { return w.given[r.ID] })
	if w.take(head); !head.sure() {
		return reached, asked, false
	}
	w.headTook = took
	reached, w.crowded, w.sampling = head.floor, head.relayed, w.sampling && overtaken
	w.missed = w.missed && reached.Compare(w.horizon) > 0
	w.beats.advance(now, head.relayCount)
	if !w.sampling && (reached.Compare(w.settled) > 0 || w.needsLongPage(reached)) {
		if !overtaken && now.Before(w.nextCatchUp) {
			return reached, asked, true
		}
		if reached, ok = w.catchUp(now, reached); !ok {
			return reached, asked, false
		}
		w.nextCatchUp, w.reach = now.Add(pageEvery), catchUpPages
	}
	if w.sampling = reached.Compare(w.settled) > 0; w.sampling {
		w.skip(reached)
	}
	w.settled = higher(w.settled, posting.FirstAt(posting.OrderAt(now.Add(-settledAfter))))
	return reached, asked, true
}

// open takes a first head. If that is sure, the stream begins at its end.
func (w *watch) open(head finding, q quest) finding {
	head = w.fill(head, q)
	opening, next := head.page(q)
	if w.opened = head.sure(); !w.opened {
		head.results = opening
	} else if next != nil {
		if w.age != nil { // the network's time may have been unknown then
			w.began = posting.FirstAt(posting.OrderAt(w.now().Add(-w.age())))
		}
		// What was posted while the stream could not open is news, however much it is.
		w.horizon = higher(w.horizon, lower(next.Next(), w.began))
		w.settled, w.remembered = w.horizon, w.horizon
	}
	return head
}

// fill reads on below a page for which the time ran out, or that its stride has cut short.
func (w *watch) fill(f finding, q quest) finding {
	defer w.reads.Store(w.reads.Load()) // these are not the head's
	isShort := func() bool { return len(f.results) < q.want && f.floor.Compare(q.stopsAt()) > 0 }
	for left := catchUpPages * api.MaxLimit; left > 0 && f.sure() && isShort(); left -= w.short.size() {
		rest := quest{want: max(q.want-len(f.results), 1)}
		rest.high, _ = f.floor.Previous()
		f = f.followedBy(w.read(rest))
	}
	return f
}

// firstPage ends at what is settled, unless it begins a pass. A feed's parts then read on for a few reads more, where
// the next page of the pass would read all of its shards.
func (w *watch) firstPage(size int) quest {
	enough := w.settled
	if w.pass == nil && w.isPassDue() {
		enough = lower(enough, w.wholeFrom())
	}
	return quest{high: shard.Top(), want: size, enough: func() posting.ID { return enough }}
}

// needsLongPage reports whether a crowd's stream should read all that relays hold, which costs the replicas nothing.
func (w *watch) needsLongPage(reached posting.ID) bool {
	if !w.crowded || reached.Compare(w.horizon) <= 0 {
		return false
	}
	opensPass := w.pass != nil && w.lookedAt.Before(w.pass.began)
	return opensPass || w.missed || !w.logsTellAll(w.horizon) || w.hasHintSince(w.lookedAt.Add(-settledAfter))
}

func (w *watch) catchUp(now time.Time, reached posting.ID) (_ posting.ID, ok bool) {
	if !w.crowded {
		return w.readDown(reached, w.settled)
	}
	q := quest{high: shard.Top(), want: api.MaxLimit, enough: func() posting.ID { return w.horizon }}
	f := w.read(q)
	backlog := w.endsInNews(f)
	if w.take(f); f.sure() && f.floor.Compare(w.settled) <= 0 {
		// Relays hold nothing older, so the last look at what is let go must have been the one before this.
		w.narrowTo(f.floor, !backlog && now.Sub(w.lookedAt) <= 2*pageEvery)
		w.lookedAt = now
	}
	return f.floor, f.sure()
}

func (w *watch) endsInNews(f finding) bool {
	return len(f.results) > 0 && !w.given[f.results[len(f.results)-1].ID]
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

func (w *watch) sparesReplicas() bool { return w.crowded || w.sampling }

func (w *watch) read(q quest) finding {
	w.ownUpIfOverdue()
	if q.stride = &w.short; q.want > api.DefaultLimit {
		q.stride = &w.long
	}
	q.want = min(q.want, q.stride.size())
	for id, record := range w.held {
		if id.Compare(q.high) <= 0 && id.Compare(q.low) >= 0 && (q.only == nil || slices.Contains(q.only, id)) {
			q.held = append(q.held, record)
		}
	}
	slices.SortFunc(q.held, func(a, b *posting.Record) int { return b.ID.Compare(a.ID) })
	checked := q.low
	if most := q.want + hot.PageSlack; len(q.held) > most {
		q.held, checked = q.held[:most], q.held[most].ID.Next()
	}
	q.reading = func() { w.reads.Add(1) }
	w.readBegan, w.readFor = w.now(), 0
	f := w.find(q)
	// A union reaches further down than a page. Deletes are looked for only among the posts that are held.
	if f.floor = higher(f.floor, checked); f.sure() {
		w.noteLookedFor(q, f.floor)
	}
	return f
}
