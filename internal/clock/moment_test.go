package clock

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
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
			if earliest, latest, _ := again.When(&moment); earliest.After(truth) || latest.Before(truth) {
				t.Errorf("a clock that was off by %v dates it from %v to %v", off, earliest.Sub(truth), latest.Sub(truth))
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
