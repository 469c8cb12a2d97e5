package replica

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/lease"
)

func TestAMemberGivesOneTurnAtATime(t *testing.T) {
	const now = time.Minute
	member, first, second := peerOf(1), peerOf(2), peerOf(3)
	leased := func(s lease.State) *table {
		s.AsOf = now
		return &table{stretches: []stretch{{State: s}}}
	}
	alone, grown := lease.Founded(lease.Set{member}), lease.Set{first, member}
	for name, c := range map[string]struct {
		table  *table
		after  time.Duration
		admits bool
	}{
		"while the first has its turn":   {leased(alone), turnLasts / 2, false},
		"once that has run out":          {leased(alone), turnLasts, true},
		"while the old set is open":      {leased(alone.Rename(grown, now)), turnLasts, false},
		"as soon as that one is retired": {leased(lease.Founded(grown)), 0, true},
		"without a lease":                {leased(alone), lease.Term, false},
	} {
		var d door
		if !d.admits(first.ID, leased(alone), now) {
			t.Fatal("the first newcomer gets no turn")
		}
		if got := d.admits(second.ID, c.table, now+c.after); got != c.admits {
			t.Errorf("%s: the second gets a turn: %t", name, got)
		}
	}
}
