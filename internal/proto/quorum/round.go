package quorum

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
)

// Round drives a canvass that follows every route. One goroutine calls its methods, and Close at the end.
type Round[T any] struct {
	Canvass[T]
	// Divert, if set, sees each route first. If it returns true, the route's replicas are not asked.
	Divert func(overlay.Route) bool

	driver *Driver[T]
	// staleAt is when the standbys are asked too, if the routes seem out of date.
	staleAt time.Time
	stop    context.CancelFunc
}

// Start begins a round on the given routes, which lasts until ctx ends or Close.
func Start[T any](ctx context.Context, c *Client, routes <-chan overlay.Route, ask Ask[T]) *Round[T] {
	driver, first := Drive(ctx, c, routes, ask)
	r := &Round[T]{driver: driver, stop: func() {}}
	r.Step(first)
	r.staleAt = r.Now.Add(r.TimeToAnswer())
	r.WakeAt(r.staleAt)
	return r
}

// Next waits for something to happen, and reports false once the round's time is up.
func (r *Round[T]) Next() bool {
	if r.final {
		r.driver.routes, r.lookupOver = nil, true
	} else {
		r.renew()
	}
	e, ok := r.driver.Do(r.Actions())
	if !ok {
		return false
	}
	if r.Step(e); e.Route != nil && (r.Divert == nil || !r.Divert(*e.Route)) {
		r.Follow(*e.Route)
	}
	if !r.staleAt.IsZero() && r.Due(r.staleAt) {
		if r.staleAt = (time.Time{}); r.Stale() {
			r.AskStandbys()
		}
	}
	return true
}

// Answers returns those of the tally that have not outlived AnswerLife.
func (r *Round[T]) Answers() []Answer[T] { return slices.DeleteFunc(r.Tally.Answers(), r.lapsed) }

func (r *Round[T]) lapsed(a Answer[T]) bool { return r.Now.Sub(a.Asked) > AnswerLife }

// renew asks again for lapsed answers, but not before they could make a quorum, or each would lapse in its turn.
func (r *Round[T]) renew() {
	hasLapsed := func(p *Respondent[T]) bool { return p.Answer != nil && r.lapsed(*p.Answer) }
	if slices.ContainsFunc(r.asked, hasLapsed) && len(r.Tally.Answers()) >= r.Needs() {
		r.Again(0, r.lapsed)
	}
}

// Close abandons the calls that are still out.
func (r *Round[T]) Close() {
	r.noteGrievances()
	r.stop()
	r.driver.Close()
}

// AwaitsMore reports whether some peer has yet to answer, and is not late. If so, it asks for an event when it will be.
func (r *Round[T]) AwaitsMore() bool { return r.awaitsFor(r.TimeToAnswer()) }

func (r *Round[T]) awaitsFor(patience time.Duration) bool {
	return slices.ContainsFunc(r.asked, func(p *Respondent[T]) bool {
		return p.Waiting && p.Answer == nil && !r.Due(p.Since.Add(patience))
	})
}

// Undisputed returns the replicas if the lookup has had all the voices that it wanted, and each named the same five.
func (r *Round[T]) Undisputed() lease.Set {
	routes := r.Routes()
	if len(routes) == 0 || !routes[0].Local && len(routes) < overlay.Voices(routes[0].Arc, float64(r.Link.Members)) {
		return nil
	}
	five := fiveOf(routes[0])
	for _, replica := range five {
		if Count(routes, naming(replica.ID, ring.Replicas)) < len(routes) {
			return nil
		}
	}
	return five
}

// IsSpent reports whether the lookup is over, and nobody may still answer.
func (r *Round[T]) IsSpent() bool { return r.lookupOver && !r.Waiting() }

// Expired reports whether the round has run out of time.
func (r *Round[T]) Expired() bool {
	return errors.Is(context.Cause(r.driver.ctx), context.DeadlineExceeded)
}

// Unserving returns the replicas that were asked and have not served.
func (r *Round[T]) Unserving() (replicas []peerid.ID) {
	for _, p := range r.asked {
		if p.Answer == nil && r.roster.vouchesFor(p.ID) {
			replicas = append(replicas, p.ID)
		}
	}
	return replicas
}

// Unheard reports whether nobody has answered.
func (r *Round[T]) Unheard() bool {
	return Count(r.asked, func(p *Respondent[T]) bool { return p.Answer != nil || p.declined }) == 0
}

// HeardOthers reports whether a peer other than this one has answered.
func (r *Round[T]) HeardOthers() bool {
	answered := func(p *Respondent[T]) bool { return p.ID != r.Link.Self && (p.Answer != nil || p.declined) }
	return Count(r.asked, answered) > 0
}

// Swamped reports whether some peer that was asked is short of upload. A bare refusal does not show that. A quorum without leases is reason
// enough for a failure, or peers that were banned could still make writers wait by pleading.
func (r *Round[T]) Swamped() bool {
	short := func(p *Respondent[T]) bool { return r.driver.client.Endpoint.Short(p.ID) }
	declined := func(p *Respondent[T]) bool { return p.declined && r.roster.vouchesFor(p.ID) }
	return (r.Link.Strained || Count(r.asked, short) > 0) && Count(r.asked, declined) < ring.Quorum
}
