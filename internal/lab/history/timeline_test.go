package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

func TestATimelineFollowsTheCriticalPath(t *testing.T) {
	got := timelineOf([]Call{
		{Method: lookup, To: 1, Answered: 62 * ms, Sends: 1, Trip: 60 * ms, Sending: 2 * ms},
		{Method: lookup, To: 2, Answered: 90 * ms, Sends: 1, Trip: 90 * ms}, // not waited for
		{Method: letter, To: 3, From: 63 * ms, Answered: 103 * ms, Sends: 1, Trip: 80 * ms, Sending: 10 * ms},
		{Method: letter, To: 4, From: 63 * ms},
		{Method: "relay", To: 5, From: 200 * ms, Answered: 250 * ms, Sends: 1, Busy: true},
		{Method: "read", To: 6, From: 250 * ms, Answered: 450 * ms, Sends: 2, Trip: 70 * ms, Sending: 5 * ms},
		{Method: lookup, To: 7, From: 450 * ms, Answered: 520 * ms, Sends: 1, Trip: 40 * ms},
	}, 521*ms)
	want := []time.Duration{
		FirstLookup: 60 * ms, FirstRead: 30 * ms, MoreLookups: 40 * ms, MoreReads: 70 * ms, Computing: 2 * ms,
		Sending: 17 * ms, Held: 30 * ms, Resending: 125 * ms, Refusal: 50 * ms, Silence: 97 * ms, Pause: 0,
	}
	if !slices.Equal(got.Spent, want) || got.Routed != 62*ms || got.Paged != 103*ms ||
		!slices.Equal(got.Silent, []int32{4}) {
		t.Errorf("got %+v, want uses %v", got, want)
	}
}

func TestAWaitWithNoCallOutIsAPause(t *testing.T) {
	got := timelineOf([]Call{
		{Method: "read", From: 30 * ms, Answered: 80 * ms, Sends: 1, Trip: 50 * ms},
		{Method: "read", From: 30 * ms, Ended: 80 * ms, Sends: 1}, // given up
	}, 200*ms)
	if want := ([]time.Duration{FirstRead: 50 * ms, Pause: 150 * ms}); !slices.Equal(got.Spent, want) {
		t.Errorf("got %v, want %v", got.Spent, want)
	}
}

func TestATimelineAddsUpToTheWait(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	draw := func(most int) time.Duration { return time.Duration(rng.IntN(most)) * ms }
	for range 2000 {
		calls, took := make([]Call, rng.IntN(12)), draw(500)
		for i := range calls {
			c := Call{Method: []string{lookup, letter, "read"}[rng.IntN(3)], To: i, From: draw(400)}
			c.Trip, c.Sending = draw(150), draw(20)
			if rng.IntN(4) > 0 {
				c.Answered, c.Sends, c.Busy = c.From+draw(200), 1+rng.IntN(2), rng.IntN(5) == 0
			}
			calls[i] = c
		}
		spent, sum := timelineOf(calls, took).Spent, time.Duration(0)
		for _, d := range spent {
			sum += d
		}
		if sum != took || slices.Min(spent) < 0 {
			t.Fatalf("%v do not add up to %v, for %+v", spent, took, calls)
		}
	}
}
