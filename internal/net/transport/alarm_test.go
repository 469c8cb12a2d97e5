package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAlarmRingsOnlyAtItsLastSetting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, settings := range [][2]time.Duration{{0, time.Second}, {time.Second, time.Minute}, {time.Minute, time.Second}, {time.Second, 0}} {
			a, start := alarm{rung: make(chan struct{}, 1)}, time.Now()
			a.set(settings[0])
			a.set(settings[1])
			<-a.rung
			took := time.Since(start)
			if time.Sleep(time.Hour); took != settings[1] || len(a.rung) > 0 {
				t.Errorf("set to %v, it rang after %v, and %d times more", settings, took, len(a.rung))
			}
		}
	})
}
