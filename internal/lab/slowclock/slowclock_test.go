package slowclock

import (
	"math/rand/v2"
	"testing"
)

func (l legs) read(at int64) int64 {
	for len(l) > 1 && l[1].Real <= at {
		l = l[1:]
	}
	return l[0].read(at)
}

func TestAClockReachesEachStepHoweverLateItHearsOfIt(t *testing.T) {
	const length = 200_000
	rng := rand.New(rand.NewPCG(1, 2))
	clock := legs{{Factor: 1}}.then(0, Held)
	for now, to := int64(0), int64(0); to < 100*length; {
		now, to = now+rng.Int64N(3*length), to+1000+rng.Int64N(length)
		next := clock.advance(now, to, length)
		for at := now; at < now+5*length; at += length / 7 {
			if next.read(at) < clock.read(at) {
				t.Fatalf("at %d it goes back from %d to %d", at, clock.read(at), next.read(at))
			}
		}
		if next.read(now) != clock.read(now) {
			t.Fatalf("at %d it jumps from %d to %d", now, clock.read(now), next.read(now))
		}
		clock = next
		if last := clock[len(clock)-1]; last.Factor != Held || last.Lab > to || last.Lab < to-1 {
			t.Fatalf("it ends with %+v, want it held at %d", last, to)
		}
	}
}
