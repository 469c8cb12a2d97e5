package run

import (
	"math"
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
