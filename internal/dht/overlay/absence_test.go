package overlay

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// wide starts a network in whose tables a third of the members are distant.
func (w *world) wide() {
	w.rules.Wide = true
	w.prepared(3*distantRanks, 0)
}

func (p *peer) distant() (entries []*entry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.table.live), func(e *entry) bool { return p.table.rank(p.self.Pos, e.pos) < distantRanks+2 })
}

func TestANapReachesDistantTablesWithoutItsVotes(t *testing.T) {
	long.Test(t)
	simulate(t, 51, func(w *world) {
		w.wide()
		sleeper, rest := w.peers[0], w.peers[1:]
		sleeper.host.SetState(simnet.Asleep)
		w.await("all tables to lack the sleeper", time.Minute, func() error { return agreeFully(rest) })
		place, withVotes := w.rules.Position(sleeper.peer()), 0
		for _, p := range rest {
			p.mu.Lock()
			gone, rank := p.table.gone[sleeper.peer().ID], p.table.rank(p.self.Pos, place)
			p.mu.Unlock()
			if rank < nearRanks && (gone == nil || gone.hearsay) {
				t.Errorf("a neighbour at rank %d has no votes", rank)
			}
			withVotes += btoi(rank > distantRanks && gone != nil && len(gone.votes) > 0)
		}
		if withVotes > 0 {
			t.Errorf("%d distant tables have fetched the votes", withVotes)
		}
		sleeper.host.SetState(simnet.Awake)
		w.await("all tables to have it again", time.Minute, func() error { return agreeFully(w.peers) })
	})
}

func TestFalseHintsRemoveOnlyTheSilentAndOnlyForAWhile(t *testing.T) {
	long.Test(t)
	simulate(t, 52, func(w *world) {
		w.wide()
		p := w.peers[0]
		accused := p.distant()
		stalled := w.peers[slices.IndexFunc(w.peers, func(q *peer) bool { return q.peer() == accused[0].Peer })]
		stalled.host.SetState(simnet.Frozen)
		var hints []change
		for _, e := range accused {
			hints = append(hints, change{entry: e})
		}
		p.checkChanges(hints)
		stalled.host.SetState(simnet.Awake)
		if lost := len(w.peers) - p.Sizes().Members; lost < 1 || lost > firstChecks {
			t.Errorf("%d false hints removed %d members", len(accused), lost)
		}
		w.await("the stalled member to be back", spreadTime+time.Minute, func() error { return agreeFully(w.peers) })
	})
}

func TestASplitOfWideTablesHeals(t *testing.T) {
	long.Test(t)
	simulate(t, 53, func(w *world) {
		w.wide()
		a, b := w.peers[:len(w.peers)*55/100], w.peers[len(w.peers)*55/100:]
		holdBack(a)
		heal := w.cut(a, b)
		time.Sleep(standing.Term)
		w.hold("the majority goes on, flagged", 40*time.Second, func() error { return stand(a, standing.Split) })
		heal()
		w.await("the end of the split", time.Minute, func() error { return errors.Join(stand(w.peers, standing.Whole), agreeNearby(w.peers)) })
		w.await("all tables", time.Minute, func() error { return agreeFully(w.peers) })
	})
}

func TestMotionsArriveInAnyOrder(t *testing.T) {
	for _, sent := range []Motions{{}, {1, 2, 1 << 31}, {1<<32 - 1, 0, 7, 7}} {
		var got Motions
		packed, _ := sent.MarshalBinary()
		if err := got.UnmarshalBinary(packed); err != nil || fmt.Sprint(got) != fmt.Sprint(sent) {
			t.Errorf("%v arrive as %v, %v", sent, got, err)
		}
	}
	if new(Motions).UnmarshalBinary(make([]byte, standing.MaxMotions+1)) == nil || new(Motions).UnmarshalBinary([]byte{0x80}) == nil {
		t.Error("too many motions, or half of one, are accepted")
	}
}

func TestARefutationStaysNearItsMember(t *testing.T) {
	long.Test(t)
	simulate(t, 54, func(w *world) {
		w.rules.Wide = true
		w.prepared(4*distantRanks, 0)
		accused := w.peers[0]
		accused.mu.Lock()
		accused.incarnate()
		self, renewed := accused.self, accused.own.record.Incarnation
		accused.mu.Unlock()
		time.Sleep(time.Minute)
		for _, p := range w.peers[1:] {
			p.mu.Lock()
			e, rank := p.table.find(self.ID, self.Pos), p.table.rank(p.self.Pos, self.Pos)
			p.mu.Unlock()
			if has := e.Incarnation == renewed; rank < distantRanks/2 && !has || rank > distantRanks+1 && has {
				t.Fatalf("a table at rank %d has the new record: %t", rank, has)
			}
		}
	})
}
