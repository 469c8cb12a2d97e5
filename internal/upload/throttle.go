package upload

import "time"

const (
	// A tally is judged once it has this many answers, and has lasted this long.
	tallyAnswers, tallySpan = 16, 2 * time.Second
	// leastInflow is about what a replica's leases and copies need. It bounds what peers that lie about loss can do.
	leastInflow = 96_000 / 8
	// While a throttled link loses no more than bearableLoss, its rate grows by that share with each tally.
	bearableLoss = 0.125
)

// throttle finds the rate of a link that is slower than the budget. The window cannot: it holds back only our
// own writes, while answers that the link drops are asked for again, until they take the whole budget.
// It sets in only if most requests are lost, twice over, so neither a few liars nor the end of a cut bring it about.
type throttle struct {
	// bytesPerSecond is zero while the link is not known to be slower than the budget.
	bytesPerSecond float64
	// drowned says that the last tally lost too much. Calls from before drownedAt would show only that again.
	drowned   bool
	drownedAt time.Duration
	tally     tally
}

// tally is what has been sent and heard in a span of time.
type tally struct {
	begins               time.Duration
	bytes, answers, lost int
}

func (t *throttle) sent(now time.Duration, bytes int) {
	if now >= t.tally.begins {
		t.tally.bytes += bytes
	}
}

func (t *throttle) hear(now, calledAt time.Duration, lost bool, budget float64) {
	if calledAt < t.drownedAt || now < t.tally.begins {
		return
	}
	if t.tally.answers++; lost {
		t.tally.lost++
	}
	if t.tally.answers >= tallyAnswers && now-t.tally.begins >= tallySpan {
		t.judge(now, budget)
	}
}

func (t *throttle) judge(now time.Duration, budget float64) {
	loss := float64(t.tally.lost) / float64(t.tally.answers)
	carried := float64(t.tally.bytes) * (1 - loss) / (now - t.tally.begins).Seconds()
	throttled := t.bytesPerSecond > 0
	drowned := loss > 0.5 || throttled && loss > bearableLoss
	if drowned && (t.drowned || throttled) {
		t.bytesPerSecond = min(max(carried, leastInflow), t.rate(budget))
	} else {
		t.bytesPerSecond *= 1 + bearableLoss
	}
	if t.bytesPerSecond >= budget {
		t.bytesPerSecond = 0
	}
	t.drowned, t.tally = drowned, tally{begins: now}
	if drowned {
		// A lost request is answered later than the others, so a tally that began at once would miss it.
		t.drownedAt, t.tally.begins = now, now+tallySpan
	}
}

func (t *throttle) rate(budget float64) float64 {
	if t.bytesPerSecond == 0 {
		return budget
	}
	return t.bytesPerSecond
}

// Arrived learns from a call's first answer whether its first transmission was lost.
func (s *Scheduler[T]) Arrived(now, calledAt time.Duration, lost bool) {
	s.advance(now)
	s.throttle.hear(now, calledAt, lost, s.credit.bytesPerSecond)
	s.credit.inflow = s.throttle.rate(s.credit.bytesPerSecond)
}
