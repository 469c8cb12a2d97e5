package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/shard"
)

func TestOnlyATermAboveItsRateIsSpread(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for rate, within := range map[float64]time.Duration{shard.HomeRate * 2 / 3: 0, shard.HomeRate * 1.5: 5 * time.Second, 1500: time.Second / 10} {
		var w warmth
		start, hot := time.Unix(1e9, 0), false
		now := start
		for ; !hot && now.Sub(start) < time.Hour; hot = w.note(now, shard.HomeRate) {
			now = now.Add(time.Duration(rng.ExpFloat64() / rate * float64(time.Second)))
		}
		if hot != (within > 0) || hot && now.Sub(start) > within {
			t.Errorf("at %v posts a second: spread %v after %v", rate, hot, now.Sub(start))
		}
	}
}
