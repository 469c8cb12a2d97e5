package quorum

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
)

func idOf(n int) peerid.ID { return peerid.ID{byte(n)} }

func setOf(members ...int) (s lease.Set) {
	for _, n := range members {
		s = append(s, peerid.Peer{ID: idOf(n)})
	}
	return s
}

func routeTo(members ...int) overlay.Route { return overlay.Route{Peers: setOf(members...)} }

func TestWhoseWordMakesAReplica(t *testing.T) {
	const candidate = 9
	with, without, standby := routeTo(1, 2, 3, 4, candidate, 5, 6), routeTo(1, 2, 3, 4, 5, 6, 7), routeTo(1, 2, 3, 4, 5, candidate, 6)
	own := overlay.Route{Local: true, Peers: with.Peers}
	for name, c := range map[string]struct {
		routes    []overlay.Route
		witnesses []int
		want      bool
	}{
		"our own table":                          {[]overlay.Route{own}, nil, true},
		"three contacts":                         {[]overlay.Route{with, with, with}, nil, true},
		"one contact and two replicas":           {[]overlay.Route{with, without, without}, []int{1, 2}, true},
		"three replicas":                         {[]overlay.Route{without, without, without}, []int{1, 2, 3}, true},
		"one contact":                            {[]overlay.Route{with}, nil, false},
		"two contacts":                           {[]overlay.Route{with, with}, nil, false},
		"two contacts and those that they named": {[]overlay.Route{with, with}, []int{1, 2, 3, 4}, false},
		"two contacts, one replica and itself":   {[]overlay.Route{with, with, without}, []int{1, candidate}, false},
		"two replicas and strangers":             {[]overlay.Route{without, without, without}, []int{1, 2, 20, 21}, false},
		"one replica, three times":               {[]overlay.Route{without, without, without}, []int{1, 1, 1}, false},
		"contacts that call it a standby":        {[]overlay.Route{standby, standby, standby}, nil, false},
	} {
		var r roster
		for _, route := range c.routes {
			r.addRoute(route)
		}
		for _, witness := range c.witnesses {
			r.addWord(idOf(witness), fiveOf(with))
		}
		if r.close(); r.vouchesFor(idOf(candidate)) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func TestNeitherTwoLyingContactsNorTwoLyingReplicasBringInAnAccomplice(t *testing.T) {
	rng, truth := rand.New(rand.NewPCG(1, 1)), routeTo(0, 1, 2, 3, 4, 5, 6)
	const firstAccomplice, everyone = 7, 14
	for round := range 5000 {
		var r roster
		liars := rng.Perm(firstAccomplice)[:2]
		if round%2 == 0 {
			lie := routeTo(rng.Perm(everyone)[:1+rng.IntN(7)]...)
			for range 1 + rng.IntN(2) {
				r.addRoute(lie)
			}
			liars = nil
		}
		for range 1 + rng.IntN(3) {
			r.addRoute(truth)
		}
		for n := range everyone {
			word := fiveOf(truth)
			if n >= firstAccomplice || slices.Contains(liars, n) {
				word = setOf(rng.Perm(everyone)[:5]...)
			}
			r.addWord(idOf(n), word)
		}
		r.close()
		for n := firstAccomplice; n < everyone; n++ {
			if r.vouchesFor(idOf(n)) || r.needs() != 3 {
				t.Fatalf("round %d: peer %d counts, or a quorum is %d", round, n, r.needs())
			}
		}
	}
}

func TestTheOnlyContactOfATinyNetworkIsBelievedOnceTheLookupIsOver(t *testing.T) {
	for size, needs := range map[int]int{1: 1, 2: 2, 3: 2, 4: 3} {
		var r roster
		if r.addRoute(routeTo([]int{1, 2, 3, 4}[:size]...)); r.vouchesFor(idOf(1)) {
			t.Errorf("size %d: believed while another contact may yet answer", size)
		}
		if r.close(); !r.vouchesFor(idOf(1)) || r.needs() != needs {
			t.Errorf("size %d: needs %d, want %d", size, r.needs(), needs)
		}
	}
}

func TestAgreeingAnswersNameOneSetAndAreInIt(t *testing.T) {
	before, after := setOf(1, 2, 3, 4, 5), setOf(2, 3, 4, 5, 6)
	answers := []Answer[bool]{
		{From: idOf(1), Set: before, Body: true},
		{From: idOf(2), Set: after, Body: true},
		{From: idOf(3), Set: setOf(6, 5, 4, 3, 2), Body: true},
		{From: idOf(4), Set: after, Body: false},
		{From: idOf(7), Set: after, Body: true},
	}
	got := Agreeing(answers, func(a Answer[bool]) bool { return a.Body })
	if len(got) != 2 || got[0].From != idOf(2) || got[1].From != idOf(3) {
		t.Errorf("got %+v", got)
	}
}

func TestAStandbyMakesABareQuorumOnlyIfNoAnswerIsLeftOut(t *testing.T) {
	var r Tally[int]
	replica, standby := Answer[int]{}, Answer[int]{standby: true}
	for name, c := range map[string]struct {
		group []Answer[int]
		outOf int
		want  bool
	}{
		"three replicas of seven":     {[]Answer[int]{replica, replica, replica}, 7, true},
		"all three that answered":     {[]Answer[int]{replica, replica, standby}, 3, true},
		"three of four that answered": {[]Answer[int]{replica, replica, standby}, 4, false},
		"four of seven":               {[]Answer[int]{replica, replica, standby, standby}, 7, true},
		"the only two":                {[]Answer[int]{replica, replica}, 2, false},
	} {
		if r.Convincing(c.group, c.outOf) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func TestAReplicaThatIsAlsoTheContactHasOneVoice(t *testing.T) {
	const accomplice = 9
	lie := routeTo(1, 2, accomplice, 10, 11, 12, 13)
	lie.From.ID = idOf(1)
	var r roster
	r.addRoute(lie)
	r.addRoute(routeTo(1, 2, 3, 4, 5, 6, 7))
	r.addRoute(routeTo(1, 2, 3, 4, 5, 6, 7))
	r.addWord(idOf(1), fiveOf(lie))
	r.addWord(idOf(2), fiveOf(lie))
	if r.vouchesFor(idOf(accomplice)) {
		t.Error("two peers have brought in a third")
	}
}
