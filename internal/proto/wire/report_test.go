package wire_test

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// randomReport lists sets that overlap, as those of one neighbourhood do.
func randomReport(rng *rand.Rand, stretches int) (report wire.Report) {
	var neighbours lease.Set
	for n := range 12 {
		neighbours = append(neighbours, peerOf(n))
	}
	sets := func() (list []lease.Set) {
		if rng.IntN(4) == 0 {
			return []lease.Set{neighbours[:ring.Voters+1+rng.IntN(3)]}
		}
		for range rng.IntN(1+lease.MaxSets) >> rng.IntN(6) {
			list = append(list, neighbours[rng.IntN(len(neighbours)-ring.Voters):][:1+rng.IntN(ring.Voters)])
		}
		return list
	}
	for i := range ring.Position(stretches) {
		flags := rng.IntN(16)
		report = append(report, wire.Stretch{Span: wire.Span{Lo: 10 * i, Hi: 10*i + 9}, Named: lease.Name(rng.Uint64()), Proposed: flags&8 > 0, History: lease.History{
			Open: sets(), Owed: sets(), DoubtUntil: rng.Int64N(3), Rooted: flags&1 > 0, Proven: flags&2 > 0, Active: flags&4 > 0,
			Waited: lease.Waits{Doubt: time.Duration(i) * 10 * time.Minute, Broken: time.Duration(flags) * time.Hour},
		}})
		last := &report[i]
		last.Leased, last.Bare, last.History.Informed, last.History.Forced = i%2 == 0, i%3 == 0, i%5 == 0, sets()
		for range last.History.Open {
			last.History.Left = append(last.History.Left, time.Duration(rng.Int64()))
		}
	}
	return report
}

func TestAReportArrivesWholeUnlessItIsOutOfBounds(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for stretches := range wire.MaxStretches + 1 {
		var got wire.Report
		sent := randomReport(rng, stretches)
		if err := cbor.Unmarshal(must(cbor.Marshal(sent)), &got); err != nil || !reflect.DeepEqual(got, sent) {
			t.Fatalf("%d stretches arrive as %d, %v", stretches, len(got), err)
		}
	}
	one := lease.Set{peerOf(0)}
	for name, sent := range map[string]wire.Report{
		"stretches":          randomReport(rng, wire.MaxStretches+1),
		"sets":               {{History: lease.History{Owed: slices.Repeat([]lease.Set{one}, lease.MaxSets+1)}}},
		"members":            {{History: lease.History{Open: []lease.Set{slices.Repeat(one, lease.MaxPool+1)}}}},
		"sets beside a pool": {{History: lease.History{Open: []lease.Set{one, slices.Repeat(one, ring.Voters+1)}}}},
	} {
		if cbor.Unmarshal(must(cbor.Marshal(sent)), new(wire.Report)) == nil {
			t.Errorf("took a report with too many %s", name)
		}
	}
}

func TestAnAbridgedReportIsShorterAndExpandsOnlyIfAllAreKnown(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	for range 50 {
		var got wire.Report
		sent := randomReport(rng, 6)
		whole := must(cbor.Marshal(sent))
		abridged := must(cbor.Marshal(sent.Abridged()))
		if len(abridged) > len(whole)-250 || !slices.Equal(whole, must(cbor.Marshal(sent))) {
			t.Fatalf("%d bytes are abridged to %d, or the original has changed", len(whole), len(abridged))
		}
		known := slices.Concat(sent.Sets()...)
		moved := known[0]
		moved.Addr = netip.AddrPortFrom(moved.Addr.Addr().Next(), moved.Addr.Port())
		lacking := append(slices.DeleteFunc(slices.Clone(known), func(p peerid.Peer) bool { return p == known[0] }), moved)
		if cbor.Unmarshal(abridged, &got) != nil || got.Expand([]lease.Set{lacking}) {
			t.Fatal("it was expanded with a member at another address")
		}
		if !got.Expand([]lease.Set{known}) || !reflect.DeepEqual(got, sent) {
			t.Fatal("it differs when expanded")
		}
	}
}

func FuzzReport(f *testing.F) {
	f.Add(must(cbor.Marshal(randomReport(rand.New(rand.NewPCG(2, 2)), 2))))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var report wire.Report
		if cbor.Unmarshal(encoded, &report) != nil {
			return
		}
		for _, s := range report {
			h := s.History
			if len(report) > wire.MaxStretches || max(len(h.Open), len(h.Owed)) > lease.MaxSets ||
				max(len(slices.Concat(h.Open...)), len(slices.Concat(h.Owed...))) > lease.MaxPool {
				t.Fatalf("took %+v", report)
			}
		}
	})
}
