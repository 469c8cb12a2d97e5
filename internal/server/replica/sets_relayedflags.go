package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Restorers visit only the replicas, and may then be away for long. So polls name the restorers that a replica awaits,
// and a holder awaits what three replicas do. Once it serves as a replica it keeps that until it hears from the
// restorer itself, or its promise lapses. It takes no more from its fellows then, so no flag can keep itself alive.

// polledRestorers are those that a replica awaited at some time.
type polledRestorers struct {
	all []wire.Restorer
	at  time.Time
}

// restorersOn returns what to say in a poll. If a restorer's spans are too many, neighbours are joined.
func (r *Replica) restorersOn(asked spans) (said []wire.Restorer) {
	a := &r.visits.awaited
	if a.isEmpty() {
		return nil
	}
	last := a.polled.Load()
	if last == nil || time.Since(last.at) >= beat {
		r.excuseAbsent()
		replicaOf := r.table.Load().spansWhere(func(s *stretch) bool { return s.rank < ring.Replicas })
		last = &polledRestorers{a.restorersIn(a.within(span{Hi: math.MaxUint64}).within(replicaOf)), time.Now()}
		a.polled.Store(last)
	}
	for _, restorer := range last.all {
		within := slices.DeleteFunc(slices.Clone(restorer.Where), func(s span) bool { return !asked.overlaps(s) })
		restorer.Where = nil
		for joined := range slices.Chunk(within, len(within)/wire.MaxLacking+1) {
			restorer.Where = append(restorer.Where, span{Lo: joined[0].Lo, Hi: joined[len(joined)-1].Hi})
		}
		if len(within) > 0 && len(said) < wire.MaxRestorers {
			said = append(said, restorer)
		}
	}
	return said
}

// hearOfRestorers takes in a partner's report. It needs mu.
func (r *Replica) hearOfRestorers() {
	a, said := &r.visits.awaited, map[peerid.Peer]map[peerid.ID]wire.Restorer{}
	for _, member := range a.relayed() {
		said[member] = map[peerid.ID]wire.Restorer{}
	}
	for id, p := range r.partners {
		for _, restorer := range p.restorers {
			if said[restorer.Member] == nil {
				said[restorer.Member] = map[peerid.ID]wire.Restorer{}
			}
			if p.member {
				said[restorer.Member][id] = restorer
			}
		}
	}
	for member, by := range said {
		t, agreed := r.table.Load(), agreeOn(member, by)
		kept := t.spansWhere(func(s *stretch) bool { return s.rank < ring.Replicas })
		open := t.spansWhere(func(s *stretch) bool { return s.rank >= ring.Replicas || s.AsOf == 0 })
		agreed.Where = open.within(agreed.Where)
		if a.relay(agreed, kept) {
			stranger := r.presenceOf(member) == wire.Stranger
			a.amend(member.ID, func(p *promise) { p.Vouched = stranger })
			r.workers.TryGo(func() { r.keepPromise(member.ID) })
		}
	}
}

// agreeOn returns what a quorum of some replicas say of a restorer.
func agreeOn(member peerid.Peer, by map[peerid.ID]wire.Restorer) wire.Restorer {
	agreed, backers := wire.Restorer{Member: member}, map[peerid.Peer]int{}
	var claims, listed []claim[peerid.ID]
	for id, said := range by {
		claims = append(claims, claim[peerid.ID]{said.Where, []peerid.ID{id}})
		listed = append(listed, claim[peerid.ID]{said.Listed, []peerid.ID{id}})
		for i, signer := range said.Signers {
			if slices.Index(said.Signers, signer) < i {
				continue
			}
			if backers[signer]++; backers[signer] == ring.Quorum {
				agreed.Signers = append(agreed.Signers, signer)
			}
		}
	}
	agreed.Where, agreed.Listed = claimedByQuorum(claims), claimedByQuorum(listed)
	return agreed
}

// claim is some spans, and those who speak for them.
type claim[Voice comparable] struct {
	where  []span
	voices []Voice
}

// claimedByQuorum returns the positions for which three different voices speak.
func claimedByQuorum[Voice comparable](claims []claim[Voice]) (claimed spans) {
	type edge struct {
		at     ring.Position
		step   int
		voices []Voice
	}
	var edges []edge
	for _, c := range claims {
		for _, s := range c.where {
			if s.Lo <= s.Hi {
				edges = append(edges, edge{s.Lo, 1, c.voices}, edge{s.Hi, -1, c.voices})
			}
		}
	}
	// A span includes its end, so at one position all begin before any ends.
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(cmp.Compare(a.at, b.at), b.step-a.step) })
	speaking := map[Voice]int{}
	for _, e := range edges {
		wasQuorum := len(speaking) >= ring.Quorum
		for _, voice := range e.voices {
			if speaking[voice] += e.step; speaking[voice] == 0 {
				delete(speaking, voice)
			}
		}
		if wasQuorum {
			claimed[len(claimed)-1].Hi = e.at
		} else if len(speaking) >= ring.Quorum {
			claimed = append(claimed, span{Lo: e.at, Hi: e.at})
		}
	}
	return claimed
}
