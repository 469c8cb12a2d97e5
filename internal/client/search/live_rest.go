package search

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// A live search takes turns only while it has a reason to. A holder's tip is one, until the stream has given what the
// tip names or has made a pass, which reads all that it looks after. So a false tip costs reads and nothing else.

const (
	// longestRest bounds how long holders who all keep quiet can hold news back.
	longestRest = 5 * time.Minute
	// maxReasons are kept apart. More are taken together.
	maxReasons = 256
)

// reason asks for a pass that begins no earlier than at. One without an ID stands for any change.
type reason struct {
	id      posting.ID
	deleted bool
	at      time.Time
}

// pass has read everything from floor upwards since it began, and all strays but some.
type pass struct {
	began  time.Time
	floor  posting.ID
	strays []posting.ID
}

// hear takes a tip. What one holder has stored may not be found until it is due, so that makes two reasons.
func (w *watch) hear(tip reason) {
	now := w.now()
	if tip.id.Order() > posting.OrderAt(now.Add(settledAfter)) {
		tip = reason{}
	}
	if len(w.reasons) >= maxReasons {
		w.reasons, tip = nil, reason{}
	}
	w.reasons = append(w.reasons, reason{tip.id, tip.deleted, now}, reason{tip.id, tip.deleted, now.Add(settledAfter)})
}

// stands reports whether the stream may lack what a reason is about.
func (w *watch) stands(r reason) bool {
	record, given := w.given[r.id]
	switch {
	case r.id == posting.ID{}:
		return true
	case r.deleted:
		return record != nil
	}
	return !given && r.id.Compare(w.remembered) >= 0
}

// notePass takes a sure finding that reached from high down to floor, in a read that began at some time.
func (w *watch) notePass(began time.Time, high, floor posting.ID) {
	if w.pass == nil && high == shard.Top() {
		w.pass = &pass{began: began, floor: floor, strays: w.strays()}
	}
	if p := w.pass; p != nil {
		if below, _ := p.floor.Previous(); high.Compare(below) >= 0 {
			p.floor = lower(p.floor, floor)
		}
		wasRead := func(id posting.ID) bool { return id.Compare(floor) >= 0 && id.Compare(high) <= 0 }
		p.strays = slices.DeleteFunc(p.strays, wasRead)
	}
}

// endPass reports whether one has just been completed, and drops the reasons that it has met.
func (w *watch) endPass() bool {
	p, isShown := w.pass, func(id posting.ID) bool { return w.given[id] != nil }
	if p == nil || p.floor.Compare(w.horizon) > 0 || !w.sparesReplicas() && slices.ContainsFunc(p.strays, isShown) {
		return false
	}
	w.pass, w.passedAt = nil, p.began
	w.reasons = slices.DeleteFunc(w.reasons, func(r reason) bool { return !r.at.After(p.began) })
	return true
}

// rest returns how long the stream can do without a turn, if its holders would tell it of news.
// It is not positive if it cannot.
func (w *watch) rest() time.Duration {
	now, untold := w.now(), !w.opened || len(w.news)+len(w.events) > 0
	if untold || w.crowded || w.sampling || w.headFailures+w.sweepFailures > 0 || now.Before(w.passedAt) {
		return 0
	}
	until := w.passedAt.Add(longestRest)
	var due []posting.ID
	for _, r := range append([]reason{{at: until}}, w.reasons...) {
		if !w.stands(r) {
			continue
		}
		if r.id != (posting.ID{}) { // it is known to be lacking, so any turn may bring it
			r.at = earlier(r.at, now)
		}
		if until = earlier(until, r.at); !r.at.After(now) && !slices.Contains(due, r.id) {
			due = append(due, r.id)
		}
	}
	// An ID names its author, so a feed need not read all the others' shards for it.
	if !slices.Contains(due, posting.ID{}) && len(due)*fewAuthors < w.headReads || len(due) == 0 {
		w.tipped, w.pass, w.sweepAt = due, nil, shard.Top() // half a pass would be no good to any later reason
	}
	return until.Sub(now)
}

// readTipped stands in for a turn, and looks only for the records that tips have named.
func (w *watch) readTipped(now time.Time) turn {
	for _, id := range w.tipped {
		if !w.lookFor(id, now) {
			w.headFailures++
			break
		}
	}
	w.tipped, w.inLine = nil, 0
	w.reads.Store(0)
	return turn{events: w.takeEvents(), pause: turnEvery}
}

// heedInLine takes the tips that come while a long read waits for upload, and looks for one record that they name.
func (w *watch) heedInLine(tips []reason) []api.Event {
	for _, tip := range tips {
		w.hear(tip)
	}
	now := w.now()
	isDue := func(r reason) bool { return r.id != posting.ID{} && !r.at.After(now) && w.stands(r) }
	i := slices.IndexFunc(w.reasons, isDue)
	if i < 0 || !w.opened || w.sparesReplicas() || w.headReads <= fewAuthors {
		return nil
	}
	began, reads := w.readBegan, w.reads.Load() // these are the long read's
	w.lookFor(w.reasons[i].id, now)
	w.readBegan = began
	w.reads.Store(reads)
	return w.takeEvents()
}

func (w *watch) lookFor(id posting.ID, now time.Time) (ok bool) {
	f := w.read(quest{low: id, high: id, want: 1})
	if w.take(f); f.whole() {
		w.reasons = slices.DeleteFunc(w.reasons, func(r reason) bool { return r.id == id && !r.at.After(now) })
	}
	return f.whole()
}
