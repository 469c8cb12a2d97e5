package ring

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestPlaceIsTheStartOfASHA256(t *testing.T) {
	// printf 'word\0\1storm' | sha256sum
	const want Position = 0x68c081315558afce
	if got := Place("word", []byte{1}, []byte("storm")); got != want {
		t.Errorf("Place = %#x, want %#x", got, want)
	}
	if Place("word", []byte("s")) == Place("words") {
		t.Error("a part ran into the purpose")
	}
}

func TestArcHoldsWhatAWalkPasses(t *testing.T) {
	// Positions on both sides of zero, so that half of the arcs wrap.
	const first, count = math.MaxUint64 - 3, 8
	for from := range Position(count) {
		for to := range Position(count) {
			for p := range Position(count) {
				want := from < p && p <= to || to <= from && (p > from || p <= to)
				if arc := (Arc{From: first + from, To: first + to}); arc.Contains(first+p) != want {
					t.Errorf("%+v contains %d: want %v", arc, first+p, want)
				}
			}
		}
	}
}

func TestTwoPositionsCutTheRingInTwo(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		a, b, p := Position(rng.Uint64()), Position(rng.Uint64()), Position(rng.Uint64())
		there, back, whole := Arc{From: a, To: b}, Arc{From: b, To: a}, Arc{From: a, To: a}
		if there.Contains(p) == back.Contains(p) || math.Abs(there.Share()+back.Share()-1) > 1e-12 {
			t.Fatalf("%+v and its reverse do not share out the ring at %d", there, p)
		}
		if !whole.Contains(p) || whole.Share() != 1 {
			t.Fatalf("%+v is not the whole ring", whole)
		}
	}
}
