package preload

import (
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

func TestStandInsKeepWhatTheyCopiedInTheLastHour(t *testing.T) {
	devices := make([]Device, 30)
	for i := range devices {
		devices[i] = Device{Key: keyFrom(i), Addr: simnet.PrivateAddr(i), Storing: true}
	}
	net := must(NewNetwork(network.Rules{}, devices))
	at := net.members[10].Pos
	order := net.From(at)
	span := func(from, to time.Duration) []plan.Span {
		return []plan.Span{{From: -from * time.Minute, To: -to * time.Minute}}
	}
	// Two of its holders slept together, a third alone, and all three too long ago.
	naps := map[int][]plan.Span{
		order[0]: append(span(90, 80), span(20, 15)...), order[3]: append(span(90, 80), span(18, 13)...), order[5]: append(span(90, 80), span(5, 1)...),
	}
	net.AddStandIns(func(device int) iter.Seq[plan.Span] { return slices.Values(naps[device]) })
	for rank, device := range order {
		arc, _ := net.Holds(device)
		if wanted := net.HeldBy(func(d int) bool { return d == device })(at); arc.Contains(at) != (rank < holders+2) || wanted != arc.Contains(at) {
			t.Errorf("rank %d: holds it %v, is given it %v", rank+1, arc.Contains(at), wanted)
		}
	}
}

func TestThoseAfterASleeperHoldItsRanges(t *testing.T) {
	devices := make([]Device, 30)
	for i := range devices {
		devices[i] = Device{Key: keyFrom(i), Addr: simnet.PrivateAddr(i), Storing: true, Asleep: i%4 == 0}
	}
	net := must(NewNetwork(network.Rules{}, devices))
	for _, m := range net.members {
		awake := 0
		for _, device := range net.From(m.Pos) {
			if arc, _ := net.Holds(device); !devices[device].Asleep && arc.Contains(m.Pos) {
				awake++
			}
		}
		listedBy := func(device int) bool { return net.rosters[device].View().Successors(m.Pos, 1)[0].ID == m.ID }
		if self := net.byID[m.ID]; awake != holders || !listedBy(self) || listedBy(1) == devices[self].Asleep {
			t.Errorf("device %d has %d holders awake, and is listed by another: %v", self, awake, listedBy(1))
		}
	}
}
