// Package quorum asks the replicas of a position, and decides whose answers count.
package quorum

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// firstRetry is the pause before asking again a peer that has no lease. It doubles. A busy
	// peer gets longer, or the retries would keep it busy.
	firstRetry = 120 * time.Millisecond
	busyRetry  = 500 * time.Millisecond
	// downRetry is for a peer that has had no lease for a while, or that neither the first route nor its own table makes a replica.
	downRetry = 1500 * time.Millisecond
	// standbysAfter is when a round also asks the standbys, in case its routes are out of date.
	standbysAfter = 400 * time.Millisecond
	// minLate is the least time that a read gives the replicas before the standbys count.
	minLate = 100 * time.Millisecond
	// maxAsked bounds the peers that lying routes can make a round contact.
	maxAsked = 32
)

// Target is a peer to be asked.
type Target struct {
	transport.Peer
	// Named is the set that it was found in.
	Named lease.Name
	// Nth counts the replicas that were asked before it.
	Nth int
	// Standby is set if a read asks the peer as one. Those are left out of Nth.
	Standby bool
	// Repeat is set when the peer has already answered once.
	Repeat bool
}

// Ask sends one request. It is called on its own goroutine.
type Ask[T any] func(context.Context, Target) (wire.Reply[T], error)

// Answer is the latest reply of a peer that serves.
type Answer[T any] struct {
	From transport.ID
	Set  lease.Set
	// Asked is when the request left, and At when the reply came.
	Asked, At time.Time
	Body      T
	// Relay is set if a relay answered, not a replica, and Repeat if this is not its first answer.
	Relay, Repeat bool

	// sponsor recommended the relay, and standby is set if the peer counts only as one.
	sponsor transport.ID
	standby bool
}

// Round is one request to a position's replicas. It follows routes and redirections, and repeats
// the request to peers that are not ready. One goroutine calls its methods, and Close at the end.
type Round[T any] struct {
	// Divert, if set, sees each route first. If it returns true, the route's replicas are not asked yet.
	Divert func(overlay.Route) bool
	// Standbys lets a read that is still waiting for replicas count the standbys too. They count
	// only once it is Late, so that an honest replica that can answer has, and is merged with them.
	Standbys bool

	ctx      context.Context
	cancel   context.CancelFunc
	calls    sync.WaitGroup
	client   *Client
	routes   <-chan overlay.Route
	ask      Ask[T]
	events   chan event[T]
	standbys *time.Timer
	// alarm goes off at the first of alarms.
	alarm  <-chan time.Time
	alarms []time.Time

	// final is set when no request is to be repeated any more.
	final atomic.Bool

	roster roster
	// followed are the routes that were not diverted.
	followed []overlay.Route
	// contestEnds is set once the routes disagree about who is nearest. By then the nearer peers should have answered.
	contestEnds time.Time
	// busy is set once a peer has said that it is overloaded.
	busy bool
	// wide is set once the standbys are to be asked, and late once they count.
	wide, late bool
	// standbysDue is when those that were asked at that moment are late in turn.
	standbysDue time.Time
	asked       []*respondent[T]
}

type respondent[T any] struct {
	target Target
	set    lease.Set
	ask    Ask[T]
	// sponsor is the contact that recommended a relay; nil for a replica.
	sponsor *transport.ID
	// declined is set while its latest reply is that it does not serve.
	waiting, declined bool
	answer            *Answer[T]
}

type event[T any] struct {
	from  *respondent[T]
	asked time.Time
	reply wire.Reply[T]
	err   error
	// last says that the peer will not be asked again unless the round's owner wants it.
	last bool
}

// Start begins a round on the given routes, which lasts until ctx ends or Close.
func Start[T any](ctx context.Context, c *Client, routes <-chan overlay.Route, ask Ask[T]) *Round[T] {
	r := &Round[T]{client: c, routes: routes, ask: ask, events: make(chan event[T], ring.Replicas)}
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.standbys = time.NewTimer(r.timeToAnswer())
	return r
}

// timeToAnswer is how long nearly all replicas take. Reads are quick, and other requests may need lookups and a sync.
func (r *Round[T]) timeToAnswer() time.Duration {
	if r.Standbys {
		return max(r.client.Endpoint.LateRTT(), minLate)
	}
	return max(standbysAfter, 4*r.client.Endpoint.TypicalRTT())
}

// Close abandons the calls that are still out.
func (r *Round[T]) Close() {
	r.noteGrievances()
	r.cancel()
	r.standbys.Stop()
	r.calls.Wait()
}

// Linger lets the requests that are out run on, but starts no more.
func (r *Round[T]) Linger() {
	r.final.Store(true)
	r.standbys.Stop()
	r.Divert, r.routes = nil, nil
}

// Next waits for something to happen, and reports false once the round's time is up.
func (r *Round[T]) Next() bool {
	if r.ctx.Err() != nil {
		return false // or answers that have queued up would still be worked through
	}
	select {
	case <-r.ctx.Done():
		return false
	case route, open := <-r.routes:
		if !open {
			r.routes = nil
			r.roster.close()
			break
		}
		if r.roster.addRoute(route); r.contestEnds.IsZero() && r.roster.contested() {
			r.contestEnds = time.Now().Add(r.timeToAnswer())
			r.WakeAt(r.contestEnds)
		}
		if r.Divert == nil || !r.Divert(route) {
			r.follow(route)
		}
	case e := <-r.events:
		r.receive(e)
	case <-r.standbys.C:
		// Peers that answer or are busy show that the routes are not what is wrong.
		stale := len(r.roster.words) <= 1 && !r.busy
		r.standbysDue = time.Now().Add(r.timeToAnswer())
		if r.late = r.Standbys && len(r.followed) > 0; r.late && !r.overloaded() || stale && (r.late || !r.Standbys) {
			r.askStandbys()
		}
	case <-r.alarm:
		if r.alarms = r.alarms[1:]; len(r.alarms) > 0 {
			r.alarm = time.After(time.Until(r.alarms[0]))
		}
	}
	return true
}

// WakeAt makes Next return at t even if nothing else happens.
func (r *Round[T]) WakeAt(t time.Time) {
	i, set := slices.BinarySearchFunc(r.alarms, t, time.Time.Compare)
	if set {
		return
	}
	if r.alarms = slices.Insert(r.alarms, i, t); i == 0 {
		r.alarm = time.After(time.Until(t))
	}
}

// Late reports whether a read has waited as long for the replicas as nearly all peers take.
func (r *Round[T]) Late() bool { return r.late }

// Widen asks the standbys without waiting until it is Late.
func (r *Round[T]) Widen() {
	if !r.wide {
		r.wide = true
		r.askStandbys()
	}
}

func (r *Round[T]) follow(route overlay.Route) {
	if len(route.Peers) == 0 {
		return
	}
	if r.Standbys && len(r.followed) == 0 {
		r.standbys.Reset(r.timeToAnswer())
	}
	r.followed = append(r.followed, route)
	r.askSet(fiveOf(route), false)
	if r.wide || r.late && !r.overloaded() {
		r.askStandbys()
	}
}

func (r *Round[T]) askStandbys() {
	for _, route := range r.followed {
		r.askSet(route.Peers[:min(len(route.Peers), overlay.RoutePeers)], r.Standbys)
	}
}

func (r *Round[T]) receive(e event[T]) {
	from := e.from
	from.waiting = !e.last
	r.busy = r.busy || errors.Is(e.err, transport.ErrBusy)
	if e.err != nil {
		return
	}
	from.declined = !e.reply.Serving
	if n := len(e.reply.Set); n > 0 && n <= ring.Replicas {
		from.set = e.reply.Set
	}
	if from.sponsor == nil && (e.reply.Serving || len(e.reply.Set) > 0) && r.roster.addWord(from.target.ID, from.set) {
		r.askSet(from.set, false)
	}
	if e.reply.Serving {
		from.answer = &Answer[T]{From: from.target.ID, Set: from.set, Asked: e.asked, At: time.Now(), Body: e.reply.Body, Relay: from.sponsor != nil, Repeat: from.answer != nil}
		if r.premature() {
			r.WakeAt(r.roster.thirdDue())
		}
	}
}

// askSet asks the members that have not been asked, with those caught lying last.
func (r *Round[T]) askSet(set lease.Set, standbys bool) {
	var named lease.Name
	believed := set
	if standbys {
		believed = set[:min(len(set), ring.Replicas)] // or each would list the five, to set us right
	}
	for _, distrusted := range []bool{false, true} {
		for _, peer := range set {
			if r.wasAsked(peer, false) || r.client.Overlay.Distrusted(peer.ID) != distrusted {
				continue
			}
			if named == 0 {
				named = believed.Name()
			}
			r.add(&respondent[T]{target: Target{Peer: peer, Named: named, Standby: standbys}, set: believed, ask: r.ask})
		}
	}
}

// Undivert asks the replicas of all routes, past and to come.
func (r *Round[T]) Undivert() {
	if r.Divert == nil {
		return
	}
	r.Divert, r.followed = nil, nil
	for _, route := range r.roster.routes {
		r.follow(route)
	}
}

// AskRelay asks a relay that sponsor recommended, and reports false if it has been asked or has lied before.
func (r *Round[T]) AskRelay(relay transport.Peer, sponsor transport.ID, ask Ask[T]) bool {
	before := len(r.asked)
	if !r.wasAsked(relay, true) && !r.client.Overlay.Distrusted(relay.ID) {
		r.add(&respondent[T]{target: Target{Peer: relay}, sponsor: &sponsor, ask: ask})
	}
	return len(r.asked) > before
}

// Asked is the number of peers asked so far.
func (r *Round[T]) Asked() int { return len(r.asked) }

func (r *Round[T]) wasAsked(peer transport.Peer, asRelay bool) bool {
	return slices.ContainsFunc(r.asked, func(p *respondent[T]) bool { return p.target.Peer == peer && (p.sponsor != nil) == asRelay })
}

func (r *Round[T]) add(p *respondent[T]) {
	if len(r.asked) < maxAsked && !r.final.Load() {
		p.target.Nth = Count(r.asked, func(before *respondent[T]) bool { return before.sponsor == nil && !before.target.Standby })
		r.asked = append(r.asked, p)
		r.call(p, 0)
	}
}

// Again repeats the request, after a pause, to each peer whose answer which selects.
func (r *Round[T]) Again(pause time.Duration, which func(Answer[T]) bool) {
	for _, p := range r.asked {
		if !p.waiting && p.answer != nil && which(*p.answer) {
			p.target.Repeat = true
			r.call(p, pause)
		}
	}
}

// AgainOnce repeats the request at once to the peer behind an answer, unless it has been asked twice.
func (r *Round[T]) AgainOnce(a Answer[T]) (repeated bool) {
	for _, p := range r.asked {
		if p.answer != nil && p.answer.From == a.From && p.answer.Relay == a.Relay && !p.target.Repeat {
			p.target.Repeat = true
			r.call(p, 0)
			return true
		}
	}
	return false
}

func (r *Round[T]) call(p *respondent[T], pause time.Duration) {
	p.waiting = true
	target := p.target
	if len(p.set) > 0 && target.Repeat {
		target.Named = p.set.Name()
	}
	r.calls.Go(func() {
		for Sleep(r.ctx, pause) && (pause == 0 || !r.final.Load()) {
			asked := time.Now()
			reply, err := p.ask(r.ctx, target)
			if len(reply.Set) > 0 {
				target.Named = reply.Set.Name()
			}
			// There are other relays, but no other replicas.
			last := reply.Serving || p.sponsor != nil || err != nil && !errors.Is(err, transport.ErrBusy)
			select {
			case r.events <- event[T]{p, asked, reply, err, last}:
			case <-r.ctx.Done():
			}
			if last {
				return
			}
			if pause = max(2*pause, firstRetry); err != nil {
				pause = max(pause, busyRetry)
			} else if reply.Down || !r.Standbys && target.Nth >= ring.Replicas && len(reply.Set) > 0 && !reply.Set.Has(target.ID) {
				pause = max(pause, downRetry)
			}
		}
	})
}

// Waiting reports whether a peer that was asked may still answer.
func (r *Round[T]) Waiting() bool {
	return slices.ContainsFunc(r.asked, func(p *respondent[T]) bool { return p.waiting })
}

// Sleep waits for d, and reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
