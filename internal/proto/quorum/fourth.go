package quorum

import (
	"slices"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
)

// Three liars meet by chance in any large network. Where there are standbys, two crashes still leave four
// holders and four contacts, so there a reader calls nothing whole on the word of fewer.
// While neither standby has a copy yet, two crashes therefore cost a flag.

// hasStandbys goes by the reader's own estimate too, which no short route can lower.
func (r *roster) hasStandbys() bool {
	namesOne := func(route overlay.Route) bool { return len(route.Peers) > ring.Replicas }
	return r.members > ring.Replicas || r.enough(namesOne)
}

// confirms is enough, for a word that a whole answer rests on.
func (r *roster) confirms(which func(overlay.Route) bool) bool {
	isOwn := func(route overlay.Route) bool { return route.Local && which(route) }
	hasFourth := Count(r.routes, which) >= ring.Confirming || slices.ContainsFunc(r.routes, isOwn)
	return r.enough(which) && (hasFourth || !r.hasStandbys())
}

// Confirmed reports whether so many holders have given some answers, by so many contacts' word, that one is honest
// even beside three liars. A network without standbys has nobody to confirm a quorum, and asks for no more.
func (t *Tally[T]) Confirmed(group []Answer[T]) bool {
	return !t.roster.hasStandbys() || t.roster.confirms(func(route overlay.Route) bool {
		return Count(group, func(a Answer[T]) bool { return naming(a.From, overlay.RoutePeers)(route) }) >= ring.Confirming
	})
}

// NeedsToConfirm is Needs, for a word that whole answers will rest on.
func (t *Tally[T]) NeedsToConfirm() int {
	if t.roster.hasStandbys() {
		return ring.Confirming
	}
	return t.Needs()
}

// NeedsStandbys reports whether so many replicas have failed or lied that the others can confirm nothing.
func (t *Tally[T]) NeedsStandbys() bool {
	isLost := func(p *Respondent[T]) bool {
		return p.isReplica() && p.Answer == nil && (!p.Waiting || t.Link.Distrusted(p.ID))
	}
	return ring.Replicas-Count(t.asked, isLost) < t.NeedsToConfirm()
}

// LookingUp reports whether more routes may come.
func (t *Tally[T]) LookingUp() bool { return !t.lookupOver }
