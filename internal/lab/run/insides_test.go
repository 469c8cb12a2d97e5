package run

import (
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/history"
)

func TestACalmRunShowsFiveWritersOfEachRangeAndCallsToTheHotHome(t *testing.T) {
	t.Parallel()
	r := mustPass(t, small(t, "calm", "for=6s", "load=10", "data=5", "idle=0s", "warmup=10s", "event=storm"))
	if len(r.Duties) != len(r.Ring) || len(r.Ring) == 0 {
		t.Errorf("%d duties for %d members", len(r.Duties), len(r.Ring))
	}
	for _, d := range r.Duties {
		if bits.TrailingZeros16(^d.Writes) != ring.Replicas || d.Reads != d.Writes || d.Flags != 0 {
			t.Errorf("%+v", d)
		}
	}
	if !slices.ContainsFunc(r.Levels, func(l history.Level) bool { return l.Level == 0 && len(l.Calls) > 0 }) {
		t.Errorf("the home got no calls: %+v", r.Levels)
	}
}

func TestNoSampleIsMissedWhilePeersHearOfTrouble(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a blackout")
	}
	t.Parallel()
	s := small(t, "calm", "for=40s", "load=2", "data=1", "idle=0s", "peers=50", "nat=0%",
		"blackout=33%", "blackout-at=2s", "blackout-for=36s")
	seconds := 0
	for _, sample := range mustPass(t, s).Uploads {
		if sample.At > 0 && sample.Span == time.Second {
			seconds++
		}
	}
	if seconds != 40 {
		t.Errorf("%d of 40 seconds were sampled on time", seconds)
	}
}
