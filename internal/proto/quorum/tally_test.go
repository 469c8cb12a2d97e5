package quorum

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
)

// placed is a route whose members lie as far behind the position as their numbers say.
func placed(members ...int) overlay.Route {
	route := routeTo(members...)
	for _, n := range members {
		route.Behind = append(route.Behind, ring.Position(n))
	}
	return route
}

func answeredBy(peers []int, routes ...overlay.Route) *Tally[int] {
	r := &Tally[int]{Now: time.Now(), roster: roster{routes: routes}}
	for _, peer := range setOf(peers...) {
		r.asked = append(r.asked, &Respondent[int]{Target: Target{Peer: peer}, Answer: &Answer[int]{From: peer.ID}})
	}
	return r
}

func TestTwoContactsWordWaitsForAThird(t *testing.T) {
	route := placed(1, 2, 3, 4, 5, 6, 7)
	own := route
	own.Local = true
	for name, c := range map[string]struct {
		routes []overlay.Route
		over   bool
		want   int
	}{
		"a third may yet answer": {[]overlay.Route{route, route}, false, 0},
		"it has":                 {[]overlay.Route{route, route, route}, false, 3},
		"none is left to ask":    {[]overlay.Route{route, route}, true, 0},
		"it names others":        {[]overlay.Route{route, route, placed(11, 12, 13, 14, 15, 16, 17)}, true, 0},
		"our own table":          {[]overlay.Route{own, route}, false, 3},
		"a network of three":     {[]overlay.Route{placed(1, 2, 3), placed(1, 2, 3)}, false, 3},
	} {
		r := answeredBy([]int{1, 2, 3}, c.routes...)
		r.roster.over = c.over
		if got := len(r.Answers()); got != c.want {
			t.Errorf("%s: %d answers count, not %d", name, got, c.want)
		}
	}
}

func TestPeersBehindAQuorumThatServesNeverCount(t *testing.T) {
	lie, truth := placed(20, 21, 22, 23, 24, 25, 26), placed(1, 2, 3, 4, 5, 6, 7)
	for name, c := range map[string]struct {
		answering []int
		want      int
	}{
		"two nearer peers serve": {[]int{20, 21, 22, 1, 2}, 0},
		"they have all left":     {[]int{20, 21, 22}, 3},
	} {
		r := answeredBy(c.answering, lie, lie, lie, truth)
		r.contestEnds = time.Now().Add(-time.Second)
		if got := len(r.Answers()); got != c.want {
			t.Errorf("%s: %d answers count, not %d", name, got, c.want)
		}
	}
}

func TestAStandbyCountsOnlyOnceTheReplicasAreLate(t *testing.T) {
	route := placed(1, 2, 3, 4, 5, 6, 7)
	r := answeredBy([]int{1, 2, 6}, route, route, route)
	early := len(r.Answers())
	if r.lateAt = r.Now; early != 2 || len(r.Answers()) != 3 {
		t.Errorf("%d answers count at first, and %d later", early, len(r.Answers()))
	}
}
