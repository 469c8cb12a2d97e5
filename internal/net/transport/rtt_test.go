package transport

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestALateRoundTripHasTheSameMarginOnAnyOwnLink(t *testing.T) {
	for _, own := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond} {
		e, rng := &Endpoint{typical: typicalRTT{median: assumedRTT}}, rand.New(rand.NewPCG(1, 1))
		const samples = 5000
		late, margins := 0, time.Duration(0)
		for range samples {
			sample := own + time.Duration(40e6*math.Exp(rng.NormFloat64()/2))
			if sample > e.LateRTT() {
				late++
			}
			margins += e.LateRTT() - e.TypicalRTT()
			e.typical.add(sample)
		}
		if margin := margins / samples; late < samples/20 || late > samples/4 || margin > 40*time.Millisecond {
			t.Errorf("own link %v: %d of %d round trips are late, with a margin of %v", own, late, samples, margin)
		}
	}
}
