package transport

import (
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

const (
	// assumedRTT stands in until the first answer.
	assumedRTT = 100 * time.Millisecond
	// settledSamples is how many round trips it takes for their median to be steady.
	settledSamples = 32
	// leastRTT keeps an estimate that moves by ratios off zero.
	leastRTT = 100 * time.Microsecond
	// minResendSlack leaves a quick handler time to finish on a very short path.
	minResendSlack = 30 * time.Millisecond
	maxResendDelay = 4 * time.Second
	// silentBackoff is the backoff that a call leaves to the next. Upkeep calls a silent neighbour again and again.
	silentBackoff = 4
	// minLateMargin covers the sending of a page where all paths are equally long.
	minLateMargin = 20 * time.Millisecond
)

// rttEstimate smooths round trips as RFC 6298 does. The zero value knows nothing.
type rttEstimate struct {
	mean, deviation time.Duration
}

func (r *rttEstimate) known() bool { return r.mean != 0 }

func (r *rttEstimate) add(sample time.Duration) {
	sample = max(sample, time.Microsecond)
	if !r.known() {
		r.mean, r.deviation = sample, sample/8
		return
	}
	r.deviation += ((sample - r.mean).Abs() - r.deviation) / 4
	r.mean += (sample - r.mean) / 8
}

// typicalRTT tracks the median round trip over all peers. Each sample moves it by a fixed
// ratio, so one slow or lying peer counts no more than any other.
type typicalRTT struct {
	median time.Duration
	// lead is the mean time by which the quicker half beat the median. The slower half would tell
	// less, because callers stop waiting for it once they have a quorum.
	lead    time.Duration
	samples int
}

func (t *typicalRTT) add(sample time.Duration) {
	// Early samples take large steps, to leave the first guess behind quickly.
	t.samples = min(t.samples+1, settledSamples)
	step := t.median / time.Duration(t.samples+1)
	if t.samples == 1 {
		step = maxResendDelay
	}
	t.median = max(min(max(sample, t.median-step), t.median+step), leastRTT)
	if t.samples == 1 {
		t.lead = t.median / 8
	} else if sample < t.median {
		t.lead += (t.median - sample - t.lead) / time.Duration(min(t.samples, 16))
	}
}

// restart begins anew from a round trip that a few peers agree on.
func (t *typicalRTT) restart(rtt time.Duration) {
	*t = typicalRTT{median: max(rtt, leastRTT), lead: min(rtt, assumedRTT) / 8, samples: changeWitnesses}
}

// resendDelay is how long c waits before repeating itself. The caller holds e.mu.
func (e *Endpoint) resendDelay(c *call) time.Duration {
	expected, slack := e.typical.median, e.typical.median
	if rtt := c.peer.rtt; rtt.known() {
		expected, slack = rtt.mean, 4*rtt.deviation
	} else if c.class == Search {
		slack /= 4 // a needless resend costs two small packets, and a late one is the tail
	}
	if c.isWriters() {
		expected += 2 * e.handling[c.code] // a sync may first wait for the one under way
	}
	delay := expected + max(slack, minResendSlack, e.downlink.slack())
	if c.class == Membership && c.peer.silent {
		delay *= silentBackoff
	}
	return min(delay, maxResendDelay)
}

// RTT returns the smoothed round trip to a peer, without its handlers' time, if one is known.
func (e *Endpoint) RTT(id peerid.ID) (time.Duration, bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if s := e.sessions.find(id); s != nil && s.rtt.known() {
		return s.rtt.mean, true
	}
	return 0, false
}

// TypicalRTT returns the median of recent round trips to all peers, or 100 ms before the first.
func (e *Endpoint) TypicalRTT() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.typical.median
}

// LateRTT returns a round trip that few peers exceed. Our own link adds the same to all of them,
// so the margin over the median comes from their spread and is no multiple of it.
func (e *Endpoint) LateRTT() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	margin := min(max(2*e.typical.lead, minLateMargin), max(e.typical.median, minLateMargin))
	return e.typical.median + max(margin, e.downlink.slack())
}
