package congestion

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// writer drives a Control with an answer and a round trip every 10 ms.
type writer struct {
	Control
	now time.Duration
	// owed is the part of a mark that earlier answers have not carried.
	owed float64
}

func (w *writer) hear(marked float64, median time.Duration) {
	w.now, w.owed = w.now+10*ms, w.owed+marked
	w.Answered(w.now, w.owed >= 1)
	w.owed -= float64(int(w.owed))
	w.RoundTrip(w.now, median)
}

// begin begins all the rounds that it may, and counts them.
func (w *writer) begin(work Work) (rounds float64) {
	for ; w.Wait(w.now, work, 1) == 0; rounds++ {
		w.Spend(w.now, work)
	}
	return rounds
}

// rate is the rounds a second that an endless backlog begins during a span.
func (w *writer) rate(work Work, span time.Duration, marked float64, median time.Duration) (rate float64) {
	for end := w.now + span; w.now < end; {
		w.hear(marked, median)
		rate += w.begin(work) / span.Seconds()
	}
	return rate
}

func TestThePaceFallsWithMarksAndWithGrownRoundTrips(t *testing.T) {
	for name, c := range map[string]struct {
		work        Work
		marked      float64
		median      time.Duration
		least, most float64
	}{
		"idle":                          {Needed, 0, 100 * ms, 1000, 1030},
		"as many marks as liars feign":  {Needed, 0.1, 100 * ms, 100, 140},
		"marks at the target":           {Needed, 0.2, 100 * ms, 13, 19},
		"round trips at the target":     {Needed, 0, 175 * ms, 13, 19},
		"both are no worse than either": {Needed, 0.2, 175 * ms, 13, 19},
		"never a full stop":             {Needed, 1, time.Second, 0.2, 0.4},
		"redundant work gets a tenth":   {Redundant, 0.2, 100 * ms, 1.3, 1.9},
	} {
		var w writer
		w.rate(c.work, 30*time.Second, 0, 100*ms)
		w.rate(c.work, 50*time.Second, c.marked, c.median)
		if got := w.rate(c.work, 20*time.Second, c.marked, c.median); got < c.least || got > c.most {
			t.Errorf("%s: %.1f rounds a second", name, got)
		}
	}
}

func TestAUsualMemberNeverWaits(t *testing.T) {
	const terms, gap = 16, 80 * time.Second
	var w writer
	for range 20 {
		w.rate(Redundant, gap, 1, 100*ms)
		if wait := w.Wait(w.now, Needed, terms); wait > 0 {
			t.Fatalf("a post waits %v", wait)
		}
		for range terms {
			w.Spend(w.now, Needed)
		}
	}
}

func TestThePaceRisesByDegreesAfterAnOverload(t *testing.T) {
	var w writer
	w.rate(Needed, time.Minute, 1, 100*ms)
	first := w.rate(Needed, 3*time.Second, 0, 100*ms)
	w.rate(Needed, 36*time.Second, 0, 100*ms)
	if later := w.rate(Needed, time.Second, 0, 100*ms); first > 2 || later < 300 {
		t.Errorf("%.1f rounds a second at first, and %.0f after 40 s", first, later)
	}
}

func TestASlowerLinkBecomesTheBase(t *testing.T) {
	const geostationary = 650 * ms
	var w writer
	w.rate(Needed, 20*time.Second, 0, 50*ms)
	if w.rate(Needed, baseSpan, 0, geostationary); w.Excess() == 0 {
		t.Error("a queue has become the base within one span")
	}
	if w.rate(Needed, baseSpan+time.Second, 0, geostationary); w.delay.level() > 1 {
		t.Error("the old base has outlasted two spans")
	}
}

func TestALongQueueNeverPassesForTheBase(t *testing.T) {
	var started, old writer
	if started.rate(Needed, 10*time.Second, 0, 600*ms); started.Excess() == 0 {
		t.Error("a peer that has started during an overload sees none")
	}
	if old.rate(Needed, 5*baseSpan, 0, 1500*ms); old.Excess() == 0 {
		t.Error("an overload has ended by lasting")
	}
	if old.Wait(old.now+time.Minute, Needed, 1); old.Excess() == 0 {
		t.Error("an overload has ended because no answer came in time")
	}
}

func TestADeepQueueStopsWritersAtOnce(t *testing.T) {
	var w writer
	w.rate(Needed, 20*time.Second, 0, 100*ms)
	w.rate(Needed, 100*ms, 0, 1500*ms)
	if rate := w.rate(Needed, 5*time.Second, 0, 1500*ms); rate > 0.5 {
		t.Errorf("%.1f rounds a second", rate)
	}
}

// The network serves so many rounds a second. The rest queue, and show in the round trip.
func TestWritersShareACapacityOfAnySizeEvenlyAndKeepItsQueueShort(t *testing.T) {
	const base = 85 * ms
	for _, each := range []float64{2, 5, 30, 200} {
		writers := make([]writer, 20)
		capacity, begun := each*float64(len(writers)), make([]float64, len(writers))
		var queued, total float64
		var longest time.Duration
		for now := time.Duration(0); now < 100*time.Second; now += 10 * ms {
			queued = max(queued-capacity/100, 0)
			wait, settled := time.Duration(queued/capacity*float64(time.Second)), now >= 70*time.Second
			for i := range writers {
				writers[i].hear(0, base+wait)
				// Half of them join later. Each begins with another part of a token, or all would send in step.
				if joins := time.Duration(i%2) * 20 * time.Second; now >= joins {
					if now == joins {
						writers[i].pace.spent[Needed] = burst - float64(i)/float64(len(writers))
					}
					rounds := writers[i].begin(Needed)
					if queued += rounds; settled {
						begun[i], total, longest = begun[i]+rounds, total+rounds, max(longest, wait)
					}
				}
			}
		}
		if used := total / capacity / 30; used < 0.8 || longest > time.Second || begun[0] > 1.1*begun[1] {
			t.Errorf("at %v rounds a second each, %.0f%% is used, the longest wait is %v, and two began %v",
				each, 100*used, longest, begun[:2])
		}
	}
}

func TestMarksForAQueueThatTheWriterSeesEndWithIt(t *testing.T) {
	after := func(marked float64) float64 {
		var w writer
		w.rate(Needed, 30*time.Second, 0, 100*ms)
		w.RoundTrip(w.now, 300*ms)
		w.rate(Needed, 2*time.Second, marked, 300*ms)
		w.RoundTrip(w.now, 100*ms)
		return w.rate(Needed, 200*ms, 0, 100*ms)
	}
	if with, without := after(1), after(0); with < without {
		t.Errorf("%.0f rounds a second follow a marked queue, and %.0f a plain one", with, without)
	}
}
