package replica

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/base/ring"
)

// nearZero returns one of 32 positions around the point where the ring wraps.
func nearZero(i int) ring.Position { return ring.Position(i - 16) }

// bitsOf has a bit for each of those positions that a set holds.
func bitsOf(set spans) (bits uint32) {
	for i := range 32 {
		if set.overlaps(span{Lo: nearZero(i), Hi: nearZero(i)}) {
			bits |= 1 << i
		}
	}
	return bits
}

func TestSpansBehaveAsSetsOfPositions(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var set spans
	for step := range 20000 {
		arc := ring.Arc{From: nearZero(rng.IntN(32)), To: nearZero(rng.IntN(32))}
		other := spansOf(arc)
		for i := range 32 {
			if arc.Contains(nearZero(i)) != (bitsOf(other)>>i&1 == 1) {
				t.Fatalf("%+v became %v", arc, other)
			}
		}
		before, unchanged := set, slices.Clone(set)
		var want uint32
		switch rng.IntN(4) {
		case 0:
			set, want = set.minus(other...), bitsOf(set)&^bitsOf(other)
		case 1:
			set, want = set.within(other), bitsOf(set)&bitsOf(other)
		default:
			set, want = set.plus(other...), bitsOf(set)|bitsOf(other)
		}
		if bitsOf(set) != want || !slices.Equal(before, unchanged) {
			t.Fatalf("step %d: %v with %v gave %v", step, unchanged, other, set)
		}
		for i, s := range set {
			if s.Lo > s.Hi || i > 0 && (set[i-1].Hi >= s.Lo || set[i-1].Hi+1 == s.Lo) {
				t.Fatalf("step %d: %v is not ascending and apart", step, set)
			}
		}
	}
}

func TestABackwardSpanFromANeighbourAddsNothing(t *testing.T) {
	set := spans{{Lo: 5, Hi: 9}}
	if got := set.plus(span{Lo: math.MaxUint64, Hi: 7}); !slices.Equal(got, set) {
		t.Errorf("got %v", got)
	}
}
