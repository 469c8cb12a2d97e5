package run

import (
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// No table has the whole ring, so most members know of the word's lanes only by a survey.
func TestPeersHaveTheWidthOfACommonWordAsTheTrafficStarts(t *testing.T) {
	t.Parallel()
	r := mustPass(t, small(t, "calm", "peers=140", "nat=0%", "sparse=on", "data=1", "audit=off", "idle=0s",
		"small-shards=on", "surges=tram -10s 1s 1 60", "bare-surges=on", "warmup=10s", "for=1s"))
	i := slices.IndexFunc(r.Gauges, func(g history.Gauge) bool { return g.Name == history.HaveWidths })
	if i < 0 {
		t.Fatal("the run does not say how many peers had widths")
	}
	if share := r.Gauges[i].Value; share < 0.95 {
		t.Errorf("%.2f of the peers have widths", share)
	}
}
