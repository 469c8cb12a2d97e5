package publish

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// callAll returns the turns that may begin at a time, each paying at once.
func callAll(s *schedule, now time.Time) (called []*turn) {
	for t, _ := s.next(now); t != nil; t, _ = s.next(now) {
		s.paid(t)
		called = append(called, t)
	}
	return called
}

func TestTheLongestWaitPaysFirstAndOnlyNewsPassesIt(t *testing.T) {
	var s schedule
	waited := func(d time.Duration, c class) *turn {
		one := &turn{class: c, since: noon.Add(-d)}
		s.add(one, noon)
		return one
	}
	second, quitter, third, first := waited(2, usual), waited(9, usual), waited(1, duties), waited(3, bulk)
	tag := waited(0, news)
	s.remove(quitter)
	for i, want := range []*turn{first, tag, nil} {
		if got, _ := s.next(noon); got != want {
			t.Fatalf("call %d is of %+v", i+1, got)
		}
	}
	if s.paid(first); s.remove(first) || !slices.Equal(callAll(&s, noon), []*turn{second, third}) {
		t.Error("the rest are not called in order")
	}
}

func TestAFullClassHoldsUpNoOther(t *testing.T) {
	var s schedule
	for range 2 * maxRounds {
		s.add(&turn{class: bulk}, noon)
	}
	short := &turn{since: noon}
	s.add(short, noon)
	if called := callAll(&s, noon); len(called) != maxRounds+1 || called[maxRounds] != short {
		t.Errorf("%d are called", len(called))
	}
}

func TestRetriesAtASwampedReplicaSlowDownAndRecover(t *testing.T) {
	var s schedule
	swamped, now := &setback{stalled: true, swamped: true, unserving: []peerid.ID{{1}}}, noon
	for range 100 {
		s.add(&turn{last: swamped}, now)
	}
	var transcript []string
	failure, success := ending{met: swamped}, ending{met: &setback{}, spare: true}
	for _, e := range []ending{failure, failure, failure, success, success, success, success, success, success} {
		called := callAll(&s, now)
		if _, wake := s.next(now); len(called) == 0 {
			transcript, now = append(transcript, wake.Sub(now).String()), wake
			called = callAll(&s, now)
		}
		transcript = append(transcript, fmt.Sprint(len(called)))
		for _, one := range called {
			s.end(one, e, now, 0)
		}
	}
	if got := strings.Join(transcript, " "); got != "1 1s 1 2s 1 4s 1 1 1 1 2 4" {
		t.Errorf("rounds and pauses: %s", got)
	}
}
