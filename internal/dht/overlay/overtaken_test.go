package overlay

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// A false vote makes its subject sign a new record, and the next false votes may overtake that.
func TestVotesAgainstAnUnseenRecordEvictOnlyTheSilent(t *testing.T) {
	for _, silent := range []bool{false, true} {
		t.Run(fmt.Sprint("silent ", silent), func(t *testing.T) {
			simulate(t, 37, func(w *world) {
				w.prepared(10, 0)
				victim, voters, witness := w.peers[0], w.peers[1:4], w.peers[4]
				f := Fact{Record: SignRecord(w.rules.ID(), victim.key, victim.peer(), victim.record().Incarnation+1), Evicted: true}
				for _, voter := range voters {
					f.Votes = append(f.Votes, SignVote(w.rules.ID(), voter.key, f.Record))
				}
				if silent {
					victim.host.SetState(simnet.Frozen)
				}
				witness.absorb(voters[0].peer(), []Fact{f}, delivery{})
				if !witness.Lists(victim.peer()) {
					t.Error("it was evicted unasked")
				}
				if time.Sleep(2 * probeTime); witness.Lists(victim.peer()) == silent {
					t.Errorf("silent and listed are both %t", silent)
				}
			})
		})
	}
}
