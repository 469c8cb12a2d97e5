package quorum

import "github.com/murmur-search/murmur/internal/base/ring"

// Hindrance says why a round has come to nothing so far. Its values are shown in receipts.
type Hindrance string

// A round has the first of these that applies.
const (
	NoRoute   Hindrance = "contacts"
	Swamped   Hindrance = "upload"
	Silence   Hindrance = "silence"
	NoLease   Hindrance = "leases"
	Divergent Hindrance = "disagreement"
)

// Hindrance reports false until the round is late.
func (r *Round[T]) Hindrance() (_ Hindrance, late bool) {
	if !r.staleAt.IsZero() {
		return "", false
	}
	if !r.roster.settled() {
		return NoRoute, true
	}
	replicas := func(which func(*Respondent[T]) bool) int {
		return Count(r.asked, func(p *Respondent[T]) bool { return which(p) && r.roster.vouchesFor(p.ID) })
	}
	serving := replicas(func(p *Respondent[T]) bool { return p.Answer != nil })
	declining := replicas(func(p *Respondent[T]) bool { return p.Answer == nil && p.declined })
	switch {
	case serving >= ring.Quorum:
		return Divergent, true
	case serving+declining >= ring.Quorum:
		return NoLease, true
	case r.Swamped():
		return Swamped, true
	}
	return Silence, true
}
