package shard

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
)

func TestRangesNestOrAreDisjoint(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 10000 {
		order := rng.Uint64()
		depth := uint8(rng.IntN(65))
		wide, narrow := RangeAt(order, depth), RangeAt(order^rng.Uint64()>>rng.IntN(65), depth+uint8(rng.IntN(65-int(depth))))
		nested := wide.Contains(narrow.Start) && wide.Contains(narrow.Last())
		if !wide.Contains(order) || wide.Overlaps(narrow.Start, narrow.Last()) != nested {
			t.Fatalf("order %d: %+v and %+v", order, wide, narrow)
		}
	}
}

// randomHandover returns one that s allows and that contains order.
func randomHandover(rng *rand.Rand, s Shard, order uint64) Handover {
	if s.IsHome() && rng.IntN(2) == 0 {
		return Handover{Range: RangeAt(order, LaneDepth), LaneBits: uint8(1 + rng.IntN(MaxLaneBits))}
	}
	_, within := s.divided()
	return Handover{Range: RangeAt(order, within.Depth+1+uint8(rng.IntN(64-int(within.Depth))))}
}

func TestEveryChainOfHandoversLeadsToOneShard(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	depth := func(s Shard) int { return 64*int(s.Tie.Words) + int(s.Range.Depth) }
	for range 500 {
		id := Tie{Words: 3, Prefix: [3]uint64{rng.Uint64() >> rng.IntN(64), rng.Uint64(), rng.Uint64()}}.idAt(rng.Uint64(), 0)
		s := storm
		for depth(s) < 8*len(id) {
			h := randomHandover(rng, s, s.OrderOf(id))
			child := s.Child(h, id.Order())
			holders := slices.DeleteFunc(s.Children(h), func(c Shard) bool { return !c.Holds(id) })
			if !s.Allows(h) || !child.Valid() || !slices.Equal(holders, []Shard{child}) {
				t.Fatalf("%+v hands %v over by %+v to %+v, and readers look in %+v", s, id, h, child, holders)
			}
			if depth(child) <= depth(s) || h.Range.Depth < 64 && child.Allows(h) || child.Position() == s.Position() {
				t.Fatalf("%+v leads %+v back to itself", h, s)
			}
			s = child
		}
		if s.Allows(Handover{Range: s.Range}) {
			t.Fatalf("the chain goes on from %+v", s)
		}
	}
}

func TestNewestIsTheLastOrderThatAShardHolds(t *testing.T) {
	const slice = 1 << sliceBits
	rng := rand.New(rand.NewPCG(3, 3))
	for range 2000 {
		order := rng.Uint64() >> rng.IntN(64)
		s := storm.Child(randomHandover(rng, storm, order), order)
		if s.Range.Depth < 64 && rng.IntN(2) == 0 {
			s = s.Child(randomHandover(rng, s, order), order)
		}
		limit := []uint64{order, s.Range.Start, s.Range.Last(), 0}[rng.IntN(4)] + uint64(rng.Int64N(4*slice)-2*slice)

		// Whether a shard holds an order changes only at the ends of its range and of slices.
		want, wantOK := min(limit, s.Range.Last()), false
		for want >= s.Range.Start {
			if wantOK = s.Spans(want); wantOK || want < slice {
				break
			}
			want = want&^(slice-1) - 1
		}
		if got, ok := s.Newest(posting.LastAt(limit)); ok != wantOK || ok && got != posting.LastAt(want) {
			t.Fatalf("%+v up to %d: got %v, %v; want %d, %v", s, limit, got, ok, want, wantOK)
		}
	}
}

func TestHandoversAreStoredAboveRecordsInTheOrderOfTheirEnds(t *testing.T) {
	rng := rand.New(rand.NewPCG(4, 4))
	for range 2000 {
		a, b := randomHandover(rng, storm, rng.Uint64()), randomHandover(rng, storm, rng.Uint64())
		if back, ok := HandoverOf(HandoverID(a)); !ok || back != a || HandoverID(a).Compare(Top()) <= 0 {
			t.Fatalf("%+v comes back as %+v", a, back)
		}
		keyA, keyB := KeyAt(1, HandoverID(a)), KeyAt(1, HandoverID(b))
		if byEnd := cmp.Compare(a.Range.Last(), b.Range.Last()); byEnd != 0 && bytes.Compare(keyA[:], keyB[:]) != byEnd {
			t.Fatalf("%+v and %+v are out of order", a, b)
		}
	}
	if _, ok := HandoverOf(Top()); ok {
		t.Error("the greatest record passes for a hand-over")
	}
}

func TestWritersPreferTheSameOfRivalHandovers(t *testing.T) {
	order := posting.OrderAt(noon)
	want := []Handover{
		{Range: RangeAt(order, 20)},
		{Range: RangeAt(order, LaneDepth), LaneBits: 4},
		{Range: RangeAt(order, LaneDepth), LaneBits: 2},
		{Range: RangeAt(order, 50)},
	}
	heard, rng := append(slices.Clone(want), Handover{Range: RangeAt(0, 20)}), rand.New(rand.NewPCG(5, 5))
	for range 50 {
		rng.Shuffle(len(heard), func(i, j int) { heard[i], heard[j] = heard[j], heard[i] })
		if got := Covering(heard, order); !slices.Equal(got, want) {
			t.Fatalf("from %+v: %+v", heard, got)
		}
	}
}

// burstyIDs returns ascending IDs whose gaps range from nothing to hours.
func burstyIDs(rng *rand.Rand, n int) []posting.ID {
	ids, order, scale := make([]posting.ID, n), posting.OrderAt(noon), 20
	for i := range ids {
		if rng.IntN(1000) == 0 {
			scale = 1 + rng.IntN(34)
		}
		order += rng.Uint64N(1 << scale)
		ids[i] = posting.FirstAt(order)
	}
	return ids
}

func TestLayoutIsWhatPublishingOneByOneGives(t *testing.T) {
	for seed := range uint64(10) {
		rng := rand.New(rand.NewPCG(seed, 6))
		ids := burstyIDs(rng, SmallCapacity+rng.IntN(8*SmallCapacity))
		var own []uint64
		var handovers []Handover
		for _, id := range ids {
			own = append(own, id.Order())
			if h, full := storm.NextHandover(own, handovers, SmallCapacity); full {
				handovers, own = append(handovers, h), slices.DeleteFunc(own, h.Range.Contains)
			}
		}

		parts, next := Layout(storm, SmallCapacity, len(ids), func(i int) uint64 { return ids[i].Order() }), 0
		if home := parts[len(parts)-1]; home.Shard != storm || home.End != len(ids) || !slices.Equal(home.Handovers, handovers) {
			t.Fatalf("seed %d: the home is %+v, want hand-overs %+v", seed, home, handovers)
		}
		for _, part := range parts {
			if size := part.End - part.First; part.First != next || size == 0 || size > SmallCapacity {
				t.Fatalf("seed %d: %+v follows %d", seed, part, next)
			}
			for _, id := range ids[part.First:part.End] {
				sentTo := storm
				if covering := Covering(handovers, id.Order()); len(covering) > 0 {
					sentTo = storm.Child(covering[0], id.Order())
				}
				if sentTo != part.Shard {
					t.Fatalf("seed %d: %v lies in %+v, and its tombstone would go to %+v", seed, id, part.Shard, sentTo)
				}
			}
			next = part.End
		}
	}
}

func TestHandoverAvoidsEarlierOnesAndLeavesTheNewerHalf(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 7))
	for range 50 {
		var orders []uint64
		for _, id := range burstyIDs(rng, SmallCapacity+1) {
			orders = append(orders, id.Order())
		}
		if _, full := storm.NextHandover(orders[1:], nil, SmallCapacity); full {
			t.Fatal("a shard at its capacity hands over")
		}
		earlier := Handover{Range: RangeAt(orders[0]-1, 64)}
		h, full := storm.NextHandover(orders, []Handover{earlier}, SmallCapacity)
		if !full || !storm.Allows(h) || !h.Range.Contains(orders[0]) || h.Range.Contains(orders[SmallCapacity/2]) ||
			h.Range.Contains(earlier.Range.Start) {
			t.Fatalf("oldest %d: %+v, %v", orders[0], h, full)
		}
	}
}

// divide hands ranges over, as replicas would if ids came at once, and returns the shards at rest and the longest chain.
func divide(t *testing.T, s Shard, ids []posting.ID, into map[Shard][]posting.ID) (chain int) {
	var earlier []Handover
	orders := make([]uint64, len(ids))
	for i, id := range ids {
		orders[i] = s.OrderOf(id)
	}
	for {
		h, full := s.NextHandover(orders, earlier, SmallCapacity)
		if !full {
			into[s] = ids
			return chain
		}
		n, child := sort.Search(len(orders), func(i int) bool { return orders[i] > h.Range.Last() }), s.Child(h, 0)
		if !s.Allows(h) || !child.Valid() {
			t.Fatalf("%+v hands %+v to %+v", s, h, child)
		}
		chain = max(chain, 1+divide(t, child, ids[:n], into))
		earlier, ids, orders = append(earlier, h), ids[n:], orders[n:]
	}
}

func TestRecordsOfOneMicrosecondAreDividedLikeAnyOthers(t *testing.T) {
	rng := rand.NewChaCha8([32]byte{})
	// The IDs differ from the author on, from the post's hash on, or only in the last word.
	for _, shared := range []int{8, 20, 24} {
		ids := make([]posting.ID, 5*SmallCapacity)
		for i := range ids {
			ids[i] = posting.LastAt(posting.OrderAt(noon))
			_, _ = rng.Read(ids[i][shared:])
		}
		slices.SortFunc(ids, posting.ID.Compare)
		parts, positions := map[Shard][]posting.ID{}, map[ring.Position]bool{}
		if chain := divide(t, storm, ids, parts); chain > idWords {
			t.Errorf("%d shared bytes: a chain of %d hand-overs", shared, chain)
		}
		for s, held := range parts {
			key, value := (&Entry{Shard: s, Handover: Handover{Range: RangeAt(1, 64)}}).Encode()
			if e, err := Decode(key[:], value); err != nil || e.Shard != s || positions[s.Position()] {
				t.Fatalf("%+v is stored as %+v, %v", s, e.Shard, err)
			}
			positions[s.Position()] = true
			if len(held) > SmallCapacity || slices.ContainsFunc(held, func(id posting.ID) bool { return !s.Holds(id) }) {
				t.Fatalf("%+v has %d records, or some that it should not", s, len(held))
			}
			if newest, ok := s.Newest(Top()); !ok || !s.Holds(newest) || !s.IsHome() && s.Holds(newest.Next()) {
				t.Fatalf("%+v ends at %v", s, newest)
			}
		}
	}
}
