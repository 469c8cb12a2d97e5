package overlay

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

func randomTable(rng *rand.Rand, n int) *table {
	t := newTable(ring.Position(rng.Uint64()))
	for range n {
		e := &entry{pos: ring.Position(rng.Uint64())}
		binary.BigEndian.PutUint64(e.Peer.ID[:], uint64(e.pos))
		t.put(e)
	}
	return t
}

func TestViewAgreesWithTheWholeRing(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for range 3000 {
		whole, part := &View{}, &View{Arc: ring.Arc{From: ring.Position(rng.Uint64()), To: ring.Position(rng.Uint64())}}
		for _, e := range randomTable(rng, 1+rng.IntN(40)).live {
			whole.Members = append(whole.Members, new(e.member()))
			if part.Arc.Contains(e.pos) {
				part.Members = append(part.Members, new(e.member()))
			}
		}
		pos := ring.Position(rng.Uint64())
		if rng.IntN(2) == 0 {
			pos = whole.Members[0].Pos
		}
		onwards := slices.SortedFunc(slices.Values(membersOf(whole)), func(a, b Member) int { return btoi(a.Pos-pos > b.Pos-pos)*2 - 1 })
		backwards := slices.DeleteFunc(slices.Clone(onwards), func(m Member) bool { return m.Pos == pos })
		slices.Reverse(backwards)
		if !slices.Equal(whole.Successors(pos, 99), onwards) || !slices.Equal(whole.Predecessors(pos, 99), backwards) {
			t.Fatal("the whole ring is out of order")
		}
		after, before := part.Successors(pos, RoutePeers), part.Predecessors(pos, RoutePeers)
		if !slices.Equal(after, onwards[:len(after)]) || !slices.Equal(before, backwards[:len(before)]) {
			t.Fatal("a view skips members")
		}
		if part.Covers(pos) != (len(after) == RoutePeers) {
			t.Fatalf("Covers = %v with %d successors", part.Covers(pos), len(after))
		}
	}
}

func TestDigestsAndTagsFindEveryDifference(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	for range 200 {
		theirs := randomTable(rng, 1+rng.IntN(300))
		ours := newTable(0)
		span := Span{Arc: ring.Arc{From: ring.Position(rng.Uint64())}, Parts: uint8(1 + rng.IntN(maxParts)), Salt: rng.Uint32()}
		if rng.IntN(2) == 0 {
			span.Arc.To = span.Arc.From
		}
		var want []Record
		for _, e := range theirs.live {
			if rng.IntN(20) > 0 {
				ours.put(e)
			} else if span.Arc.Contains(e.pos) {
				want = append(want, e.Record)
			}
		}
		req := Exchange{Span: span, Limit: maxFacts}
		ourSums, _ := ours.sums(span)
		theirSums, _ := theirs.sums(span)
		for i := range ourSums {
			req.Wanted |= uint64(btoi(ourSums[i] != theirSums[i])) << i
		}
		for _, e := range ours.live {
			if span.holds(e.pos, req.Wanted) {
				req.Have = append(req.Have, uint32(e.tag(span)))
			}
		}
		var rep ExchangeReply
		theirs.difference(peerid.ID{}, req, &rep)
		facts, unknown, more := rep.Facts, rep.Unknown, rep.More
		stray := func(f Fact) bool { return !slices.Contains(want, f.Record) }
		if len(facts) != len(want) || slices.ContainsFunc(facts, stray) || len(unknown) > 0 || more {
			t.Fatalf("got %d facts and %d unknown tags, want %d and none", len(facts), len(unknown), len(want))
		}
	}
}

func BenchmarkPrepare(b *testing.B) {
	rng := rand.New(rand.NewPCG(7, 8))
	members := make([]Enrolled, 20_000)
	for i := range members {
		members[i] = Enrolled{testKey(rng), simnet.PrivateAddr(i)}
	}
	roster, err := NewRoster(network.Rules{}, members)
	if err != nil {
		b.Fatal(err)
	}
	st := simdisk.NewDisk().Open()
	defer st.Close()
	for b.Loop() {
		self := roster.View().Members[rng.IntN(len(members))].Peer
		if err := st.Update(func(w store.Writer) error { return Prepare(w, roster, self, rng, nil) }); err != nil {
			b.Fatal(err)
		}
	}
}

// A table whose own part of the ring is thin sets out to hold all of it, and finds the network too large.
func TestATableThatTurnsBackFromTheWholeRingDoesNotSetOutAgain(t *testing.T) {
	rules, table := network.Rules{Sparse: true}, newTable(0)
	fill := func(reach uint64) {
		table.reach = [2]uint64{reach, reach}
		for i := range uint64(200) {
			if pos := ring.Position(i * (math.MaxUint64 / 200)); distance(0, pos) <= reach && (i%2 == 0 || distance(0, pos) > radius(rules, 150)) {
				table.put(&entry{Record: Record{Peer: peerid.Peer{ID: peerid.ID{byte(i)}}}, pos: pos})
			}
		}
	}
	if fill(radius(rules, 150)); table.fit(rules) != halfRing {
		t.Fatal("it does not set out")
	}
	fill(halfRing / 8 * 7)
	for range 3 {
		if table.fit(rules) == halfRing {
			t.Fatal("it sets out again")
		}
		table.tidy(0)
	}
}
