package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/lease"
)

func TestDissentPutsOffReformingUntilItsMembersComeRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d dissent
		two := hearing{dissenters: []peerid.ID{{1}, {2}}}
		d.note(two)
		time.Sleep(beat)
		if d.note(hearing{}); d.quietFor() != beat {
			t.Fatal("dissenters that fell silent are not waited out")
		}
		d.note(hearing{dissenters: []peerid.ID{{3}, {4}}})
		if d.note(hearing{all: []lease.Report{{From: peerid.ID{3}}, {From: peerid.ID{4}}}}); d.quietFor() != beat {
			t.Fatal("a dissent that has ended prolongs an earlier one")
		}
		if d.note(hearing{all: []lease.Report{{From: peerid.ID{1}}}}); d.quietFor() < lease.Patience {
			t.Fatal("one has come round, and the wait goes on")
		}
		d.note(two)
		if d.note(hearing{proposed: []lease.Report{{From: peerid.ID{1}}}}); d.quietFor() < lease.Patience {
			t.Fatal("one proposes our set, and the wait goes on")
		}
		for start := time.Now(); time.Since(start) < dissentLasts+lease.Patience; time.Sleep(beat) {
			d.note(two)
		}
		if d.quietFor() < lease.Patience {
			t.Fatal("dissent never ends")
		}
	})
}
