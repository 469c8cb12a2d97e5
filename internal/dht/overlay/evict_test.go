package overlay

import (
	"slices"
	"testing"
)

// The member has missed the votes, as it does if it holds their voters for liars. So it must find them in a pull.
func TestAMemberLearnsOfAnEvictionThatCrossedItsAnswer(t *testing.T) {
	simulate(t, 1, func(w *world) {
		w.prepared(12, 0)
		stalled, judge := w.peers[0], w.peers[1]
		judge.mu.Lock()
		e := judge.table.at(judge.Place(stalled.peer()))
		verdict := Fact{Record: e.Record}
		for _, voter := range w.peers[1 : 1+maxVotes] {
			verdict.Votes = append(verdict.Votes, SignVote(judge.network, voter.key, e.Record))
		}
		e.silent = true
		judge.takeVotes(verdict)
		judge.mu.Unlock()
		judge.probed(e, true)

		pull := Exchange{Span: Span{Parts: 1}, Limit: 1}
		pulled, err := ExchangeMethod.Call(w.t.Context(), stalled.endpoint, judge.peer(), pull)
		evicts := func(f Fact) bool { return f.Record == e.Record && f.Evicted && len(f.Votes) == maxVotes }
		if !slices.ContainsFunc(pulled.Facts, evicts) && !judge.Neighbours(stalled.peer()) {
			w.t.Errorf("its pull brings %d facts, and no votes: %v", len(pulled.Facts), err)
		}
	})
}
