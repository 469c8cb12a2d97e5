package upload

import "time"

const (
	// A link is first taken to carry firstRate bytes a second, at which a usual post goes at once.
	firstRate, firstRoundTrip = 2_500_000 / 8, 100 * ms
	// leastRate bounds what peers that delay their answers can do.
	leastRate = 32_000 / 8
	// leastQueue is the delay that we may add to our link. On a long one it is half the round trip.
	leastQueue = 60 * ms
	// evidence is the least number of answers that the link is judged by.
	evidence = 8
)

// Flight is a burst on its way, and how things stood when it left.
type Flight struct {
	sentAt time.Duration
	bytes  int
	// ahead is the bytes that were in flight before it, and end counts all that have been sent, up to its last.
	ahead, end int64
	// answered is the window's count at the time.
	answered int64
}

// Loaded reports whether the burst may have queued behind our own.
func (f Flight) Loaded() bool { return f.ahead > largestDatagram }

// Arrival is what the answer to a burst shows of the path.
type Arrival uint8

// The arrivals.
const (
	Untimed   Arrival = iota // its time includes a handler's
	Timed                    // its time is the round trip
	AfterLoss                // the burst before it never came
)

// window bounds the bytes in flight to what our own link carries in a round trip and a short queue. As in LEDBAT,
// delay and loss show that there are too many. Peers are too many and too unlike for a window each, so their
// answers vote, and the silent have no say. As in BBR, the link's speed is the best at which bytes were answered.
type window struct {
	bytesPerSecond float64
	// roundTrip is the typical one of bursts that were not loaded.
	roundTrip time.Duration
	// The link is one queue, so an answer shows that all that was sent before its request has passed too.
	sent, passed int64
	// answered counts only the bursts that are known not to have been dropped.
	answered int64
	// probeAt is when a full window lets one more burst go, in case none of those before it is answered.
	probeAt time.Duration
	// cutAt is when the link was last found full. What was sent before then shows only that again.
	cutAt time.Duration
	poll  poll
}

// poll is the answers since the link was last judged.
type poll struct {
	answers, lost int
	// timed counts the loaded bursts whose round trip is known, and late those that took longer than is allowed.
	timed, late int
	// best is in bytes a second.
	best float64
	// enoughAt is when it had its evidence. It then waits for all that was in flight, since the quickest come first.
	enoughAt time.Duration
}

// allowed is the round trip with a full window.
func (w *window) allowed() time.Duration { return w.roundTrip + max(leastQueue, w.roundTrip/2) }

func (w *window) size() int {
	return max(int(w.bytesPerSecond*w.allowed().Seconds()), largestDatagram)
}

// wait is how long a burst must wait unless an answer comes.
func (w *window) wait(now time.Duration) time.Duration {
	if w.sent-w.passed < int64(w.size()) {
		return 0
	}
	return max(w.probeAt-now, 0)
}

func (w *window) hear(now time.Duration, f Flight, how Arrival) {
	w.passed, w.answered = max(w.passed, f.end), w.answered+int64(f.bytes)
	p, took := &w.poll, now-f.sentAt
	if f.sentAt < w.cutAt || took <= 0 {
		return
	}
	p.best = max(p.best, float64(w.answered-f.answered)/max(took, w.roundTrip).Seconds())
	if p.answers++; p.answers == evidence {
		p.enoughAt = now
	}
	if f.Loaded() {
		p.count(how, took > w.allowed())
	}
	switch {
	case p.answers < evidence:
	case 4*p.lost > p.answers: // the link has less of a queue than we allow
		w.cut(now, min(p.best, w.bytesPerSecond)/2)
	case 2*p.late > max(p.timed, evidence):
		w.cut(now, p.best)
	case f.sentAt >= p.enoughAt:
		w.bytesPerSecond, w.poll = max(w.bytesPerSecond, p.best), poll{}
	}
}

func (p *poll) count(how Arrival, late bool) {
	switch how {
	case AfterLoss:
		p.lost++
	case Timed:
		if p.timed++; late {
			p.late++
		}
	case Untimed:
	}
}

func (w *window) cut(now time.Duration, bytesPerSecond float64) {
	w.bytesPerSecond, w.cutAt, w.poll = max(min(w.bytesPerSecond, bytesPerSecond), leastRate), now, poll{}
}

// Launch counts a burst that has been paid for as in flight.
func (s *Scheduler[T]) Launch(now time.Duration, bytes int) Flight {
	w := &s.window
	f := Flight{sentAt: now, bytes: bytes, ahead: w.sent - w.passed, end: w.sent + int64(bytes), answered: w.answered}
	w.sent = f.end
	return f
}

// Answered learns of the link from the first answer to a burst.
func (s *Scheduler[T]) Answered(now time.Duration, f Flight, how Arrival) {
	s.window.hear(now, f, how)
	s.gauge.requests.note(how == AfterLoss)
}

// SetRoundTrip gives the typical one of flights that are not Loaded.
func (s *Scheduler[T]) SetRoundTrip(rtt time.Duration) { s.window.roundTrip = rtt }

// ForgetLink drops what is known of the speed of a link that has been replaced.
func (s *Scheduler[T]) ForgetLink() { s.window.bytesPerSecond, s.window.poll = firstRate, poll{} }

// LinkRate returns the bytes a second that our own link is taken to carry.
func (s *Scheduler[T]) LinkRate() float64 { return s.window.bytesPerSecond }
