package lease

import (
	"errors"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// Newcomers whose standing has crept beyond a cut along the ring know no set of the range, and need no fence then.
func TestKnownBugOneLiarGivesNewcomersAFalsePast(t *testing.T) {
	blank := History{Proven: true, Active: true}
	newcomer := State{Named: successor, History: blank}
	honest := reports(blank, 1, 2, 3)
	if _, ok := newcomer.Renew(Self{ID: idOf(0), Wall: noon}, append(honest, reports(blank, 10)...), now, 0); ok {
		t.Fatal("newcomers have a lease by themselves")
	}
	s, ok := newcomer.Renew(Self{ID: idOf(0), Wall: noon}, append(honest, reports(caughtUp, 10)...), now, 0)
	knownbug.Always(t, func() error {
		if ok && s.Writable(now) && !s.Reformed() && !s.Partial() {
			return errors.New("they save and answer with no flag, on one replica's word")
		}
		return nil
	})
}
