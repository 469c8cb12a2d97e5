package overlay

import (
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
)

// footing is this peer's standing, and what it takes to keep that in step with the table and the clock.
type footing struct {
	state *standing.State
	// behind says that the table has changed since state last took it in.
	behind bool
	// admitted counts the members that have entered the table since the last census.
	admitted int
	// stranded says that the last rounds have all ended without standing.
	stranded bool
	// shown is the level that the overlay's user was last told of.
	shown  standing.Level
	expiry *time.Timer

	troubleAt time.Duration // when we were last paused or without standing
	dueAt     time.Duration // when the next round should start; 0 during a round

	// doubtful says that some of this peer's ranges are partial.
	doubtful atomic.Bool
	// full says that the last entries which it was to store did not fit.
	full atomic.Bool
	// troubled are members that last said that they were stuck.
	troubled []peerid.Peer
	// hearsay is what one of those last gave as its reason, and is kept until hearsayUntil.
	hearsay      Account
	hearsayUntil time.Duration
}

// Standing returns this peer's standing right now. A peer that stores nothing needs none,
// and is Whole once it has joined.
func (o *Overlay) Standing() standing.Report {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.joined && !o.reach.verdict.stores() {
		return standing.Report{Level: standing.Whole}
	}
	o.level()
	report := o.footing.state.Report(o.clock.Elapsed())
	if o.astray() {
		report.Level = standing.CutOff // it may be a copy, whose acknowledgements would pass for its original's
	}
	return report
}

// Confirms reports whether this peer may save writes at pos for a re-formed set that ends at last.
func (o *Overlay) Confirms(pos, last ring.Position) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.baseline().Confirms(pos, last, o.clock.Elapsed(), o.bannedQuorum(ring.Arc{From: pos - 1, To: last})...)
}

// Ousted reports whether this peer is Whole, and those who have left an arc no longer are on its voters' word.
func (o *Overlay) Ousted(arc ring.Arc) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.level() == standing.Whole && o.baseline().Ousted(arc)
}

// Fenced returns the neighbours that this peer has fenced.
func (o *Overlay) Fenced() []Member {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.baseline().Fenced(o.clock.Elapsed())
}

// Retired reports whether a member has lately been retired.
func (o *Overlay) Retired(p peerid.Peer) bool {
	m := o.place(p)
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.baseline().IsRetired(m)
}

// Roll returns who is on an arc, and who has left it and may have stored for some side since a Unix time.
func (o *Overlay) Roll(arc ring.Arc, since int64) standing.Roll {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.baseline().Roll(arc, since, o.now())
}

// Lost reports whether this peer remembers a member as away for over a day, or as lately back from that.
func (o *Overlay) Lost(id peerid.ID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	_, lost := o.baseline().Lost(id)
	return lost
}

// Misses reports whether a member has left this peer's table, and is not lost yet.
func (o *Overlay) Misses(id peerid.ID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.baseline().Misses(id)
}

// MissingSince returns the Unix time since which this peer has been without a member that it remembers.
func (o *Overlay) MissingSince(p peerid.Peer) (since int64, missing bool) {
	m := o.place(p)
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.baseline().MissingSince(m)
}

// NoteCopy takes a Unix time at which this peer caught up on a copy of its disk, or heard that a fellow's disk is an old one.
func (o *Overlay) NoteCopy(until int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.footing.state.NoteCopy(until)
}

func (o *Overlay) now() standing.Time {
	return standing.Time{Elapsed: o.clock.Elapsed(), Running: o.clock.Running(), Unix: o.clock.Now().Unix()}
}

// baseline returns the standing's state, with the table taken in.
func (o *Overlay) baseline() *standing.State {
	f := &o.footing
	if f.behind && o.table.loaded {
		f.behind = false
		f.state.Follow(o.table.arc(), o.table.members, o.now())
	}
	return f.state
}

// level returns the present level, and passes on any change of it.
func (o *Overlay) level() standing.Level {
	f := &o.footing
	level, _ := f.state.At(o.clock.Elapsed())
	if level != f.shown {
		o.log.Info("standing changed", "standing", level)
		if level == standing.CutOff {
			o.wakeRounds.Raise() // timers stand still while a device is suspended
		} else if f.shown == standing.CutOff {
			f.troubleAt = o.clock.Elapsed()
		}
		f.shown = level
		o.changed.Raise()
	}
	return level
}

// standingChanged follows anything that may have given a level, or changed the baseline.
func (o *Overlay) standingChanged() {
	f := &o.footing
	if _, left := f.state.At(o.clock.Elapsed()); f.expiry != nil {
		f.expiry.Reset(left)
	} else if left > 0 {
		f.expiry = time.AfterFunc(left, func() { o.tasks.TryGo(func() { o.Standing() }) })
	}
	if o.level(); f.state.Unsaved() {
		o.wakeSaver.Raise()
		o.hurrySaver.Raise()
	}
}

// startStanding replaces the state, as when the peer has a new place.
func (o *Overlay) startStanding(s *standing.State) {
	if old := o.footing.state; old != nil {
		s.Succeed(old)
	}
	o.footing.state, o.footing.behind = s, true
	o.standingChanged()
}

// steady reports whether the peer has been running and in good standing for a good while.
func (o *Overlay) steady() bool { return o.steadySince(o.clock.Elapsed() - troubleMemory) }

func (o *Overlay) steadySince(t time.Duration) bool {
	f := &o.footing
	overslept := f.dueAt != 0 && o.clock.Elapsed() > f.dueAt+lateBy
	return o.level() != standing.CutOff && !overslept && f.troubleAt < t
}

// wasSplit reports whether the other side of a split may have evicted this peer and all of its own side.
func (o *Overlay) wasSplit() bool { return o.footing.state.WasSplit() }

// Thin reports whether the loss of one more member would end this peer's Whole standing, because others have lately left.
func (o *Overlay) Thin() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.baseline().Thin(o.clock.Elapsed())
}
