package replica

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAReturnerStopsWaitingOnlyForAStuckSetThatAQuorumProposes(t *testing.T) {
	ours, other := span{Lo: 10, Hi: 19}, span{Lo: 20, Hi: 29}
	stuck := stretch{span: ours, stuck: time.Now()}
	for name, c := range map[string]struct {
		own       stretch
		proposed  span
		proposers int
		joins     bool
	}{
		"a quorum proposes":    {stuck, ours, ring.Quorum, true},
		"two liars propose":    {stuck, ours, ring.Quorum - 1, false},
		"for another stretch":  {stuck, other, ring.Quorum, false},
		"it is still copying":  {stretch{span: ours}, ours, ring.Quorum, false},
		"it only stands by it": {stretch{span: ours, stuck: stuck.stuck, rank: ring.Replicas}, ours, ring.Quorum, false},
	} {
		l := &leasing{Replica: &Replica{partners: map[peerid.ID]*partner{}}}
		for i := range ring.Replicas {
			said := answer{stretches: []wire.Stretch{{Span: c.proposed, Proposed: i < c.proposers}}}
			l.partners[peerid.ID{byte(i)}] = &partner{answers: answers{answer: said}}
			l.partners[peerid.ID{byte(i)}].member = true
		}
		if got := l.isMissed(&table{stretches: []stretch{c.own}}, 0); got != c.joins {
			t.Errorf("%s: %t", name, got)
		}
	}
}
