package search

import (
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// A stream's account of the posts that it has given, and of the dates that it has let go.

// shown returns the newest of the posts that have been given and not taken back.
func (w *watch) shown() []*posting.Record { return slices.Collect(maps.Values(w.held)) }

// take notes a finding's posts and deletes, and owns up to the dates that its shards have lost.
func (w *watch) take(f finding, hinted ...posting.ID) {
	for _, record := range f.results {
		_, isBuried := w.buried[record.ID]
		isWanted := record.ID.Compare(w.unskipped) >= 0 || slices.Contains(hinted, record.ID)
		if isWanted && !isBuried && w.isNews(record.ID) {
			w.give(record, f)
			w.news = append(w.news, record)
		} else {
			w.takeEdit(record, f)
		}
	}
	for _, later := range f.revised {
		w.takeRevised(later, f)
	}
	for _, id := range f.deleted {
		w.bury(id)
	}
	for _, account := range f.shards {
		if start, isLoss := aboveLoss(account); isLoss && f.sure() {
			w.letGo(start, false)
		}
	}
}

func (w *watch) give(post *posting.Record, from finding) {
	w.given[post.ID], w.held[post.ID] = true, post
	w.noteVersion(post)
	if !from.sure() { // it may be deleted, and the logs may have said so long ago
		w.doubtedAt = w.now()
	}
}

func (w *watch) isNews(id posting.ID) bool {
	_, given := w.given[id]
	return !given && id.Compare(w.remembered) >= 0
}

// bury takes a verified tombstone.
func (w *watch) bury(id posting.ID) {
	delete(w.hints, hintKey{id: id})
	delete(w.left, id)
	delete(w.edits, id)
	if w.given[id] {
		w.given[id], w.events = false, append(w.events, api.Event{Kind: api.EventDeleted, ID: id.String()})
		delete(w.held, id)
	}
}

// trim drops the oldest records and IDs, and lets go of the dates that neither the logs nor a pass can look after.
func (w *watch) trim() {
	looked := false
	if len(w.held) > mostHeld {
		below := higher(newestThreeQuarters(w.held, mostHeld), w.heldFrom)
		if low := higher(w.horizon, w.heldFrom); !w.crowded && !w.logsTellAll(low) {
			reached, ok := w.readDown(below, low)
			looked = ok && reached.Compare(low) <= 0
		}
		w.heldFrom = below
		maps.DeleteFunc(w.held, func(id posting.ID, _ *posting.Record) bool { return id.Compare(below) < 0 })
	}
	if !w.crowded {
		w.narrowTo(w.heldFrom, looked)
	}
	if len(w.given) > mostGiven {
		below := newestThreeQuarters(w.given, mostGiven)
		w.letGo(below, w.logs.followed)
		w.remembered = higher(w.remembered, below)
		maps.DeleteFunc(w.given, func(id posting.ID, _ bool) bool { return id.Compare(below) < 0 && w.held[id] == nil })
		maps.DeleteFunc(w.left, func(id posting.ID, _ bool) bool { return id.Compare(below) < 0 })
		maps.DeleteFunc(w.edits, func(id posting.ID, _ *posting.Record) bool { return !w.given[id] && !w.left[id] })
	}
}

// newestThreeQuarters returns the lowest ID to keep of more than most.
func newestThreeQuarters[V any](all map[posting.ID]V, most int) posting.ID {
	return slices.SortedFunc(maps.Keys(all), posting.ID.Compare)[len(all)-most*3/4]
}

// narrowTo lets go of the dates below those that it reads again, unless the logs tell all about them.
func (w *watch) narrowTo(reread posting.ID, looked bool) {
	if !w.missed {
		reread = lower(reread, w.logs.from)
	}
	w.letGo(reread, looked && !w.missed)
	w.missed = false
}

// letGo raises the horizon, and owns up to what it leaves behind. It still gives any post that it finds there.
// Even if that was settled and has just been looked at, a post of any date may yet be saved.
func (w *watch) letGo(below posting.ID, looked bool) {
	if below.Compare(w.horizon) <= 0 {
		return
	}
	w.events = append(w.events, api.Event{
		Kind: api.EventSkipped, Since: timeOf(w.horizon), Until: below.Time().Add(time.Microsecond),
		OnlyLate: looked && w.settled.Compare(below) >= 0,
	})
	w.horizon, w.settled = below, higher(w.settled, below)
}

// skip lets go of posts that came too fast, and will not give them.
func (w *watch) skip(below posting.ID) {
	w.letGo(below, false)
	w.unskipped = below
}

// timeOf gives the zero time for the lowest ID.
func timeOf(id posting.ID) time.Time {
	if id.Order() == 0 {
		return time.Time{}
	}
	return id.Time()
}
