package upload

import (
	"testing"
	"time"
)

// measuredAt returns a scheduler that has fitted its budget to a link, and whose every share is short.
func measuredAt(setBits, linkBits int) *Scheduler[int] {
	s := New[int](setBits)
	sample := Sample{Speed: float64(linkBits) / 8}
	for settled := false; !settled; {
		settled = s.FitLink(0, []Sample{sample, sample}).Settled
	}
	for share := range Share(NumShares) {
		s.credit.spend(share, 1e9)
	}
	return &s
}

// Among neighbours that come and go, polls and pings take about 5 kB a second.
func TestABusyThinLinkKeepsNoUpkeepWaiting(t *testing.T) {
	s := measuredAt(DefaultBitsPerSecond, 128_000)
	s.credit.spent[Tending] = 0
	for now := time.Duration(0); now < time.Minute; now += 50 * ms {
		if !s.Call(now, Tending, 250, 0) {
			t.Fatalf("a poll waits after %v", now)
		}
	}
}

func TestALinkThatIsOnlyBelowAGenerousSettingKeepsTheUsualWeights(t *testing.T) {
	s := measuredAt(100_000_000, 5_000_000)
	for share, term := range terms {
		if got := s.credit.weights[share]; got != term.weight {
			t.Errorf("share %d weighs %v, not %v", share, got, term.weight)
		}
	}
}

// While a thin link is measured and upkeep is short, posting gets next to nothing. That is soon over.
func TestAWriteWaitsNoLongerThanTheShortageThatHeldItUp(t *testing.T) {
	s := New[int](DefaultBitsPerSecond)
	s.credit.resize(leastRate)
	s.Call(0, Tending, 5000, 0)
	s.Call(0, Posting, 10_000, 0)
	var now time.Duration
	for wait := s.Begin(now, Posting, 1000); wait > 0; wait = s.Begin(now, Posting, 1000) {
		now += wait
	}
	if paid := 15_000 * time.Second / leastRate; now == 0 || now > paid {
		t.Errorf("it begins after %v, and all before it is paid for in %v", now, paid)
	}
}

// An outage looks like a full link, and an idle peer's answers then show next to no speed.
func TestAMeasurementWidensAWindowThatAnOutageHasCut(t *testing.T) {
	for linkBits, want := range map[int]float64{5_000_000: firstRate, 128_000: 128_000 / 8} {
		s := New[int](DefaultBitsPerSecond)
		s.Launch(0, 2*largestDatagram)
		var flights []Flight
		for range evidence {
			flights = append(flights, s.Launch(0, 100))
		}
		for _, f := range flights {
			s.Answered(time.Second, f, AfterLoss)
		}
		if s.LinkRate() > leastRate || !s.DoubtsLink() {
			t.Fatalf("the link is still taken to carry %.0f bytes a second", s.LinkRate())
		}
		sample := Sample{Speed: float64(linkBits) / 8}
		if s.FitLink(2*time.Second, []Sample{sample, sample}); s.LinkRate() != want {
			t.Errorf("a link of %d bit/s is taken to carry %.0f bytes a second", linkBits, s.LinkRate())
		}
	}
}
