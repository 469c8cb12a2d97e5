package search

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var (
	noon        = time.Date(2026, 1, 2, 12, 0, 0, 0, time.UTC)
	alice       = posting.Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	stormFilter = shard.Filter{Mode: shard.Query, Text: "storm"}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func stormPool(high posting.ID) *pool {
	verifier := &posting.Verifier{Now: func() time.Time { return noon }, Signature: network.Verify}
	return (&Reader{Config: Config{Verifier: verifier}}).newPool(shard.Word("storm").Shard, must(stormFilter.Compile()), posting.ID{}, high)
}

func idsOf(records []*posting.Record) (ids []posting.ID) {
	for _, r := range records {
		ids = append(ids, r.ID)
	}
	return ids
}

func TestPagesMergeAlikeInAnyOrder(t *testing.T) {
	var raws [][]byte
	var want []posting.ID
	for i := range 9 {
		post := must(alice.Post(noon.Add(-time.Duration(i)*time.Second), "storm"))
		if raws = append(raws, post.Raw); i%3 == 0 {
			raws = append(raws, must(alice.Tombstone(post.ID)).Raw)
		} else {
			want = append(want, post.ID)
		}
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for round := range 100 {
		arrivals, p := slices.Concat(raws, raws[rng.IntN(len(raws)):]), stormPool(shard.Top())
		rng.Shuffle(len(arrivals), reflect.Swapper(arrivals))
		for records := range slices.Chunk(arrivals, 1+rng.IntN(5)) {
			if err := p.take(t.Context(), &wire.Page{Records: records}, p.low, p.high); err != nil {
				t.Fatal(err)
			}
		}
		if got := idsOf(p.results(posting.ID{})); !slices.Equal(got, want) {
			t.Fatalf("round %d: got %v, want %v", round, got, want)
		}
	}
}

func TestABadRecordCondemnsItsPageAndIsNoResult(t *testing.T) {
	stranger := alice
	stranger.Network[0]++
	post := must(alice.Post(noon, "storm"))
	for name, raw := range map[string][]byte{
		"unsigned":           post.Unsigned(),
		"altered":            append(slices.Clone(post.Raw), '!'),
		"not a match":        must(alice.Post(noon, "storms")).Raw,
		"from the future":    must(alice.Post(noon.Add(time.Minute), "storm")).Raw,
		"of another network": must(stranger.Post(noon, "storm")).Raw,
		"a claim":            must(alice.Claim(posting.Slot{}, post.Sum)).Raw,
	} {
		if p := stormPool(shard.Top()); p.take(t.Context(), &wire.Page{Records: [][]byte{raw}}, p.low, p.high) == nil || len(p.results(posting.ID{})) > 0 {
			t.Errorf("took a record that is %s", name)
		}
	}
}

func TestNoSignatureIsCheckedOnceASearchIsOver(t *testing.T) {
	over, cancel := context.WithCancel(t.Context())
	cancel()
	p, page := stormPool(shard.Top()), &wire.Page{Records: [][]byte{must(alice.Post(noon, "storm")).Raw}}
	if err := p.take(over, page, p.low, p.high); !errors.Is(err, context.Canceled) || len(p.known) > 0 {
		t.Errorf("it checked %d records, and said %v", len(p.known), err)
	}
}

func TestAReferenceToAnUnseenPostKeepsTheFloorAboveIt(t *testing.T) {
	post, p := must(alice.Post(noon, "storm")), stormPool(shard.Top())
	brief := &wire.Page{Refs: []wire.Ref{refOf(post)}}
	if r := p.reachOf(brief, post.ID.Order()); r.resolved || r.floor.Compare(post.ID) <= 0 {
		t.Errorf("a withheld post went unnoticed: floor %v", r.floor)
	}
	if r := p.reachOf(brief, post.ID.Order()-1); r.resolved || r.floor != brief.Floor || r.excused != post.ID.Order() {
		t.Error("a post that is not yet due holds the page up")
	}
	if err := p.take(t.Context(), &wire.Page{Records: [][]byte{post.Raw}}, p.low, p.high); err != nil {
		t.Fatal(err)
	}
	if r := p.reachOf(brief, post.ID.Order()); !r.resolved || r.floor != brief.Floor {
		t.Errorf("with the post at hand: floor %v", r.floor)
	}
}

func TestAProfileNeverGoesBackEvenAfterAPowerLoss(t *testing.T) {
	rng, disk := rand.New(rand.NewPCG(2, 2)), simdisk.NewDisk()
	newest := uint64(0)
	for range 100 {
		offered := must(alice.Profile(1+rng.Uint64N(50), "alice", "", ""))
		newest = max(newest, offered.Version)
		r := &Reader{Config: Config{Store: disk.Open()}}
		if shown := must(r.See([]*posting.Record{offered})); shown[0].Version != newest {
			t.Fatalf("showed version %d after %d", shown[0].Version, newest)
		}
		disk.PowerLoss()
	}
}

// FuzzPage gives a reader a page, and follows where it leads.
func FuzzPage(f *testing.F) {
	post, other := must(alice.Post(noon, "storm")), must(alice.Post(noon.Add(-time.Hour), "#storm"))
	f.Add(must(cbor.Marshal(wire.Page{
		Records: [][]byte{post.Raw, must(alice.Tombstone(other.ID)).Raw, other.Raw}, Refs: []wire.Ref{refOf(post)}, Floor: other.ID,
		Handovers: []shard.Handover{shard.Lanes(post.ID.Order(), 16), {Range: shard.RangeAt(0, 20)}},
	})))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var page wire.Page
		if cbor.Unmarshal(encoded, &page) != nil {
			return
		}
		p, home := stormPool(shard.Top()), &source{shard: shard.Word("storm").Shard, high: shard.Top()}
		err := p.take(t.Context(), &page, p.low, p.high)
		for _, r := range p.results(posting.ID{}) {
			if !slices.Equal(r.Raw, post.Raw) && !slices.Equal(r.Raw, other.Raw) {
				t.Fatalf("the result %+v was never published", r)
			}
		}
		if err != nil {
			return
		}
		floor := p.reachOf(&page, post.ID.Order()).floor
		allowed := slices.DeleteFunc(page.Handovers, func(h shard.Handover) bool { return !home.shard.Allows(h) })
		ahead := frontier{sources: []*source{home}, seen: map[shard.Shard]bool{}}
		ahead.advance(reading{from: home, gathered: gathered{floor: floor, handovers: allowed}}, noon)
		for _, s := range ahead.sources {
			if !s.shard.Valid() || s.shard.Home != home.shard.Home || !s.shard.Holds(s.high) {
				t.Fatalf("the page leads to %+v", s)
			}
		}
	})
}

// A hostile replica sends the lower of two posts with one reference, for the higher that an honest page lists.
// Such a pair takes 2^32 hashes, so here the page names a twin that nobody has made.
func TestATwinOfAListedPostHidesNoneOfItsTies(t *testing.T) {
	ties := []*posting.Record{must(alice.Post(noon, "storm one")), must(alice.Post(noon, "storm two"))}
	slices.SortFunc(ties, func(a, b *posting.Record) int { return b.ID.Compare(a.ID) })
	for _, c := range []struct {
		sent, withheld *posting.Record
		difference     uint64
	}{{ties[0], ties[1], 0}, {ties[1], ties[0], 1}} {
		p := stormPool(shard.Top())
		if err := p.take(t.Context(), &wire.Page{Records: [][]byte{c.sent.Raw}}, p.low, p.high); err != nil {
			t.Fatal(err)
		}
		honest := &wire.Page{Refs: []wire.Ref{refOf(c.sent), refOf(c.withheld)}}
		honest.Ties = []uint64{wire.RestOf(c.sent.Sum) + c.difference}
		reached := p.reachOf(honest, c.sent.ID.Order()).floor.Compare(c.sent.ID) <= 0
		if isTwin := c.difference != 0; reached == isTwin {
			t.Errorf("twin: %t, and the page reaches it: %t", isTwin, reached)
		}
	}
}

// Finding two versions with one reference takes 2^32 hashes, so the honest page only says that it has another.
func TestATwinOfAListedProfileDoesNotStandInForIt(t *testing.T) {
	sent := must(alice.Profile(1, "danzzzzzzzz", "", ""))
	for difference := range uint64(2) {
		p := stormPool(shard.Top())
		p.home = shard.Prefix("dan").Shard
		must(0, p.take(t.Context(), &wire.Page{Records: [][]byte{sent.Raw}}, p.low, p.high))
		honest := &wire.Page{Refs: []wire.Ref{refOf(sent)}, Ties: []uint64{wire.RestOf(sent.Sum) + difference}}
		got := p.reachOf(honest, math.MaxUint64)
		if isTwin := difference != 0; got.resolved == isTwin || got.floor.Compare(sent.ID) > 0 != isTwin {
			t.Errorf("twin: %t, and the page reaches %+v", isTwin, got)
		}
	}
}
