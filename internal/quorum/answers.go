package quorum

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
)

// Heard returns every answer, even those that do not count. Only what proves itself may be taken from them.
func (r *Round[T]) Heard() []Answer[T] {
	var answers []Answer[T]
	for _, p := range r.asked {
		if p.answer != nil {
			answers = append(answers, *p.answer)
		}
	}
	return answers
}

// Answers returns the replicas' answers that count towards a quorum, one for each peer. No single
// contact can vouch for a replica.
func (r *Round[T]) Answers() (answers []Answer[T]) {
	if r.premature() {
		return nil
	}
	for _, p := range r.asked {
		if p.answer == nil || p.sponsor != nil || slices.ContainsFunc(answers, p.gave) || r.outranked(p.target.ID) {
			continue
		}
		a := *p.answer
		if a.standby = !r.roster.vouchesFor(a.From); !a.standby || r.late && !r.overloaded() && r.roster.routed(a.From, overlay.RoutePeers) >= enoughPoints {
			answers = append(answers, a)
		}
	}
	return answers
}

// premature reports whether a third contact has yet to have its time to answer. Two quick liars and
// their accomplices could otherwise be done before any honest contact has been heard.
func (r *Round[T]) premature() bool {
	return r.routes != nil && time.Now().Before(r.roster.thirdDue())
}

// Routes returns those that have come so far.
func (r *Round[T]) Routes() []overlay.Route { return r.roster.routes }

// outranked reports whether a peer's contacts have skipped nearer ones that have yet to have their time to answer, or a quorum that serves.
func (r *Round[T]) outranked(id transport.ID) bool {
	if r.contestEnds.IsZero() {
		return false
	}
	nearer := r.roster.skipped(id)
	serving := Count(nearer, func(id transport.ID) bool {
		return slices.ContainsFunc(r.asked, func(p *respondent[T]) bool { return p.target.ID == id && p.sponsor == nil && p.answer != nil })
	})
	return len(nearer) > 0 && time.Now().Before(r.contestEnds) || len(nearer) >= ring.Quorum && serving >= ring.Quorum-1
}

// overloaded reports whether late replicas may be busy and not gone. Liars are never busy, so with
// the standbys they could then make a quorum that no honest replica is in.
func (r *Round[T]) overloaded() bool { return r.busy || r.client.Endpoint.Strained() }

// Swamped reports whether some peer that was asked is short of upload, or none has answered.
func (r *Round[T]) Swamped() bool {
	short := func(p *respondent[T]) bool { return r.client.Endpoint.Short(p.target.ID) }
	heard := func(p *respondent[T]) bool { return p.answer != nil || p.declined }
	return r.overloaded() || slices.ContainsFunc(r.asked, short) || !slices.ContainsFunc(r.asked, heard)
}

// Relayed returns the relays' answers, one for each peer. They never add up with the replicas'.
func (r *Round[T]) Relayed() (answers []Answer[T]) {
	if r.premature() {
		return nil
	}
	for _, p := range r.asked {
		if p.answer != nil && p.sponsor != nil && !slices.ContainsFunc(answers, p.gave) {
			a := *p.answer
			a.sponsor = *p.sponsor
			answers = append(answers, a)
		}
	}
	return answers
}

func (p *respondent[T]) gave(a Answer[T]) bool { return a.From == p.target.ID }

// Surprising reports whether each answer names a fellow that two contacts do not know there, and no more than
// a quorum are from peers that they do. The set has just changed, or these are bringing in accomplices.
func (r *Round[T]) Surprising(answers []Answer[T]) bool {
	unknown := func(p transport.Peer) bool { return r.roster.routed(p.ID, overlay.RoutePeers) < enoughPoints }
	known := 0
	for _, a := range answers {
		if a.Relay || !slices.ContainsFunc(a.Set, unknown) {
			return false
		}
		if !unknown(transport.Peer{ID: a.From}) {
			known++
		}
	}
	return known <= ring.Quorum
}

// Bare reports whether no more than a quorum of answers are from the five that the contacts name, or once
// a read is Late from those and their standbys. Three hostile replicas can bring in any number of others.
func (r *Round[T]) Bare(answers []Answer[T]) bool {
	holders := ring.Replicas
	if r.late {
		holders = overlay.RoutePeers
	}
	return Count(answers, func(a Answer[T]) bool { return r.roster.routed(a.From, holders) >= enoughPoints }) <= ring.Quorum
}

// AwaitsMore reports whether a read's replicas, or the standbys after them, have yet to have their time to answer.
func (r *Round[T]) AwaitsMore() bool {
	if !r.late || !r.Waiting() {
		return r.Waiting()
	}
	r.WakeAt(r.standbysDue)
	return time.Now().Before(r.standbysDue)
}

// Unable counts the replicas that have said that they do not serve, or whose answers are useless.
func (r *Round[T]) Unable(useless func(T) bool) int {
	return Count(r.asked, func(p *respondent[T]) bool {
		return p.sponsor == nil && (p.declined || p.answer != nil && useless(p.answer.Body)) && r.roster.vouchesFor(p.target.ID)
	})
}

// Convincing reports whether a reader may rely on a group, chosen out of so many answers from
// Answers or from Relayed. Liars can make their answers the ones that are chosen, so the group must
// be a quorum by itself. Two relays must be left without any one contact and its relays, and a standby
// makes up a bare quorum only if no answer is left out for it.
func (r *Round[T]) Convincing(group []Answer[T], outOf int) bool {
	if len(group) > 0 && group[0].Relay {
		return len(group) >= ring.Quorum && !slices.ContainsFunc(group, func(a Answer[T]) bool {
			independent := func(b Answer[T]) bool { return b.sponsor != a.sponsor && b.From != a.sponsor }
			return a.sponsor != r.client.Endpoint.ID() && Count(group, independent) < ring.Quorum-1
		})
	}
	needs := r.Needs()
	return len(group) > needs || len(group) == needs && (outOf == needs || !slices.ContainsFunc(group, func(a Answer[T]) bool { return a.standby }))
}

// Needs is the number of answers that a read needs: a quorum, or a majority of a smaller network.
func (r *Round[T]) Needs() int { return r.roster.needs() }

// Agreeing returns the largest group of selected answers whose peers name one set and are in it.
func Agreeing[T any](answers []Answer[T], which func(Answer[T]) bool) (largest []Answer[T]) {
	for _, first := range answers {
		var group []Answer[T]
		for _, a := range answers {
			if which(a) && a.Set.Has(a.From) && a.Set.Same(first.Set) {
				group = append(group, a)
			}
		}
		if len(group) > len(largest) {
			largest = group
		}
	}
	return largest
}

// Count returns the number of items that which selects.
func Count[T any](items []T, which func(T) bool) (n int) {
	for _, item := range items {
		if which(item) {
			n++
		}
	}
	return n
}
