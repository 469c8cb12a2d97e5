package search

import (
	"math"
	"time"
)

const (
	// A query has at least fewestRelays, and two for every three followers. So if each of those lets pausePerRelay
	// pass for each, the replicas get under two pages a second from a crowd of any size.
	fewestRelays, pausePerRelay = 12, time.Second
	// A crowd's streams look for hints hintsPerBeat times as often as they read a page of a pass, and for as many times
	// fewer posts.
	hintsPerBeat = 10
)

// beats pace what a crowd's stream reads from the replicas. Every head has another count of the relays, so they are
// counted as they pass. A time that was worked out from the latest count could recede for ever.
type beats struct {
	// now is how many had passed at the last head, which was at some time, and before at the one before.
	before, now float64
	at          time.Time
}

// advance follows a head. An outage does not count, or a whole crowd would read as it ends.
func (b *beats) advance(now time.Time, relays int) {
	beat := time.Duration(max(relays, fewestRelays)) * pausePerRelay
	b.before, b.now, b.at = b.now, b.now+float64(min(now.Sub(b.at).Abs(), pageEvery))/float64(beat), now
}

// isOnBeat reports whether the last head has earned a read that is made some times in each beat. Those go by each
// stream's own beginning, so that they do not come together.
func (w *watch) isOnBeat(times float64) bool {
	offset := float64(w.began.Order()%1000) / 1000 // a flare's followers all begin within a minute
	return math.Floor(w.beats.now*times+offset) > math.Floor(w.beats.before*times+offset)
}
