package relay

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

func TestOnlyTheLargerCrowdLeads(t *testing.T) {
	for _, mostAreLong := range []bool{false, true} {
		usual := topic{fed: true}
		for range 100 { // an earlier crowd of the other kind
			usual.leadsAfter(!mostAreLong)
		}
		for i := range 100 {
			if leads := usual.leadsAfter(mostAreLong != (i%10 == 0)); i > 2*maxLead && leads == mostAreLong {
				t.Fatalf("at request %d the usual page leads: %t", i, leads)
			}
		}
	}
}

func TestItTakesTwoPeersAtOneTimeToMakeACrowd(t *testing.T) {
	long, now := &topic{}, time.Now()
	first, second, later := peerid.ID{1}, peerid.ID{2}, now.Add(time.Minute)
	if !long.isAlone(first, now) || !long.isAlone(first, now.Add(time.Second)) || !long.isAlone(second, later) {
		t.Error("a lone reader counts as a crowd")
	}
	if long.isAlone(first, later) {
		t.Error("two readers do not")
	}
}
