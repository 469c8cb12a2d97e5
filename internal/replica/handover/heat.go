package handover

import (
	"bytes"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

// Rates are new posts a second.
const (
	// CoolRate is that below which a term goes home again, and the most that a home takes while short of upload.
	CoolRate = 20
	// A home's first estimate gives at most this many lanes, since it counts posts that it could not check.
	firstLaneBits = 4
	leastLaneBits = 2
	// surge is how many posts a home takes beyond its rate, within the time remembered, before it
	// spreads the term. Neither chance nor one author at the usual limit gets a cooler term there.
	surge, remembered = 30, 5 * time.Second
	// maxRemembered is more posts than the first lanes take in the time remembered.
	maxRemembered = 512
	// overrun is how far lanes may exceed their rate in one short look before more are added.
	overrun = 1.25
	// Lanes that are short of upload bear only half of their rate, as a home does.
	shortLoad = shard.HomeRate / CoolRate
	// leeway is how far a fellow's estimate of a rate may exceed our own, since each counts another lane.
	leeway = 3

	// New lanes are watched more often, since the first estimate of a flare is too low.
	watchEvery, watchNewEvery, newFor = 4 * time.Second, time.Second, 8 * time.Second
	// renewBefore is how long before its lanes end a term that is still hot gets the next ones.
	renewBefore = 24 * time.Second
	// ShortLook is the span of orders that a watch counts: one turn of 64 lanes.
	ShortLook = 1 << 21
	// LongLook is the same when a range ends: one turn of the most there can be.
	LongLook = 1 << 23
)

// Heat is what one replica has seen of a term's new posts. The zero value has seen none.
type Heat struct {
	// latest are the last posts, oldest first.
	latest []wire.Ref
	// rate is the last estimate, made at measured. spreadAt is when the term last got more lanes.
	rate               float64
	measured, spreadAt time.Time
	// short says that its lanes have run short of upload. It lasts until the term cools,
	// or each new range would begin with as few.
	short bool
}

// LaneBitsFor goes in steps of four lanes, so that replicas with close estimates decide alike.
func LaneBitsFor(rate float64) uint8 {
	bits := uint8(leastLaneBits)
	for bits < shard.MaxLaneBits && rate > shard.LanesRate(bits) {
		bits += 2
	}
	return bits
}

// Note counts a post once, and reports whether the home has had too many for the rate that it can bear.
// Posts go by their own dates, because fellow replicas pass them on in bursts.
func (w *Heat) Note(post wire.Ref, bearable float64, now time.Time) (hot bool) {
	at, counted := slices.BinarySearchFunc(w.latest, post, func(a, b wire.Ref) int { return bytes.Compare(a[:], b[:]) })
	if counted {
		return false
	}
	w.latest = slices.Insert(w.latest, at, post)
	newest := w.latest[len(w.latest)-1].Order()
	isRemembered := func(r wire.Ref) bool { return r.Order()+uint64(remembered.Microseconds()) >= newest }
	w.latest = slices.Delete(w.latest, 0, max(slices.IndexFunc(w.latest, isRemembered), len(w.latest)-maxRemembered))
	for n := surge; n <= len(w.latest) && !hot; n++ {
		// The watch corrects an underestimate.
		span := max(float64(newest-w.latest[len(w.latest)-n].Order())/1e6, 0.05)
		w.rate, w.measured, hot = float64(n)/span, now, float64(n-surge) > bearable*span
	}
	// Lanes are for good, and readers pay for each. Posts that the first four would take in one look
	// call for no more, however fast they came.
	overALook := float64(len(w.latest)) / (ShortLook / 1e6)
	if len(w.latest) >= surge && LaneBitsFor(overALook) == leastLaneBits {
		w.rate = min(w.rate, overALook)
	}
	return hot
}

// Flare returns the lanes that a hot home calls for, unless it holds as many.
func (w *Heat) Flare(held []shard.Handover, now time.Time) (lanes shard.Handover, wanted bool) {
	order, bits := posting.OrderAt(now), min(LaneBitsFor(w.rate), firstLaneBits)
	if slices.ContainsFunc(shard.Covering(held, order), func(h shard.Handover) bool { return h.LaneBits >= bits }) {
		return lanes, false
	}
	return lanesFrom(order, bits), true
}

// Spread notes that the present range has just got more lanes.
func (w *Heat) Spread(now time.Time) { w.spreadAt = now }

// JustSpread reports whether writers may have yet to hear of the term's last lanes.
func (w *Heat) JustSpread(now time.Time) bool {
	return now.Sub(w.spreadAt).Abs() < ShortLook*time.Microsecond
}

// CallsFor reports whether our own sight of a term bears out the lanes that a fellow proposes.
func (w *Heat) CallsFor(h shard.Handover, held []shard.Handover, now time.Time) bool {
	if !h.Range.Overlaps(posting.OrderAt(now), posting.OrderAt(now.Add(renewBefore+posting.ClockSlack))) {
		return false
	}
	if now.Sub(w.measured).Abs() < 3*watchEvery {
		return w.rate >= CoolRate/2 && h.LaneBits <= LaneBitsFor(leeway*w.rate)
	}
	// Lanes that are too busy to be counted go on as they are.
	present := LanesAt(held, posting.OrderAt(now))
	return h.LaneBits == present.LaneBits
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
