package clock

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/dht/standing"
)

func TestAMomentIsDatedThoughTheClockWasPutRightBeforeARestart(t *testing.T) {
	for _, off := range []time.Duration{time.Minute, -time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			booted := time.Now()
			start := func(off time.Duration) *device {
				d := newDevice(off)
				d.uptime = func() uptime { return uptime{Boot: "one", Since: time.Since(booted)} }
				d.Resume(booted)
				return d
			}
			time.Sleep(time.Hour)
			truth := time.Now()
			stored, err := cbor.Marshal(start(off).Doubt())
			var moment Moment
			if err != nil || cbor.Unmarshal(stored, &moment) != nil {
				t.Fatal("the moment cannot be stored", err)
			}
			time.Sleep(time.Hour)
			again := start(0)
			again.hear(0, 0)
			// A slow clock reads like a stopped machine, so its date stands.
			earliest, likeliest, _ := again.When(&moment)
			if earliest.After(truth) || !likeliest.Equal(truth.Add(min(off, 0))) {
				t.Errorf("off by %v, it is dated from %v to %v", off, earliest.Sub(truth), likeliest.Sub(truth))
			}
		})
	}
}

func TestTwoRunsShareTheSystemsUptime(t *testing.T) {
	if runtime.GOOS != "linux" && runtime.GOOS != "darwin" {
		t.Skip("the system does not name its run")
	}
	first := New(nil).Doubt().Up
	time.Sleep(time.Millisecond)
	if ago, known := New(nil).Doubt().Up.after(first); !known || ago <= 0 {
		t.Errorf("%v ago, known %v", ago, known)
	}
}

func TestSleepBeforeTheStartMovesNoMomentOfAnEarlierRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := func() *device {
			return &device{Clock: over(time.Now, func() time.Duration { return 8 * time.Hour }, func() uptime { return uptime{} })}
		}
		truth, moment := time.Now(), start().Doubt()
		time.Sleep(time.Minute)
		again := start()
		again.hear(0, 0)
		if earliest, latest, _ := again.When(moment); !earliest.Equal(truth) || !latest.Equal(truth) {
			t.Errorf("it is dated from %v to %v", earliest.Sub(truth), latest.Sub(truth))
		}
	})
}

// The readings are those of a slow clock that was put right.
func TestAStoppedVirtualMachineDatesNoOfflineWriteLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := func() *device {
			return &device{Clock: over(time.Now, func() time.Duration { return 0 }, func() uptime { return uptime{Boot: "one", Since: time.Minute} })}
		}
		truth, moment := time.Now(), start().Doubt()
		time.Sleep(time.Hour)
		again := start()
		again.hear(0, 0)
		if _, likeliest, _ := again.When(moment); likeliest.After(truth) {
			t.Errorf("it is dated %v late", likeliest.Sub(truth))
		}
	})
}

func TestAMomentOfACutIsNoEarlierThanTheTimeThatWasConfirmedBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(nil)
		hear := func(stands standing.Level) {
			for peer := range byte(3) {
				c.Observe([32]byte{peer}, stands, time.Now(), 0, 0)
			}
		}
		hear(standing.Whole)
		time.Sleep(time.Minute)
		hear(standing.CutOff)
		time.Sleep(time.Minute)
		if before := time.Since(time.UnixMicro(c.Doubt().Floor)); before < 0 || before > 2*tolerance {
			t.Errorf("its floor is %v before it", before)
		}
	})
}
