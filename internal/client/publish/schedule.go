package publish

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// This file is pure. A schedule decides which of a peer's rounds may begin, and queue.go drives it.

const (
	// maxRounds bounds the first tries of one class that are under way, and maxNews those of news.
	maxRounds, maxNews = 128, 32
	// fewRetries is how many rounds are tried again at once while they fail.
	fewRetries = 4
	// longestPause bounds the wait between two tries at replicas that are swamped.
	longestPause = 20 * time.Second
)

// class keeps rounds that are many or slow from taking the places of the others.
type class uint8

const (
	usual class = iota
	// bulk are the rounds of a record with many terms.
	bulk
	duties
	// news are first tries at a new post's hashtags. They neither keep to the pace nor wait behind rounds that do,
	// since a hot tag's page is cheap to serve only while new posts fill it.
	news
)

// setback is what a round leaves for the next. The zero value is one that nobody held up.
type setback struct {
	// stalled says that it ran out of time, and swamped that its replicas were short of upload.
	stalled, swamped bool
	// unserving are the replicas that did not serve it.
	unserving []peerid.ID
	// firstTried is when a delivery's first round began.
	firstTried time.Time
}

// blamed names one replica for all, or none. It is the least, so that sets which overlap mostly share it.
func (s setback) blamed() (replica peerid.ID) {
	if len(s.unserving) == 0 {
		return replica
	}
	return slices.MinFunc(s.unserving, func(a, b peerid.ID) int { return slices.Compare(a[:], b[:]) })
}

// turn is a round that waits or runs.
type turn struct {
	class class
	// since is how long it has waited, by its own account.
	since time.Time
	// last is nil for a first try.
	last *setback
	// call is told when it may begin. It must not block.
	call func()

	number int
}

func (t *turn) compare(other *turn) int {
	return cmp.Or(t.since.Compare(other.since), cmp.Compare(t.number, other.number))
}

// group names turns that share a window.
type group struct {
	class  class
	retry  bool
	blamed peerid.ID
}

func (t *turn) group() group {
	if t.last == nil {
		return group{class: t.class}
	}
	return group{t.class, true, t.last.blamed()}
}

// window is how many rounds of a group run at once. That of retries widens by one with each success, and halves with
// each that stalls. Swamped replicas narrow theirs to one, and then put a pause after each try.
type window struct {
	places, running int
	pause           time.Duration
	// opensAt is the end of the last try, or of the pause after it.
	opensAt time.Time
}

func (w *window) widen() {
	if w.pause > 0 {
		w.pause = (w.pause / 2).Truncate(time.Second)
	} else {
		w.places = min(w.places+1, maxRounds)
	}
}

func (w *window) narrow(swamped bool) {
	switch {
	case !swamped:
		w.places, w.pause = max(w.places/2, fewRetries), 0
	case w.places > 1:
		w.places /= 2
	default:
		w.pause = min(max(2*w.pause, time.Second), longestPause)
	}
}

// schedule calls the turn that has waited longest, of those with room in their windows. A retry needs room among all,
// and among those that the same replica has held up. So a backlog of any length asks a swamped replica no more often
// than one record does, and holds up no write to the others. The zero value is empty.
type schedule struct {
	waiting map[group][]*turn
	windows map[group]*window
	// payer is the one turn that waits for upload, so that none is promised to a round that gives up further back.
	payer *turn
	added int
	// paceWait, if set, says how long congestion holds back the next round of a class.
	paceWait func(class) time.Duration
}

func (s *schedule) add(t *turn, now time.Time) {
	if s.waiting == nil {
		s.waiting, s.windows = map[group][]*turn{}, map[group]*window{}
	}
	maps.DeleteFunc(s.windows, func(g group, w *window) bool { // that was other trouble
		return w.running == 0 && s.waiting[g] == nil && now.Sub(w.opensAt) > 2*longestPause
	})
	s.added++
	t.number = s.added
	line := s.waiting[t.group()]
	at, _ := slices.BinarySearchFunc(line, t, (*turn).compare)
	s.waiting[t.group()] = slices.Insert(line, at, t)
}

// remove reports false for a turn that has been called.
func (s *schedule) remove(t *turn) bool {
	line := s.waiting[t.group()]
	at, found := slices.BinarySearchFunc(line, t, (*turn).compare)
	if found && len(line) == 1 {
		delete(s.waiting, t.group())
	} else if found {
		s.waiting[t.group()] = slices.Delete(line, at, at+1)
	}
	return found
}

// windowsOf returns that of a turn's class, and then that of the replica which has held it up, if one has.
func (s *schedule) windowsOf(t *turn) []*window {
	of := func(g group, places int) *window {
		if s.windows[g] == nil {
			s.windows[g] = &window{places: places}
		}
		return s.windows[g]
	}
	own, all := t.group(), group{class: t.class, retry: true}
	switch {
	case t.class == news:
		return []*window{of(own, maxNews)}
	case t.last == nil:
		return []*window{of(own, maxRounds)}
	case own == all:
		return []*window{of(all, fewRetries)}
	case t.last.swamped:
		return []*window{of(all, fewRetries), of(own, 1)}
	}
	return []*window{of(all, fewRetries), of(own, fewRetries)}
}

// next returns a turn that is to be called, or else when a pause will end, if any holds one back.
func (s *schedule) next(now time.Time) (first *turn, wake time.Time) {
	for _, line := range s.waiting {
		t := line[0]
		if first != nil && t.compare(first) > 0 {
			continue
		}
		free, at := s.isFree(t, now)
		if free {
			first = t
		} else if at.After(now) && (wake.IsZero() || at.Before(wake)) {
			wake = at
		}
	}
	if first == nil {
		return nil, wake
	}
	s.remove(first)
	for _, w := range s.windowsOf(first) {
		w.running++
	}
	if first.class != news {
		s.payer = first
	}
	return first, time.Time{}
}

// isFree reports whether a turn may be called. If it waits only for time to pass, retryAt is when to ask again.
func (s *schedule) isFree(t *turn, now time.Time) (free bool, retryAt time.Time) {
	if s.payer != nil && t.class != news {
		return false, now
	}
	for _, w := range s.windowsOf(t) {
		if w.running >= w.places || w.opensAt.After(now) {
			return false, w.opensAt
		}
	}
	if s.paceWait == nil {
		return true, now
	}
	wait := s.paceWait(t.class)
	return wait == 0, now.Add(wait)
}

func (s *schedule) paid(t *turn) {
	if s.payer == t {
		s.payer = nil
	}
}

// ending is what came of a turn.
type ending struct {
	// met is nil if it has asked nobody.
	met *setback
	// spare says that it has succeeded, and that there is upload for more at once.
	spare bool
}

// end gives a called turn's places back. luck, from 0 to 1, keeps writers' pauses out of step.
func (s *schedule) end(t *turn, e ending, now time.Time, luck float64) {
	s.paid(t)
	for i, w := range s.windowsOf(t) {
		switch ofReplica := i > 0; {
		case t.last == nil || e.met == nil:
		case ofReplica && slices.Contains(e.met.unserving, t.last.blamed()):
			w.narrow(e.met.swamped)
			w.opensAt = now.Add(time.Duration(float64(w.pause) * (1 - luck/2)))
		case !ofReplica && e.met.stalled:
			w.narrow(false)
		case ofReplica || e.spare:
			w.widen()
		}
		if w.running--; w.opensAt.Before(now) {
			w.opensAt = now
		}
	}
}
