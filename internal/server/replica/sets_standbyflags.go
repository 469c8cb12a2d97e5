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

// Restorers visit only the replicas, and two standbys beside two stand-ins would outvote the rest of those.
// So polls say what a replica awaits, and a standby flags what three do.

// awaitedSpans is all that a replica awaited at some time.
type awaitedSpans struct {
	all spans
	at  time.Time
}

// awaitedOn returns what to say in a poll. If the spans are too many, neighbours are joined.
func (r *Replica) awaitedOn(asked spans) (said spans) {
	a := &r.visits.awaited
	if a.isEmpty() {
		return nil
	}
	last := a.polled.Load()
	if last == nil || time.Since(last.at) >= beat {
		last = &awaitedSpans{r.allAwaited(), time.Now()}
		a.polled.Store(last)
	}
	within := slices.DeleteFunc(slices.Clone(last.all), func(s span) bool { return !asked.overlaps(s) })
	for joined := range slices.Chunk(within, len(within)/wire.MaxLacking+1) {
		said = append(said, span{Lo: joined[0].Lo, Hi: joined[len(joined)-1].Hi})
	}
	return said
}

func (r *Replica) allAwaited() spans {
	r.excuseAbsent()
	a := &r.visits.awaited
	all := a.within(span{Hi: math.MaxUint64})
	for _, home := range a.homesOf(r.hasLost) {
		if r.standInForLost(a.restorersAt(home.Lo), home.Lo) {
			all = all.plus(home)
		}
	}
	return all
}

// hearAwaited takes in a partner's report. It needs mu.
func (r *Replica) hearAwaited() {
	a := &r.visits.awaited
	var claims []claim[peerid.ID]
	for id, p := range r.partners {
		if p.member && len(p.awaited) > 0 {
			claims = append(claims, claim[peerid.ID]{p.awaited, []peerid.ID{id}})
		}
	}
	if len(claims) < ring.Quorum {
		a.byReplicas.Store(nil)
	} else {
		a.byReplicas.Store(new(claimedByQuorum(claims)))
	}
}

// standsByForAwaited reports whether this peer is a standby of a position that its replicas flag.
func (r *Replica) standsByForAwaited(at ring.Position) bool {
	said := r.visits.awaited.byReplicas.Load()
	if said == nil || !said.overlaps(span{Lo: at, Hi: at}) {
		return false
	}
	s := r.table.Load().at(at)
	return s != nil && s.rank >= ring.Replicas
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
