package standing

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

// absentee returns what p says of one that it has lost, in a roll call for a break.
func (w *world) absentee(p, lost *peer, since int64) Absentee {
	w.t.Helper()
	absent := p.Roll(ring.Arc{}, since, w.clock(p)).Absent
	i := slices.IndexFunc(absent, func(a Absentee) bool { return a.Member == lost.self })
	if i < 0 {
		w.t.Fatalf("%v does not name peer %d", p, lost.n)
	}
	return absent[i]
}

func TestOnlyAPeerThatHadNoSideSinceTheBreakNamesItsAbsenteesAsStale(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := newWorld(t, 12, 1)
		away, member, lost := w.peers[0], w.peers[1], w.peers[2]
		nap([]*peer{away}, true)
		w.run(time.Minute)
		since := w.now.Unix
		w.cut(w.peers[:7])
		w.run(time.Minute)
		w.expect(Split, member, lost)

		for _, p := range []*peer{away, member} {
			if restarts {
				w.restart(p)
			}
			w.evict(p, lost)
			if got := w.absentee(p, lost, since).Stale; got != (p == away) {
				t.Errorf("restarts %t: %v names it as stale: %t", restarts, p, got)
			}
		}
	}
}

func TestABaselineThatWasSavedWithoutADateIsNotStale(t *testing.T) {
	w := newWorld(t, 12, 1)
	p, lost, since := w.peers[0], w.peers[1], w.now.Unix
	p.disk.At = 0
	w.restart(p)
	if w.evict(p, lost); w.absentee(p, lost, since).Stale {
		t.Error("the member may have been on its side")
	}
}
