package publish

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/quorum"
)

const (
	// fewRetries is how many rounds are tried again at once while they fail.
	fewRetries = 4
	// longestPause bounds the wait between two tries at replicas that are swamped.
	longestPause = 20 * time.Second
	// maxBlamed bounds the replicas that have a window of their own.
	maxBlamed = 256
)

// setback is what a try leaves for the next. The zero value is one that nobody held up.
type setback struct {
	// stalled says that a round ran out of time, and swamped that its replicas were short of upload.
	stalled, swamped bool
	// unserving are the replicas that did not serve it.
	unserving []peerid.ID
}

func setbackOf[T any](round *quorum.Round[T]) setback {
	if !round.Expired() {
		return setback{}
	}
	return setback{stalled: true, swamped: round.Swamped(), unserving: round.Unserving()}
}

// blamed names one replica for all. It is the least, so that sets which overlap mostly share it.
func (s setback) blamed() (replica peerid.ID, ok bool) {
	if len(s.unserving) == 0 {
		return replica, false
	}
	return slices.MinFunc(s.unserving, func(a, b peerid.ID) int { return slices.Compare(a[:], b[:]) }), true
}

// window is how many retries run at once. It widens by one with each that succeeds, and halves with each that stalls.
// Swamped replicas narrow it to one, and then put a pause after each try.
type window struct {
	places int
	pause  time.Duration
}

func (w window) widened() window {
	if w.pause > 0 {
		return window{1, (w.pause / 2).Truncate(time.Second)}
	}
	return window{places: min(w.places+1, maxRounds)}
}

func (w window) narrowed(swamped bool) window {
	switch {
	case !swamped:
		return window{places: max(w.places/2, fewRetries)}
	case w.places > 1:
		return window{places: w.places / 2}
	}
	return window{1, min(max(2*w.pause, time.Second), longestPause)}
}

// retryLine is a line whose places follow a window.
type retryLine struct {
	*line
	window window
	usedAt time.Time
}

func newRetryLine(places int) *retryLine {
	return &retryLine{line: newLine(places), window: window{places: places}}
}

func (l *retryLine) set(w window) {
	l.addPlaces(w.places - l.window.places)
	l.window, l.usedAt = w, time.Now()
}

// retries paces the tries that follow a failure. Each waits first among those that the same replica has held up, and then among all.
// So a backlog of any length asks a swamped replica no more often than one record does, and holds up no write to the others.
type retries struct {
	// mu guards the windows.
	mu  sync.Mutex
	all *retryLine
	at  *simplelru.LRU[peerid.ID, *retryLine]
}

func newRetries() *retries {
	at, _ := simplelru.NewLRU[peerid.ID, *retryLine](maxBlamed, nil) // fails only for a size below 1
	return &retries{all: newRetryLine(fewRetries), at: at}
}

// retry is one try's places.
type retry struct {
	*retries
	// own is the line at blamed, or nil.
	own    *retryLine
	blamed peerid.ID
}

// enter waits for the turn of a try that follows a setback, and returns nil if ctx ends first.
func (r *retries) enter(ctx context.Context, since time.Time, last setback) *retry {
	try := &retry{retries: r}
	if blamed, ok := last.blamed(); ok {
		if try.own, try.blamed = r.lineAt(blamed, last.swamped), blamed; !try.own.enter(ctx, since) {
			return nil
		}
	}
	if !r.all.enter(ctx, since) {
		if try.own != nil {
			try.own.leave()
		}
		return nil
	}
	return try
}

func (r *retries) lineAt(replica peerid.ID, swamped bool) *retryLine {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := window{places: fewRetries}
	if swamped {
		first.places = 1
	}
	l, ok := r.at.Get(replica)
	if !ok {
		l = newRetryLine(first.places)
		r.at.Add(replica, l)
	}
	if time.Since(l.usedAt) > 2*longestPause { // that was other trouble
		l.set(first)
	}
	return l
}

// forgo gives up the places of a try that has asked nobody.
func (t *retry) forgo() {
	if t.all.leave(); t.own != nil {
		t.own.leave()
	}
}

// end follows a try. spare says that it has succeeded, and that there is upload for more at once.
func (t *retry) end(met setback, spare bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if met.stalled {
		t.all.set(t.all.window.narrowed(false))
	} else if spare {
		t.all.set(t.all.window.widened())
	}
	t.all.leave()
	if t.own == nil {
		return
	}
	if !slices.Contains(met.unserving, t.blamed) {
		t.own.set(t.own.window.widened())
		t.own.leave()
		return
	}
	t.own.set(t.own.window.narrowed(met.swamped))
	pause := t.own.window.pause
	time.AfterFunc(pause-rand.N(pause/2+1), t.own.leave)
}
