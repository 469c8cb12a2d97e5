package wire_test

import (
	"math/rand/v2"
	"testing"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAPlaceIsANarrowSpanAroundItsPosition(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		// Many of these arcs wrap, and a width of 0 is the whole ring.
		from, width := -ring.Position(rng.Uint64()>>rng.IntN(65)), rng.Uint64()>>rng.IntN(65)
		arc, inside := ring.Arc{From: from, To: from + ring.Position(width)}, rng.Uint64()
		if width > 0 {
			inside %= width
		}
		var places wire.Places
		for i, at := range []ring.Position{from + 1, arc.To, from + 1 + ring.Position(inside)} {
			places = places.Add(arc, at)
			if got := places.At(arc, i); at < got.Lo || at > got.Hi || uint64(got.Hi-got.Lo) > (width-1)>>14 {
				t.Fatalf("%x on %x is placed in %x", at, arc, got)
			}
		}
		if got := places.At(arc, 3); got.Lo != 0 || got.Hi+1 != 0 {
			t.Fatalf("a change without a place lies in %x", got)
		}
	}
}
