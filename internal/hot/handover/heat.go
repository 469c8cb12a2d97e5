package handover

import (
	"bytes"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Rates are new posts a second.
const (
	// A home's first estimate gives at most this many lanes, since it counts posts that it could not check.
	firstLaneBits = 4
	leastLaneBits = 2
	// A rate is judged by the posts of the time remembered, which must be from leastSample to maxRemembered.
	remembered                 = 5 * time.Second
	leastSample, maxRemembered = 30, 512
	// Posts that the first lanes would take in leastSpan call for no more, however fast they came.
	leastSpan = 2 * time.Second
	// overrun is how far lanes may exceed their rate in one short look before more are added.
	overrun = 1.25
	// A home or lane that is short of upload bears only half of its rate.
	shortLoad = 2
	// leeway is how far a fellow's estimate of a rate may exceed our own, since each counts another lane.
	leeway = 3

	// New lanes are watched more often, since the first estimate of a flare is too low.
	watchEvery, watchNewEvery, newFor = 4 * time.Second, time.Second, 8 * time.Second
	// A term that is still hot gets its next lanes in the last watches of a range. Any sooner, more would stay empty.
	renewingWatches = 3
	openedAhead     = renewingWatches*watchEvery + posting.ClockSlack
	// ShortLook is the span of orders that a watch counts: one turn of 64 lanes.
	ShortLook = 1 << 21
	// LongLook is the same when a range ends: one turn of the most there can be.
	LongLook = 1 << 23
)

// Heat is what one replica has seen of a term's new posts.
type Heat struct {
	shard.Limits
	// latest are the last posts, oldest first.
	latest []wire.Ref
	// excess is how far the home was beyond its rate when the last was noted.
	excess float64
	noted  time.Time
	// rate is the last estimate, made at measured. spreadAt is when the term last got more lanes.
	rate               float64
	measured, spreadAt time.Time
	// short says that its lanes have run short of upload. It lasts until the term cools,
	// or each new range would begin with as few.
	short bool
}

// LaneBitsFor goes in steps of four lanes, so that replicas with close estimates decide alike.
func (w *Heat) LaneBitsFor(rate float64) uint8 {
	bits := uint8(leastLaneBits)
	for bits < shard.MaxLaneBits && rate > w.LanesRate(bits) {
		bits += 2
	}
	return bits
}

// coolRate is that below which a term goes home again.
func (w *Heat) coolRate() float64 { return w.HomeRate / shortLoad }

// Note counts a post once, and reports whether the home has had too many. pressed says that it is short of upload.
// The rate goes by the posts' own dates, because fellow replicas pass them on in bursts.
func (w *Heat) Note(post wire.Ref, pressed bool, now time.Time) (hot bool) {
	at, counted := slices.BinarySearchFunc(w.latest, post, func(a, b wire.Ref) int { return bytes.Compare(a[:], b[:]) })
	if counted {
		return false
	}
	w.latest = slices.Insert(w.latest, at, post)
	newest := w.latest[len(w.latest)-1].Order()
	isRemembered := func(r wire.Ref) bool { return r.Order()+uint64(remembered.Microseconds()) >= newest }
	w.latest = slices.Delete(w.latest, 0, max(slices.IndexFunc(w.latest, isRemembered), len(w.latest)-maxRemembered))
	span := time.Duration(newest-w.latest[0].Order()) * time.Microsecond
	if len(w.latest) >= leastSample {
		w.rate, w.measured = float64(len(w.latest))/max(span, leastSpan).Seconds(), now
	}
	bearable, surge := w.HomeRate, w.Surge
	if pressed {
		bearable, surge = w.coolRate(), leastSample // soon it will ignore posts, and never count a whole surge
	}
	w.excess, w.noted = max(w.excess-bearable*now.Sub(w.noted).Abs().Seconds(), 0)+1, now
	return w.excess > surge && float64(len(w.latest)) > bearable*span.Seconds()
}

// Flare returns the lanes that a hot home calls for, unless it holds as many.
func (w *Heat) Flare(held []shard.Handover, closed Closed, now time.Time) (lanes shard.Handover, wanted bool) {
	order := posting.OrderAt(now)
	bits := max(min(w.LaneBitsFor(w.rate), firstLaneBits), closed.leastBits(order))
	if slices.ContainsFunc(shard.Covering(held, order), func(h shard.Handover) bool { return h.LaneBits >= bits }) {
		return lanes, false
	}
	return lanesFrom(order, bits), true
}

// Closed has the order from which each of some hand-overs' lanes are closed.
type Closed map[shard.Handover]uint64

// leastBits returns those that new lanes need to take posts of an order, since the most numerous do.
func (c Closed) leastBits(order uint64) (bits uint8) {
	for lanes := range c {
		if lanes.Range.Contains(order) {
			bits = max(bits, min(lanes.LaneBits+1, shard.MaxLaneBits))
		}
	}
	return bits
}

// Keeps reports whether a record of some order stays at a home that has these hand-overs.
func (c Closed) Keeps(held []shard.Handover, order uint64) bool {
	if len(c) == 0 {
		return false
	}
	from, closed := c[LanesAt(held, order)]
	return closed && order >= from
}

// IsYoung reports whether the term has got lanes too lately for a count of them to say much.
func (w *Heat) IsYoung(now time.Time) bool { return now.Sub(w.spreadAt).Abs() < newFor }

// Spread notes that the present range has just got more lanes.
func (w *Heat) Spread(now time.Time) { w.spreadAt = now }

// JustSpread reports whether writers may have yet to hear of the term's last lanes.
func (w *Heat) JustSpread(now time.Time) bool {
	return now.Sub(w.spreadAt).Abs() < ShortLook*time.Microsecond
}

// CallsFor reports whether our own sight of a term bears out the lanes that a fellow proposes.
func (w *Heat) CallsFor(h shard.Handover, held []shard.Handover, closed Closed, now time.Time) bool {
	if !h.Range.Overlaps(posting.OrderAt(now), posting.OrderAt(now.Add(openedAhead))) {
		return false
	}
	if now.Sub(w.measured).Abs() < 3*watchEvery {
		return w.rate >= w.coolRate()/2 && h.LaneBits <= max(w.LaneBitsFor(leeway*w.rate), closed.leastBits(h.Range.Start))
	}
	// Lanes that are too busy to be counted go on as they are.
	present := LanesAt(held, posting.OrderAt(now))
	return h.LaneBits == present.LaneBits
}

// EarliestOpening returns the time before which no honest replica signs the lanes of a range.
func EarliestOpening(r shard.Range) time.Time {
	return posting.FirstAt(r.Start).Time().Add(-openedAhead - posting.ClockSlack)
}

// MayClose reports whether a term that flared again could do without some lanes. Only more lanes can take their place.
func MayClose(lanes shard.Handover, now time.Time) bool {
	return lanes.LaneBits < shard.MaxLaneBits || lanes.Range.Last() < posting.OrderAt(now)
}

func lanesFrom(order uint64, bits uint8) shard.Handover {
	return shard.Handover{Range: shard.RangeAt(order, shard.LaneDepth), LaneBits: bits}
}

// LanesAt returns the hand-over that takes new records of an order. Its LaneBits are 0 if no lanes do.
func LanesAt(held []shard.Handover, order uint64) shard.Handover {
	if covering := shard.Covering(held, order); len(covering) > 0 {
		return covering[0]
	}
	return shard.Handover{}
}
