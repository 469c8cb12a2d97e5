package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
)

const whole = standing.Whole

// device has a wall clock that is off by some amount.
type device struct {
	*Clock
	off time.Duration
}

func newDevice(off time.Duration) *device {
	d := &device{off: off}
	d.Clock = New(func() time.Time { return time.Now().Add(d.off) })
	return d
}

func (d *device) hear(offsets ...time.Duration) {
	for i, off := range offsets {
		d.Observe([32]byte{byte(i)}, whole, time.Now().Add(off), 0, 0)
	}
}

func TestNowFollowsTheMedian(t *testing.T) {
	const hour, ms = time.Hour, time.Millisecond
	for _, c := range []struct {
		name      string
		own, want time.Duration
		peers     []time.Duration
	}{
		{"alone", hour, hour, nil},
		{"close enough", 900 * ms, 900 * ms, []time.Duration{0, 0, 0}},
		{"wrong", hour, 0, []time.Duration{-ms, 0, ms}},
		{"a minority lies", 0, 0, []time.Duration{hour, hour, 0, 0, 0}},
		{"a tie", 0, 0, []time.Duration{hour, 0}},
		{"a tie with the own clock counted", 0, 0, []time.Duration{hour, hour, 0}},
		{"an absurd sample", 0, 0, []time.Duration{250 * 365 * 24 * hour}},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := newDevice(c.own)
			d.hear(c.peers...)
			if got := time.Until(d.Now()); got != c.want {
				t.Errorf("%s: off by %v, want %v", c.name, got, c.want)
			}
		})
	}
}

func TestDelaysMoveNoRightClock(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct{ own, there, back, usual time.Duration }{
		"late replies":                {back: 3 * s, usual: s / 2},
		"a full downlink":             {back: 3 * s, usual: 3 * s},
		"a full uplink":               {there: 3 * s, usual: 3 * s},
		"a wrong clock on a far link": {own: 3 * s, there: s, back: s, usual: 2 * s},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := newDevice(c.own)
			for peer := range byte(5) {
				d.Observe([32]byte{peer}, whole, time.Now().Add(-c.back), c.usual, c.there+c.back)
			}
			if off := time.Until(d.Now()); off != 0 {
				t.Errorf("%s: the network's time is off by %v", name, off)
			}
		})
	}
}

func TestJumpsAreCorrectedAndEndLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDevice(0)
		d.hear(0, 0, 0)
		start := d.Elapsed()
		for _, off := range []time.Duration{time.Hour, -time.Hour} {
			d.off = off
			if time.Until(d.Now()) != 0 || d.Skew() != off || d.Elapsed()-start != time.Hour {
				t.Errorf("after a jump to %v: off by %v, skew %v, elapsed %v", off, time.Until(d.Now()), d.Skew(), d.Elapsed()-start)
			}
		}
	})
}

func TestOneSampleEndsASuspend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDevice(0)
		d.hear(0, 0, 0, 0, 0)
		d.off = time.Hour // the monotonic clock stood still, and everyone's wall clock went on
		d.hear(time.Hour)
		if got := time.Until(d.Now()); got != time.Hour {
			t.Errorf("advanced by %v", got)
		}
	})
}

func TestAPeerThatJumpedAlikeDoesNotPassForASuspend(t *testing.T) {
	const far = 400 * 24 * time.Hour
	for _, heard := range [][]time.Duration{{0, far}, {far, 0}, {far, 0, far}} {
		synctest.Test(t, func(t *testing.T) {
			d := newDevice(0)
			d.hear(make([]time.Duration, 9)...)
			d.off = far
			d.hear(heard...)
			if off := time.Until(d.Now()); off != 0 {
				t.Errorf("after hearing %v it is off by %v", heard, off)
			}
		})
	}
}

func TestTheTimeIsRightAtOnceAfterASuspend(t *testing.T) {
	for _, wrongBy := range []time.Duration{0, 10 * time.Minute, -10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			var slept time.Duration
			d := newDevice(wrongBy)
			d.asleep = func() time.Duration { return slept }
			d.hear(0, 0, 0, 0, 0)
			for range 2 {
				slept, d.off = slept+time.Hour, d.off+time.Hour
				if got := time.Until(d.Now()); got != slept {
					t.Errorf("a clock that is wrong by %v advanced by %v in %v asleep", wrongBy, got, slept)
				}
			}
			if d.off += time.Hour; time.Until(d.Now()) != slept {
				t.Errorf("setting the clock passed for a suspend")
			}
		})
	}
}

func TestRunningLeavesOutSuspendsAndStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDevice(0)
		start := d.Running()
		time.Sleep(10 * time.Second)
		if d.off = 40 * time.Hour; d.Running()-start != 10*time.Second || d.Jumped() != d.off {
			t.Errorf("after 10 s and a suspend, it has run for %v and jumped by %v", d.Running()-start, d.Jumped())
		}
		if time.Sleep(40 * time.Hour); d.Running()-start > 2*time.Minute {
			t.Errorf("a process that was stopped has run for %v", d.Running()-start)
		}
	})
}

func TestPeersThatHaveLeftLoseTheirSay(t *testing.T) {
	for _, wrongBy := range []time.Duration{0, time.Hour} {
		for fellows := 2; fellows <= 8; fellows++ {
			synctest.Test(t, func(t *testing.T) {
				d := newDevice(wrongBy)
				for visitor := range 20 {
					for round := range 5 {
						if d.hear(make([]time.Duration, fellows)...); round == 0 {
							d.Observe([32]byte{1: byte(1 + visitor)}, whole, time.Now().Add(-time.Duration(1+visitor)*10*time.Minute), 0, 0)
							d.GiveUp([32]byte{1: byte(1 + visitor)})
						}
						if off := time.Until(d.Now()); off != 0 {
							t.Fatalf("with %d right fellows, visitor %d puts a clock that is wrong by %v off by %v", fellows, visitor, wrongBy, off)
						}
						time.Sleep(6 * time.Second)
					}
				}
			})
		}
	}
}

func TestAnIdlePeerKeepsItsSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDevice(time.Hour)
		d.hear(make([]time.Duration, 9)...)
		time.Sleep(time.Hour)
		if d.hear(-time.Hour, -time.Hour, -time.Hour); time.Until(d.Now()) != 0 {
			t.Error("three of nine set the time")
		}
	})
}

func TestOneClockAloneConfirmsNothing(t *testing.T) {
	for _, c := range []struct {
		peers []time.Duration
		want  bool
	}{{nil, false}, {[]time.Duration{time.Hour}, false}, {[]time.Duration{0}, true}, {[]time.Duration{time.Hour, time.Hour}, true}} {
		synctest.Test(t, func(t *testing.T) {
			d := newDevice(0)
			if d.hear(c.peers...); d.Confirmed() != c.want {
				t.Errorf("with %v, confirmed is %v", c.peers, !c.want)
			}
		})
	}
}

func TestClocksThatAllDifferConfirmTheirMedian(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDevice(time.Hour)
		d.Expect(5)
		if d.hear(0, 5*time.Second, 10*time.Second); !d.Confirmed() || time.Until(d.Now()) != 5*time.Second {
			t.Errorf("confirmed is %v, at %v", d.Confirmed(), time.Until(d.Now()))
		}
	})
}

func TestOnePeerThatJumpedAlikeConfirmsNoTime(t *testing.T) {
	const far = 400 * 24 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		d := newDevice(0)
		d.Expect(10)
		d.hear(make([]time.Duration, 9)...)
		d.off = far
		if d.hear(far); d.Confirmed() {
			t.Errorf("a time that is off by %v is confirmed", time.Until(d.Now()))
		}
		if d.hear(far, 0); !d.Confirmed() || time.Until(d.Now()) != 0 {
			t.Error("the right time is not confirmed again")
		}
	})
}

func TestAClockWasRightFromItsConfirmationUntilItIsSetBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, slow := newDevice(0), newDevice(-time.Hour)
		before := d.Elapsed()
		time.Sleep(time.Second)
		d.hear(0, 0, 0)
		slow.hear(0, 0, 0)
		after := d.Elapsed()
		if d.off = time.Hour; d.WasRightBy(before) || !d.WasRightBy(after) || slow.WasRightBy(after) {
			t.Error("only a clock that has been confirmed was right")
		}
		if d.off = -time.Hour; d.WasRightBy(after) {
			t.Error("a clock that has been set back may be slow")
		}
	})
}
