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
	// downRetry is for a peer that has had no lease for a while.
	downRetry = 1500 * time.Millisecond
	// standbysAfter is when a round also asks the standbys, in case its routes are out of date.
	standbysAfter    = 400 * time.Millisecond
	minStandbysAfter = 100 * time.Millisecond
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
	// Repeat is set when the peer has already answered once.
	Repeat bool
}

// Ask sends one request. It is called on its own goroutine.
type Ask[T any] func(context.Context, Target) (wire.Reply[T], error)

// Answer is the latest reply of a peer that serves.
type Answer[T any] struct {
	From transport.ID
	Set  lease.Set
	At   time.Time
	Body T
	// Relay is set if a relay answered, not a replica.
	Relay bool
}

// Round is one request to a position's replicas. It follows routes and redirections, and repeats
// the request to peers that are not ready. One goroutine calls its methods, and Close at the end.
type Round[T any] struct {
	// Divert, if set, sees each route first. If it returns true, the route's replicas are not asked yet.
	Divert func(overlay.Route) bool
	// Standbys lets a read that is still waiting for replicas count the standbys too. They are asked
	// late, so that any honest replica that can answer has, and its page is merged with theirs.
	Standbys bool
	// Wake, if set, makes Next return once when it is closed.
	Wake <-chan struct{}

	ctx      context.Context
	cancel   context.CancelFunc
	calls    sync.WaitGroup
	client   *Client
	routes   <-chan overlay.Route
	ask      Ask[T]
	events   chan event[T]
	standbys *time.Timer
	alarm    <-chan time.Time

	// final is set when no request is to be repeated any more.
	final atomic.Bool

	roster roster
	// busy is set once a peer has said that it is overloaded, and diverted once a route was.
	busy, diverted bool
	// late is set once the standbys count.
	late  bool
	asked []*respondent[T]
}

type respondent[T any] struct {
	target Target
	set    lease.Set
	ask    Ask[T]
	// sponsor is the contact that recommended a relay; nil for a replica.
	sponsor *transport.ID
	waiting bool
	answer  *Answer[T]
}

type event[T any] struct {
	from  *respondent[T]
	reply wire.Reply[T]
	err   error
	// last says that the peer will not be asked again unless the round's owner wants it.
	last bool
}

// Start begins a round on the given routes, which lasts until ctx ends or Close.
func Start[T any](ctx context.Context, c *Client, routes <-chan overlay.Route, ask Ask[T]) *Round[T] {
	r := &Round[T]{client: c, routes: routes, ask: ask, events: make(chan event[T], ring.Replicas)}
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.standbys = time.NewTimer(max(standbysAfter, 4*c.Endpoint.TypicalRTT()))
	return r
}

// Close abandons the calls that are still out.
func (r *Round[T]) Close() {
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
	select {
	case <-r.ctx.Done():
		return false
	case route, open := <-r.routes:
		if !open {
			r.routes = nil
			r.roster.close()
			break
		}
		r.roster.addRoute(route)
		if r.Divert != nil && r.Divert(route) {
			r.diverted = true
		} else {
			if r.Standbys && len(r.roster.routes) == 1 {
				r.standbys.Reset(max(r.client.Endpoint.TypicalRTT()*3/2, minStandbysAfter))
			}
			r.askSet(fiveOf(route))
		}
	case e := <-r.events:
		r.receive(e)
	case <-r.standbys.C:
		if r.late = r.Standbys; r.diverted || !r.late && (len(r.roster.words) > 1 || r.busy) {
			break // the routes are not what is wrong
		}
		for _, route := range r.roster.routes {
			r.askSet(route.Peers[:min(len(route.Peers), ring.Replicas+2)])
		}
	case <-r.alarm:
	case <-r.Wake:
		r.Wake = nil
	}
	return true
}

// WakeAt makes Next return at t even if nothing else happens.
func (r *Round[T]) WakeAt(t time.Time) { r.alarm = time.After(time.Until(t)) }

func (r *Round[T]) receive(e event[T]) {
	from := e.from
	from.waiting = !e.last
	r.busy = r.busy || errors.Is(e.err, transport.ErrBusy)
	if e.err != nil {
		return
	}
	if n := len(e.reply.Set); n > 0 && n <= ring.Replicas {
		from.set = e.reply.Set
	}
	if from.sponsor == nil && (e.reply.Serving || len(e.reply.Set) > 0) && r.roster.addWord(from.target.ID, from.set) {
		r.askSet(from.set)
	}
	if e.reply.Serving {
		from.answer = &Answer[T]{From: from.target.ID, Set: from.set, At: time.Now(), Body: e.reply.Body, Relay: from.sponsor != nil}
	}
}

// askSet asks the members that have not been asked, with those caught lying last.
func (r *Round[T]) askSet(set lease.Set) {
	var named lease.Name
	for _, distrusted := range []bool{false, true} {
		for _, peer := range set {
			if r.wasAsked(peer, false) || r.client.Overlay.Distrusted(peer.ID) != distrusted {
				continue
			}
			if named == 0 {
				named = set.Name()
			}
			r.add(&respondent[T]{target: Target{Peer: peer, Named: named}, set: set, ask: r.ask})
		}
	}
}

// Undivert asks the replicas of all routes, past and to come.
func (r *Round[T]) Undivert() {
	r.Divert, r.diverted = nil, false
	for _, route := range r.roster.routes {
		r.askSet(fiveOf(route))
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
		p.target.Nth = Count(r.asked, func(before *respondent[T]) bool { return before.sponsor == nil })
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

// AgainOnce is Again without a pause, for the peers that have been asked only once. It reports whether there were any.
func (r *Round[T]) AgainOnce(which func(Answer[T]) bool) (repeated bool) {
	for _, p := range r.asked {
		if !p.target.Repeat && p.answer != nil && which(*p.answer) {
			p.target.Repeat, repeated = true, true
			r.call(p, 0)
		}
	}
	return repeated
}

func (r *Round[T]) call(p *respondent[T], pause time.Duration) {
	p.waiting = true
	target := p.target
	if len(p.set) > 0 && target.Repeat {
		target.Named = p.set.Name()
	}
	r.calls.Go(func() {
		for Sleep(r.ctx, pause) && (pause == 0 || !r.final.Load()) {
			reply, err := p.ask(r.ctx, target)
			if len(reply.Set) > 0 {
				target.Named = reply.Set.Name()
			}
			// There are other relays, but no other replicas.
			last := reply.Serving || p.sponsor != nil || err != nil && !errors.Is(err, transport.ErrBusy)
			select {
			case r.events <- event[T]{p, reply, err, last}:
			case <-r.ctx.Done():
			}
			if last {
				return
			}
			if pause = max(2*pause, firstRetry); err != nil {
				pause = max(pause, busyRetry)
			} else if reply.Down {
				pause = max(pause, downRetry)
			}
		}
	})
}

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

// Answers returns the answers that count towards a quorum, one for each peer: the replicas', or
// failing those the relays'. No single contact's word makes a quorum. It can vouch for no replica
// alone, and relays count only if two of them are left without any one contact's.
func (r *Round[T]) Answers() []Answer[T] {
	var replicas, relays []Answer[T]
	var sponsors []transport.ID
	for _, p := range r.asked {
		same := func(a Answer[T]) bool { return a.From == p.target.ID }
		switch {
		case p.answer == nil:
		case p.sponsor == nil && r.counts(p.target.ID) && !slices.ContainsFunc(replicas, same):
			replicas = append(replicas, *p.answer)
		case p.sponsor != nil && !slices.ContainsFunc(relays, same):
			relays, sponsors = append(relays, *p.answer), append(sponsors, *p.sponsor)
		}
	}
	dominates := func(sponsor transport.ID) bool {
		return sponsor != r.client.Endpoint.ID() && Count(sponsors, func(other transport.ID) bool { return other != sponsor }) < ring.Quorum-1
	}
	if len(relays) < ring.Quorum || slices.ContainsFunc(sponsors, dominates) || len(replicas) >= ring.Quorum {
		return replicas
	}
	return relays
}

func (r *Round[T]) counts(id transport.ID) bool {
	return r.roster.vouchesFor(id) || r.late && r.roster.routed(id, ring.Replicas+2) >= enoughPoints
}

// Waiting reports whether a peer that was asked may still answer.
func (r *Round[T]) Waiting() bool {
	return slices.ContainsFunc(r.asked, func(p *respondent[T]) bool { return p.waiting })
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
