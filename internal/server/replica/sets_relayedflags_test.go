package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/murmur-search/murmur/internal/base/ring"
)

// A liar's spans may overlap each other, or run backwards.
func TestAPositionIsClaimedOnlyByThreeDifferentVoices(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	anySpan := func() span { return span{Lo: ring.Position(rng.IntN(12)), Hi: ring.Position(rng.IntN(12))} }
	for range 500 {
		claims := make([]claim[int], rng.IntN(6))
		for i := range claims {
			claims[i] = claim[int]{[]span{anySpan(), anySpan(), anySpan()}, []int{rng.IntN(4), rng.IntN(4)}}
		}
		claimed := claimedByQuorum(claims)
		for at := range ring.Position(12) {
			here, voices := span{Lo: at, Hi: at}, map[int]bool{}
			for _, c := range claims {
				if spans(c.where).overlaps(here) {
					voices[c.voices[0]], voices[c.voices[1]] = true, true
				}
			}
			if claimed.overlaps(here) != (len(voices) >= ring.Quorum) {
				t.Fatalf("%v give %v, which is wrong at %d", claims, claimed, at)
			}
		}
	}
}
