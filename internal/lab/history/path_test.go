package history

import (
	"testing"
	"time"
)

func TestRoundsOfLookupsLeaveHedgesOut(t *testing.T) {
	call := func(sought uint64, from, answered time.Duration) Call {
		return Call{Method: lookup, Sought: sought, From: from, Answered: answered}
	}
	twoTerms, hedge := []Call{call(1, 0, 50), call(2, 0, 0)}, call(2, 100, 150)
	lanes, child := []Call{call(3, 100, 160), call(4, 101, 170)}, call(5, 200, 0)
	for want, calls := range [][]Call{
		{{Method: "relay", Answered: 90}},
		append(twoTerms, hedge),
		append(twoTerms, lanes...),
		append(append(twoTerms, lanes...), child),
	} {
		if got := PathOf(calls, time.Second).Rounds; got != want {
			t.Errorf("%d rounds in %v, want %d", got, calls, want)
		}
	}
}
