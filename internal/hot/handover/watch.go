package handover

import (
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// Watch is one look at a term's lanes. Writers skip the home, so only that tells how hot the term is.
type Watch struct {
	// Lanes are those that take new posts.
	Lanes shard.Handover
	// Look is the span of orders to count, and Again the pause until the next watch.
	Look  uint64
	Again time.Duration
	// IfShort are the lane bits that the term needs if its lanes are short of upload.
	IfShort uint8

	// next is what the following range has been given.
	next          shard.Handover
	young, ending bool
}

// Sight is what a Watch found: that the lanes are short of upload, or else the term's rate if it was counted.
type Sight struct {
	Short, Counted bool
	Rate           float64
}

// Watch plans a look at a term that has lanes now.
func (w *Heat) Watch(held []shard.Handover, now time.Time) Watch {
	lanes := LanesAt(held, posting.OrderAt(now))
	watch := Watch{
		Lanes: lanes, Look: ShortLook, Again: watchEvery,
		next:  LanesAt(held, lanes.Range.Last()+1),
		young: w.IsYoung(now),
	}
	if !w.JustSpread(now) { // or a burst that is over would get more
		watch.IfShort = w.LaneBitsFor(shortLoad * w.rate)
	}
	if watch.young {
		watch.Again = watchNewEvery
	}
	watch.ending = lanes.Range.Last() < posting.OrderAt(now.Add(renewingWatches*watch.Again))
	if !watch.young && (watch.ending || lanes.LaneBits == shard.MaxLaneBits) {
		watch.Look = LongLook
	}
	return watch
}

// Saw ends a watch, and returns the lanes to propose: more if the term has grown hotter,
// and the next range's unless it is known to have cooled.
func (w *Heat) Saw(watch Watch, sight Sight, now time.Time) (propose []shard.Handover) {
	bits, hot := watch.Lanes.LaneBits, true
	if sight.Short {
		// A count would not show it: such lanes turn posts away, and so look the cooler the worse they fare.
		bits, w.short, w.measured = watch.IfShort, true, now
	} else if sight.Counted {
		bits, hot = w.count(watch, sight.Rate, now)
	}
	if bits > watch.Lanes.LaneBits {
		propose = append(propose, lanesFrom(watch.Lanes.Range.Start, bits))
	}
	if watch.ending && hot && bits > watch.next.LaneBits {
		propose = append(propose, lanesFrom(watch.Lanes.Range.Last()+1, bits))
	}
	return propose
}

func (w *Heat) count(watch Watch, rate float64, now time.Time) (bits uint8, hot bool) {
	load := rate
	if w.short {
		load *= shortLoad
	}
	if bits = watch.Lanes.LaneBits; load > overrun*w.LanesRate(bits) || watch.Look == LongLook {
		bits = w.LaneBitsFor(load)
	}
	if hot = rate >= w.coolRate(); watch.young {
		rate = max(rate, w.rate) // the look reaches back before the flare
	}
	w.rate, w.measured, w.short = rate, now, w.short && hot
	return bits, hot
}
