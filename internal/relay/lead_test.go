package relay

import "testing"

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
