package search

import (
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// longestRest bounds how long holders who all keep quiet can hold back news of the posts that a stream holds.
const longestRest = 5 * time.Minute

// pass has read everything from floor upwards since it began.
type pass struct {
	began time.Time
	floor posting.ID
}

// doubt notes a change that no log will name. That calls for a pass now, and another once the change is due.
func (w *watch) doubt() { w.doubtedAt, w.missed = w.now(), true }

func (w *watch) isPassDue() bool { return w.untilPass(w.now()) <= 0 }

// untilPass returns the time until one must begin or go on, which is not positive if it must now.
func (w *watch) untilPass(now time.Time) time.Duration {
	oldest := higher(w.horizon, w.heldFrom)
	if w.sparesReplicas() { // it has no subscriptions to the children in which the posts that it holds may lie
		oldest, _ = w.heldBelow(oldest)
	}
	switch {
	case w.pass != nil || !w.logs.followed || now.Before(w.passedAt), w.sparesReplicas() && !w.logsTellAll(oldest):
		return 0
	case w.passedAt.Before(w.doubtedAt):
		return 0
	case w.passedAt.Before(w.doubtedAt.Add(settledAfter)):
		return earlier(w.doubtedAt, now).Add(settledAfter).Sub(now)
	}
	return w.passedAt.Add(longestRest).Sub(now)
}

// heldBelow returns the lowest and the highest of the held posts below an ID, or else that ID twice.
func (w *watch) heldBelow(limit posting.ID) (lowest, highest posting.ID) {
	lowest = limit
	for id := range w.held {
		if id.Compare(limit) < 0 {
			lowest, highest = lower(lowest, id), higher(highest, id)
		}
	}
	if lowest == limit {
		return limit, limit
	}
	return lowest, highest
}

// passOn follows a head that was asked for at some time, and reads the next page of a pass if one is due.
func (w *watch) passOn(now, asked time.Time, reached posting.ID) {
	if w.pass == nil {
		if !w.isPassDue() {
			return
		}
		w.pass = &pass{began: asked, floor: reached}
	}
	w.pass.floor = lower(w.pass.floor, reached)
	isDue := !now.Before(w.nextPage)
	if w.sparesReplicas() {
		// Even the first page waits for a beat, since a whole crowd may begin at once, and for what relays hold.
		isDue = isDue && w.isOnBeat(1) && now.Sub(w.pass.began) > pageEvery
	}
	if q, more := w.restOfPass(); more && isDue {
		f := w.read(q)
		pause := max(pageEvery*time.Duration(btoi(!w.endsInNews(f))), time.Duration(w.reads.Swap(0))*turnPerRead)
		w.take(f)
		if w.pageFailures = (w.pageFailures + 1) * btoi(!f.sure()); f.sure() {
			w.pass.floor = f.floor
		}
		w.nextPage = now.Add(pause)
	}
	if _, more := w.restOfPass(); !more {
		w.pass, w.passedAt, w.pageFailures = nil, w.pass.began, 0
	}
}

// wholeFrom returns the ID from which a pass reads every match.
func (w *watch) wholeFrom() posting.ID { return higher(higher(w.remembered, w.unskipped), w.heldFrom) }

// restOfPass returns the quest for its next page. Below wholeFrom that begins at a held post, since any number of
// matches may lie between two of those.
func (w *watch) restOfPass() (q quest, more bool) {
	whole := w.wholeFrom()
	lowest, highest := w.heldBelow(w.pass.floor)
	q = quest{low: lower(whole, lowest), high: highest, want: api.MaxLimit}
	if w.pass.floor.Compare(whole) > 0 {
		q.high, _ = w.pass.floor.Previous()
	}
	return q, q.low.Compare(w.pass.floor) < 0
}
