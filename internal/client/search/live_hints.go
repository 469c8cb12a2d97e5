package search

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// A post's signature does not show that it was admitted, or that it has not been deleted. So an ID from a log or a tip
// is only a hint, and the stream gives what an ordinary read then finds. A false hint costs reads and nothing else.

// maxHints are kept apart. More are taken for a gap in the logs.
const maxHints = 4096

// logState is what a stream's subscriptions can tell it.
type logState struct {
	// followed says that it is reading the log of each of its shards, and tipping that any change would also wake it.
	followed, tipping bool
	// Changes that are dated below from may go to shards whose logs it will not read.
	from posting.ID
	// Of the posts that are dated below promptFrom, the logs may name only the late ones.
	promptFrom posting.ID
}

// changes are what a stream's subscriptions have heard.
type changes struct {
	logState
	hints []hintKey
	// deleted are the IDs of verified tombstones.
	deleted []posting.ID
	// gap says that something else may have changed.
	gap bool
}

// hintKey names a post, or else its tombstone or an edit.
type hintKey struct {
	id      posting.ID
	deleted bool
}

// hint is looked for at next, and ever less often until it is due. What one holder has stored may not be found sooner.
type hint struct{ heard, next time.Time }

func (h *hint) due() time.Time { return h.heard.Add(settledAfter) }

func (w *watch) hear(c changes) {
	now := w.now()
	w.logs = c.logState
	maps.DeleteFunc(w.buried, func(_ posting.ID, at time.Time) bool { return now.Sub(at).Abs() > settledAfter })
	// One that is not lacking may become so, as when the tip of a tombstone overtakes its post.
	maps.DeleteFunc(w.hints, func(key hintKey, h *hint) bool { return !w.lacks(key) && now.After(h.due()) })
	waiting := len(w.hints)
	maps.DeleteFunc(w.hints, func(_ hintKey, h *hint) bool { return now.Sub(h.next).Abs() > longestRest })
	c.gap = c.gap || len(w.hints) < waiting
	maps.DeleteFunc(w.leaving, func(id posting.ID, _ time.Time) bool { return w.hints[hintKey{id, true}] == nil })
	for _, key := range c.hints {
		switch isFuture := key.id.Order() > posting.OrderAt(now.Add(settledAfter)); {
		case isFuture || len(w.hints) >= maxHints:
			c.gap = true
		case key.deleted || w.hints[key] == nil && w.isNews(key.id): // a post may be edited again and again
			w.hints[key] = &hint{heard: now, next: now}
		}
	}
	for _, id := range c.deleted {
		if w.bury(id); w.isNews(id) {
			w.buried[id] = now
		}
	}
	if c.gap {
		w.doubt()
	}
}

func (w *watch) lacks(key hintKey) bool {
	if key.deleted {
		return w.given[key.id] || w.left[key.id]
	}
	return w.isNews(key.id)
}

// logsTellAll reports whether the logs are telling of every change from some date on.
func (w *watch) logsTellAll(from posting.ID) bool {
	return w.logs.followed && w.logs.from.Compare(from) <= 0
}

func (w *watch) hasHintSince(t time.Time) bool {
	for key, h := range w.hints {
		if w.lacks(key) && h.heard.After(t) {
			return true
		}
	}
	return false
}

// noteLookedFor takes a sure read that reached down to floor.
func (w *watch) noteLookedFor(q quest, floor posting.ID) {
	for key, h := range w.hints {
		asked := q.only == nil || slices.Contains(q.only, key.id)
		switch {
		case !asked || key.id.Compare(floor) < 0 || key.id.Compare(q.high) > 0:
		case !w.readBegan.Before(h.due()):
			delete(w.hints, key)
		default:
			h.next = earlier(h.due(), w.readBegan.Add(max(turnEvery, w.readBegan.Sub(h.heard))))
		}
	}
}

// dueHints returns the IDs to look for below some ID, those that have waited longest first.
func (w *watch) dueHints(now time.Time, below posting.ID) (ids []posting.ID) {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(w.hints)), func(key hintKey) bool {
		return !w.lacks(key) || w.hints[key].next.After(now) || key.id.Compare(below) >= 0
	})
	slices.SortFunc(keys, func(a, b hintKey) int {
		return cmp.Or(w.hints[a].next.Compare(w.hints[b].next), a.id.Compare(b.id))
	})
	for _, key := range keys {
		ids = append(ids, key.id)
	}
	return ids
}

// lookForHints reads one page of them.
func (w *watch) lookForHints(now time.Time, below posting.ID) {
	most := min(w.long.size(), w.short.size())
	if w.crowded {
		if most = min(most, api.MaxLimit/hintsPerBeat); !w.isOnBeat(hintsPerBeat) {
			return
		}
	}
	ids := w.dueHints(now, below)
	if len(ids) == 0 {
		w.hintFailures = 0
		return
	}
	ids = slices.SortedFunc(slices.Values(ids[:min(len(ids), most)]), posting.ID.Compare)
	reads := w.reads.Load() // these are not the head's
	f := w.read(quest{low: ids[0], high: ids[len(ids)-1], only: ids, want: len(ids)})
	w.take(f, ids...)
	w.reads.Store(reads)
	w.hintFailures = (w.hintFailures + 1) * btoi(!f.sure())
}

// lookForHintsInLine does so while a feed's long read waits for upload, since they take only a few of its shards.
func (w *watch) lookForHintsInLine() {
	if w.opened && !w.sparesReplicas() && w.headReads > fewAuthors {
		began := w.readBegan
		w.lookForHints(w.now(), shard.Top())
		w.readBegan = began
	}
}

// rest returns how long the stream can do without a turn. It is not positive if it cannot.
func (w *watch) rest() time.Duration {
	now := w.now()
	if w.needsHead(now) || len(w.news)+len(w.events)+w.hintFailures > 0 {
		return 0
	}
	pause := w.untilPass(now)
	for key, h := range w.hints {
		if w.lacks(key) {
			pause = min(pause, h.next.Sub(now))
		}
	}
	return pause
}
