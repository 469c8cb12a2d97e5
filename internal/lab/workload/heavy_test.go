package workload

import (
	"testing"
	"time"
)

func TestOnlyALargeStormHasWordsThatGetLanesInItsLeadIn(t *testing.T) {
	const homeRate = 25
	for load, want := range map[float64]bool{10: false, 4000: true} {
		w := build(t, Config{Seed: 1, Peers: 100, Load: load, From: -15 * time.Second, Duration: time.Second})
		if w.HasCommonWords(homeRate) != want {
			t.Errorf("with %.0f posts a second it says %t", w.postRate(), !want)
		}
	}
}
