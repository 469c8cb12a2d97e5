package replica

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/lease"
)

// A sleeper's first poll of a stand-in lists no arrears, since the two have yet to be compared.
func TestASleeperDoesNotJoinReplicasThatItHasYetToCompare(t *testing.T) {
	const now = time.Minute
	s := &stretch{span: span{Lo: 10, Hi: 19}, State: lease.State{Named: setOf(1, 2, 3, 4, 5)}}
	l := &leasing{Replica: &Replica{self: peerOf(0).ID, partners: map[peerid.ID]*partner{}, repair: &repairer{}}}
	for _, replica := range s.Named {
		l.partners[replica.ID] = &partner{
			answers: answers{answer: answer{asked: now}}, source: &source{lacking: spans{s.span}.since(0)},
		}
	}
	if !l.goesOnWithoutUs(s, now) {
		t.Error("it would join, and have no lease either")
	}
	for _, replica := range s.Named[:3] {
		l.partners[replica.ID].source.lacking = nil
	}
	if l.goesOnWithoutUs(s, now) {
		t.Error("it stays out, though it has all of three replicas that have no lease")
	}
}

// A busy set has no lease for some seconds after an eviction, and its replicas are slow to answer the next poll.
func TestASleeperDoesNotJoinOnOnePollOfABusySet(t *testing.T) {
	const first = time.Minute
	s := stretch{span: span{Lo: 10, Hi: 19}, State: lease.State{Named: setOf(1, 2, 3, 4, 5)}, stuck: time.Now()}
	l := &leasing{Replica: &Replica{self: peerOf(0).ID, partners: map[peerid.ID]*partner{}, repair: &repairer{}}}
	isMissed := func(asked, now time.Duration) bool {
		for _, replica := range s.Named {
			l.partners[replica.ID] = &partner{answers: answers{answer: answer{asked: asked}}, source: &source{}}
		}
		return l.isMissed(&table{stretches: []stretch{s}}, now)
	}
	if isMissed(first, first) || isMissed(first, first+2*beat) {
		t.Error("it would join, though the replicas may have had leases since")
	}
	if !isMissed(first+2*beat, first+2*beat) {
		t.Error("it stays out, though they still have none")
	}
}
