package congestion

import "time"

const (
	// Level 1 is a round trip that has grown by allowedGrowth times its base, and by leastAllowed on a short path.
	allowedGrowth, leastAllowed = 0.75, 40 * time.Millisecond
	// A base lasts for one to two baseSpans. It must outlast an overload's onset, or the queue would become the base.
	// A link that has really become slower holds bulk writes back for as long.
	baseSpan = time.Minute
	// A peer that starts during an overload sees no true base, so for its first span that is at most usualBase.
	// In a long overload the base creeps up. longestBase ends that, and leaves a geostationary link under level 1.
	usualBase, longestBase = 150 * time.Millisecond, 400 * time.Millisecond
	// The median wanders with the peers that are called. The base is the least of its mean over smoothing.
	smoothing = 4 * time.Second
	// After so long without a round trip, the peer may be on another link.
	linkForgotten = 15 * time.Second
)

// delay compares the median round trip with the least that it has lately been, as LEDBAT does (RFC 6817).
// A peer cannot tell that it is short of processor time, but packets queue for it.
type delay struct {
	median, mean, measuredAt time.Duration
	// least is the least mean since spanFrom, and leastBefore that of the span before.
	least, leastBefore, spanFrom time.Duration
}

func (d *delay) note(now, median time.Duration) {
	d.mean = median + time.Duration(float64(d.mean-median)*decay(now-d.measuredAt, smoothing))
	switch {
	case d.median == 0 || now-d.measuredAt > linkForgotten:
		d.mean = max(median, usualBase) // the first few round trips may be the quickest
		d.least, d.leastBefore, d.spanFrom = d.mean, usualBase, now
	case now-d.spanFrom > baseSpan:
		d.least, d.leastBefore, d.spanFrom = d.mean, d.least, now
	}
	d.median, d.measuredAt, d.least = median, now, min(d.least, d.mean)
}

// level does not fade as marks do, since no answer comes in time through the longest queues.
func (d *delay) level() float64 {
	base := min(d.least, d.leastBefore, longestBase)
	allowed := max(allowedGrowth*float64(base), float64(leastAllowed))
	return float64(max(d.median-base, 0)) / allowed
}
