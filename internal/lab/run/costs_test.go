package run

import (
	"math"
	"slices"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/history"
)

func TestTheLedgerAgreesWithTheLinks(t *testing.T) {
	t.Parallel()
	r := mustPass(t, small(t, "calm", "for=10s", "load=10", "data=5", "idle=0s"))
	var inLedger, onLinks float64
	for _, line := range r.Costs[0].Lines {
		if inLedger += float64(line.RequestBytes + line.ReplyBytes); line.Purpose == history.ForHostile {
			t.Errorf("nobody is hostile, but there is %+v", line)
		}
	}
	for _, sample := range r.Uploads {
		for _, sent := range sample.Peers {
			if sample.At > 0 {
				onLinks += float64(sent.Total())
			}
		}
	}
	if math.Abs(inLedger/onLinks-1) > 0.01 {
		t.Errorf("the ledger has %.0f bytes, and the links carried %.0f", inLedger, onLinks)
	}
}

func TestAColdPeerLooksUpWhatItsSmallTableHolds(t *testing.T) {
	t.Parallel()
	lookups := func(cold string) (perSearch float64) {
		r := mustPass(t, small(t, "calm", "for=5s", "load=10", "data=5", "idle=0s", "nat=0%", "lead-in=5s", cold))
		if !slices.ContainsFunc(r.Searches, func(s history.Search) bool { return s.Due < 0 }) {
			t.Error("there was no lead-in")
		}
		for _, line := range r.Costs[0].Lines {
			if line.Purpose == history.ForSearch && line.Method == "lookup" {
				return float64(line.Calls) / float64(r.Costs[0].Searches)
			}
		}
		return 0
	}
	if warm, cold := lookups("cold=off"), lookups("cold=on"); warm > 1 || cold < 3 {
		t.Errorf("a search makes %.1f lookups, and %.1f cold", warm, cold)
	}
}
