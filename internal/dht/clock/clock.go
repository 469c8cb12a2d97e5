// Package clock keeps the three times a peer needs: the network's time of day, which survives a wrong
// wall clock; a lease clock, which never runs slow; and its running time, which never runs fast.
package clock

import (
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
)

const (
	// tolerance is how far the wall clock may be from the network's and still be used.
	tolerance = time.Second
	// minGap is the smallest step of the wall clock that counts as a jump and not as noise.
	minGap = 250 * time.Millisecond
	// maxSamples is the number of peers, the last heard, whose clocks are remembered.
	maxSamples = 15
	// A peer loses its say staleAfter after it has been given up, and never for want of being asked.
	// That outlasts a standing and a round of the census, so those who are left in a cut have said so by then.
	// The last minSamples keep theirs, so that no one peer sets the time.
	staleAfter, minSamples = 25 * time.Second, 3
	// leastSide is the smallest share of a network that can have a standing.
	leastSide = 0.4
	// maxStride is the most running time that passes between two readings. A running peer reads its clock
	// every few seconds, and the monotonic clock also counts a stopped process and, on some systems, a suspend.
	maxStride = time.Minute
	// origin is where Elapsed and Running start, so that a zero reading is always long ago.
	origin = 1000 * time.Hour
	// latest bounds a sample, in Unix nanoseconds (the year 2116), so that sums cannot overflow.
	latest = 1 << 62
)

// Clock is safe for concurrent use. An offset is a wall clock's reading less the monotonic time.
type Clock struct {
	wall  func() time.Time
	start time.Time
	// asleep is the time in suspends since the start. It tells them from a wall clock that was set forward.
	asleep func() time.Duration
	// floor is a time of the network from before the start, in microseconds since 1970.
	floor int64

	mu        sync.Mutex
	offset    time.Duration // the own wall clock's, as of its last jump
	gaps      time.Duration // the sum of its forward jumps
	slept     time.Duration // asleep, as of its last jump
	readAt    time.Duration // the monotonic time of the last reading
	ran       time.Duration // the running time until then
	rightFrom time.Duration // Elapsed when the wall clock was first found right since it was last found wrong, or 0
	samples   []sample      // oldest first, one a peer
	low, high time.Duration // the middle offsets of the samples; equal if their number is odd
	members   float64       // the size of the network
	senior    bool
}

type sample struct {
	peer   [32]byte
	stands standing.Level
	offset time.Duration
	gaps   time.Duration // Clock.gaps when it was taken
	goneAt time.Duration // the monotonic time from origin at which its peer was given up, or 0
	// setAside says that it has no part in the median, and so confirms none.
	setAside bool
}

// New returns a clock over the given wall clock; nil means the system's.
func New(wall func() time.Time) *Clock {
	if wall == nil {
		return over(time.Now, asleep)
	}
	return over(wall, func() time.Duration { return 0 })
}

func over(wall func() time.Time, asleepSinceBoot func() time.Duration) *Clock {
	before := asleepSinceBoot()
	return &Clock{
		wall: wall, start: time.Now(), offset: time.Duration(wall().UnixNano()),
		asleep: func() time.Duration { return asleepSinceBoot() - before },
	}
}

// Wall is this device's uncorrected time. Peers tell each other this and not Now, so that
// errors cannot feed on each other.
func (c *Clock) Wall() time.Time { return c.wall() }

// Now is the network's time: the own wall clock if it is within a second of the median of the
// peers' wall clocks, and otherwise that median.
func (c *Clock) Now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	mono, offset := c.read()
	if skew := c.skew(offset); skew.Abs() > tolerance {
		offset -= skew
	}
	return time.Unix(0, int64(mono+offset))
}

// Skew is how far the own wall clock is ahead of the network's.
func (c *Clock) Skew() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, offset := c.read()
	return c.skew(offset)
}

// Lag is how far Now is behind the median of the peers' wall clocks. It is within a second of zero.
func (c *Clock) Lag() time.Duration {
	if skew := c.Skew(); skew.Abs() <= tolerance {
		return -skew
	}
	return 0
}

// Elapsed is the lease clock. It never goes back, and zero is long ago. The monotonic clock
// stops while a device is suspended, so forward jumps of the wall clock are added: a clock that
// is set forward ends leases early, which is safe.
func (c *Clock) Elapsed() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	mono, _ := c.read()
	return origin + mono + c.gaps
}

// Jumped is the part of Elapsed that may not have passed.
func (c *Clock) Jumped() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.read()
	return c.gaps
}

// Stepped is the part of Jumped that no suspend explains.
func (c *Clock) Stepped() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.read()
	return c.gaps - c.slept
}

// Running counts only the time in which this peer has been there to hear others. Every wait whose
// end makes it surer of itself goes by this clock. Zero is long ago.
func (c *Clock) Running() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.read()
	return origin + c.ran
}

// Skip counts d as running time. A test that has moved the wall clock on by as much has then sat through it.
func (c *Clock) Skip(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ran += d
}

// GiveUp notes that a peer has left, or is silent while others answer.
func (c *Clock) GiveUp(peer [32]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.samples, func(s sample) bool { return s.peer == peer && s.goneAt == 0 }); i >= 0 {
		c.samples[i].goneAt = origin + time.Since(c.start)
	}
}

// Expect tells the clock how many members the network has.
func (c *Clock) Expect(members float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members = members
}

// Observe records a peer's wall clock, from a reply that has just arrived. Its call took at least the usual roundTrip.
func (c *Clock) Observe(peer [32]byte, stands standing.Level, wall time.Time, roundTrip, took time.Duration) {
	if wall.Before(time.Unix(0, 0)) || wall.After(time.Unix(0, latest)) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	mono, own := c.read()
	least := time.Duration(wall.UnixNano()) - mono
	offset := least + roundTrip/2
	if (offset-own).Abs() > tolerance && least <= own && own <= least+took {
		offset = own // the call's delay may have been all one way, and then explains the difference
	}
	c.samples = slices.DeleteFunc(c.samples, func(s sample) bool { return s.peer == peer })
	// If several peers agree with a wall clock that jumped, the samples from before have fallen behind with the monotonic
	// clock, in a stop that the system did not count, such as that of a virtual machine. One or two may have jumped too.
	if (offset-own).Abs() <= tolerance && c.agreeing(own, standing.CutOff)+1 >= minSamples {
		c.samples = slices.DeleteFunc(c.samples, func(s sample) bool { return s.gaps != c.gaps })
	}
	if len(c.samples) == maxSamples {
		c.samples = slices.Delete(c.samples, 0, 1)
	}
	c.samples = append(c.samples, sample{peer: peer, stands: stands, offset: offset, gaps: c.gaps})
	spare := len(c.samples) - minSamples
	c.samples = slices.DeleteFunc(c.samples, func(s sample) bool {
		// Where the others have lost standing since, it may only be beyond a cut, and they a minority.
		hasLeft := s.goneAt != 0 && origin+mono-s.goneAt > staleAfter && stands >= s.stands
		if hasLeft {
			spare--
		}
		return hasLeft && spare >= 0
	})

	// Until there are several, those who agree count alone only while nobody since the jump has disagreed.
	disputed := slices.ContainsFunc(c.samples, func(s sample) bool { return s.gaps == c.gaps && (s.offset-own).Abs() > tolerance })
	offsets := make([]time.Duration, 0, maxSamples)
	for i := range c.samples {
		s := &c.samples[i]
		if s.setAside = !disputed && s.gaps != c.gaps; !s.setAside {
			offsets = append(offsets, s.offset)
		}
	}
	slices.Sort(offsets)
	c.low, c.high = offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]
	switch {
	case !c.confirmed(own):
	case c.skew(own).Abs() > tolerance:
		c.rightFrom = 0
	case c.rightFrom == 0:
		c.rightFrom = origin + mono + c.gaps
	}
}

// WasRightBy reports whether the wall clock was confirmed to be right by a reading of Elapsed, and has since been
// neither set back nor found wrong. Such a clock was not slow then, so its steps forward are no corrections.
func (c *Clock) WasRightBy(elapsed time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.read()
	return c.rightFrom != 0 && c.rightFrom <= elapsed
}

// Confirmed reports whether Now rests on more than one clock's word, and on more than the few that may share this
// machine and answer first. Those that are cut off do not count. Until then it may be off by any amount.
func (c *Clock) Confirmed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, own := c.read()
	return c.confirmed(own)
}

func (c *Clock) confirmed(own time.Duration) bool {
	witnesses := 0
	for _, s := range c.samples {
		if s.stands != standing.CutOff && !s.setAside {
			witnesses++
		}
	}
	if witnesses < 2 && c.agreeing(own, standing.Split) == 0 {
		return false
	}
	now, backers := own, 1
	if skew := c.skew(own); skew.Abs() > tolerance {
		now, backers = own-skew, 0
	}
	backers += c.agreeing(now, standing.Split)
	members := min(c.members, maxSamples)
	isMedian := c.low-tolerance <= now && now <= c.high+tolerance
	return float64(backers) >= leastSide*members || isMedian && float64(witnesses) > members/2 // no two clocks need agree
}

// agreeing counts the samples that are within the tolerance of an offset, from peers with at least some standing.
func (c *Clock) agreeing(offset time.Duration, least standing.Level) (n int) {
	for _, s := range c.samples {
		if s.stands >= least && (s.offset-offset).Abs() <= tolerance {
			n++
		}
	}
	return n
}

// PreferOwn makes this clock win against a single other. A founder calls it, so that the first
// two peers of a network agree instead of swapping clocks.
func (c *Clock) PreferOwn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.senior = true
}

// skew lets the own clock break the tie between two middle samples. With the peers that agree, it also wins any other tie.
func (c *Clock) skew(own time.Duration) time.Duration {
	if len(c.samples) == 0 || len(c.samples) == 1 && c.senior {
		return 0
	}
	skew := own - min(max(own, c.low), c.high)
	if skew.Abs() > tolerance && len(c.samples) > 1 && 2*c.agreeing(own, standing.CutOff)+1 >= len(c.samples) {
		return 0
	}
	return skew
}

// read returns the monotonic time and the wall clock's offset, and accounts for any jump.
func (c *Clock) read() (mono, offset time.Duration) {
	before := time.Since(c.start)
	wall := c.wall()
	mono = time.Since(c.start)
	c.ran, c.readAt = c.ran+min(mono-c.readAt, maxStride), mono
	if mono-before > minGap/4 {
		return mono, c.offset // descheduled between the readings: they cannot be compared
	}
	offset = time.Duration(wall.UnixNano()) - mono
	if jump := offset - c.offset; jump.Abs() >= minGap {
		if c.gaps += max(jump, 0); jump < -tolerance {
			c.rightFrom = 0
		}
		c.offset = offset
		c.catchUp()
	}
	return mono, offset
}

// catchUp moves the peers' clocks on by the time that the device has been suspended.
func (c *Clock) catchUp() {
	missed := c.asleep() - c.slept
	c.slept, c.low, c.high = c.slept+missed, c.low+missed, c.high+missed
	for i := range c.samples {
		c.samples[i].offset += missed
	}
}
