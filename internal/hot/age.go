package hot

import (
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
)

const (
	// MaxAge is the oldest that a page may be, so that it holds every post saved 10 s before.
	MaxAge = 9500 * time.Millisecond
	// NotYetDue is the span before now in which no post can have been saved, or deleted, 10 s ago:
	// what is left of the 10 s after the slack that clocks are allowed.
	NotYetDue = 5 * time.Second
	// SpareLag is the part of that slack which a page that proves itself may use, as far as its reader's clock does not.
	SpareLag = 1500 * time.Millisecond
)

// Age is the time since t was read from this device's clock. The monotonic clock stops during a suspend, so the
// wall clock counts too. If that was only set forward, a page or an outline is dropped early.
func Age(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }

// IsFresh reports whether what was complete as of some time may still be given as a whole answer.
func IsFresh(asOf time.Time) bool { return Age(asOf) < MaxAge }

// BeforeAnyFrom returns a time at which no post with an ID of at least floor can have been saved.
// The network's clock shows networkNow at now.
func BeforeAnyFrom(floor posting.ID, now, networkNow time.Time) time.Time {
	return now.Add(floor.Time().Sub(networkNow) - posting.ClockSlack - time.Second)
}
