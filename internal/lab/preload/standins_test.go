package preload

import (
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/network"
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
