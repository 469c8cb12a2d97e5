package search

import (
	"slices"

	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/wire"
)

// Advice takes a reader away from a term's replicas, and two contacts can agree on false advice. So it
// stands only until a third contact contradicts it.

// credibleRelays returns the relays' answers that may be merged. A quorum that rests on disputed advice is left
// out until two other pages bear it out, however late those are.
func (g *gather) credibleRelays() []pageAnswer {
	answers := g.Relayed()
	if !g.convince(answers) {
		return answers
	}
	others := g.unsuspected(answers)
	if g.convince(others) {
		return others
	}
	checks := g.ranked(g.unsuspected(g.Heard()))
	if slices.ContainsFunc(checks, g.hasMore) || len(checks) < witnesses {
		return others
	}
	return answers
}

func (g *gather) convince(answers []pageAnswer) bool { return g.Convincing(answers, len(answers)) }

func (g *gather) unsuspected(answers []pageAnswer) []pageAnswer {
	suspects := g.suspects()
	return without(answers, func(a pageAnswer) bool { return slices.Contains(suspects, a.From) })
}

// asOneVoice keeps two of the suspects among some relays, under one sponsor, so that they make no quorum for a later page either.
// The other relays of their sponsors count among them, or one contact would have two voices.
func asOneVoice(relays []recommendation, suspects []peerid.ID) (kept []recommendation) {
	n := 0
	for _, r := range relays {
		isSuspectBeside := func(other recommendation) bool {
			return other.sponsor == r.sponsor && slices.Contains(suspects, other.relay.ID)
		}
		if !slices.ContainsFunc(relays, isSuspectBeside) {
			kept = append(kept, r)
		} else if n++; n < ring.Quorum {
			kept = append(kept, recommendation{r.relay, r.role, suspects[0]})
		}
	}
	return kept
}

// hasMore reports whether a page knows of something that bears on the results and is not in the pool.
func (g *gather) hasMore(p rankedPage) bool {
	exhausted := p.floor == g.read.Low && len(p.Body.Handovers) == 0
	return g.marksResult(p.Body.Marks) != nil || !exhausted && g.matchesAbove(p.floor) < g.wanted
}

// suspects returns the contacts that advise relays, and the peers that only they name, if those
// contacts are at most two and another sees no call for any.
func (g *gather) suspects() (ids []peerid.ID) {
	var advisers int
	var undisputed lease.Set
	for _, route := range g.Routes() {
		advice := wire.DecodeNote[wire.Advice](route.Note)
		if advice.Relayed() {
			advisers, ids = advisers+1, append(ids, route.From.ID)
			for _, named := range slices.Concat(route.Peers, advice.Relays[:min(len(advice.Relays), hot.RelaysAdvised)]) {
				ids = append(ids, named.ID)
			}
		} else if !route.Local && !advice.Crowded {
			undisputed = append(undisputed, route.Peers...)
		}
	}
	if len(undisputed) == 0 || advisers > witnesses {
		return nil
	}
	return slices.DeleteFunc(ids, undisputed.Has)
}
