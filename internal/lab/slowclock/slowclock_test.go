package slowclock

import (
	"testing"
	"time"
)

func (l legs) read(at int64) int64 {
	next := l.then(at, 1)
	return next[len(next)-1].Lab
}

func TestMachinesAgreeOnTheTimeWheneverTheyJoin(t *testing.T) {
	const start = 1000
	stages := []Stage{{100, 4}, {50, 2}, {1, 10}}
	timeOfDay := map[int64]int64{900: 900, 1200: 1050, 1400: 1100, 1450: 1125, 2500: 1250}
	for _, joins := range []int64{0, 1000, 1040, 1420, 2000} {
		own, shift := timetable(start, stages, joins)
		if own.read(joins) != joins {
			t.Errorf("joining at %d, the monotonic clock jumps to %d", joins, own.read(joins))
		}
		for at, want := range timeOfDay {
			if got := own.read(at) + shift; at >= joins && got != want {
				t.Errorf("joining at %d, it reads %d at %d, want %d", joins, got, at, want)
			}
		}
	}
}

func TestAChangeReplacesThoseAfterIt(t *testing.T) {
	second := int64(time.Second)
	l := legs{{Factor: 1}}.then(second, 2).then(9*second, 100).then(5*second, 4)
	if got := time.Duration(l.read(13 * second)); got != 5*time.Second {
		t.Errorf("it reads %v", got)
	}
}
