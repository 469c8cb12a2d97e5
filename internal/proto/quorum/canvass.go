// Package quorum asks the replicas of a position, and decides whose answers count.
//
// A Tally says whose answers count, and a Canvass, which holds one, whom to ask. Both are pure: a Driver
// makes the calls and brings the events. A Round joins the two for callers that only write.
package quorum

import (
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// firstRetry is the pause before asking again a peer that has no lease. It doubles. A busy
	// peer gets longer, or the retries would keep it busy.
	firstRetry = 120 * time.Millisecond
	busyRetry  = 500 * time.Millisecond
	// downRetry is for a peer that has had no lease for a while, or that neither the first route nor its own table makes a replica.
	downRetry = 1500 * time.Millisecond
	// maxAsked bounds the peers that lying routes can make a round contact.
	maxAsked = 32
)

// Event is a route, the end of the lookup, the result of a call, or else only the passing of time.
type Event[T any] struct {
	At   time.Time
	Link Link

	Route      *overlay.Route
	LookupOver bool
	Result     *Result[T]
}

// Result is how a call ended.
type Result[T any] struct {
	To    Target
	Reply wire.Reply[T]
	Err   error
}

// Actions are the calls to make now, and when the next event is due if nothing happens before.
type Actions struct {
	Calls []Target
	Wake  time.Time
}

// Target is a peer to be asked.
type Target struct {
	peerid.Peer
	Role wire.Role
	// Named is the set that it was found in, and Rank its place there.
	Named lease.Name
	Rank  int
	// Nth counts the replicas that were asked before it.
	Nth int
	// Standby is set if a read asks the peer as one. Those are left out of Nth.
	Standby bool
	// Aside is set if it is asked about a relay's page. The set that it names is then not followed.
	Aside bool
	// Records asks a read for more than references.
	Records bool
	// Repeat is set when the peer has already answered once.
	Repeat bool
	// Insists asks a read's holder for its page, though it has just declined or refused.
	Insists bool
	// FirstTried, if set, is when a writer began the first of its rounds for the request.
	FirstTried time.Time

	// ByLetter says that a contact may have asked for us. We ask too, After a pause.
	ByLetter bool
	After    time.Duration

	// Sent is when the request left.
	Sent time.Time
	// Via, if set, is the fellow that is to deliver it.
	Via peerid.Peer
}

// IsAppeal reports whether the request goes through a fellow.
func (to Target) IsAppeal() bool { return to.Via.Addr.IsValid() }

// Canvass is one request to a position's replicas, or to relays in their place. It follows
// the sets that replicas name, and repeats the request to those that are not ready.
type Canvass[T any] struct {
	Tally[T]
	probing[T]
	// Records is set for a read, and picks the replicas that are asked for them.
	Records func(Target) bool

	followed []overlay.Route
	calls    []Target
	alarms   []time.Time
	// awaited are the times that Due has been asked about since the last event.
	awaited []time.Time
	// final is set when no request is to be repeated any more.
	final bool
}

// Step takes in an event. Its route is weighed, and left to the caller to follow.
func (c *Canvass[T]) Step(e Event[T]) {
	c.Now, c.Link, c.roster.members = e.At, e.Link, e.Link.Members
	c.alarms = slices.DeleteFunc(c.alarms, func(t time.Time) bool { return !t.After(c.Now) })
	c.awaited = c.awaited[:0]
	switch {
	case e.Route != nil:
		if len(c.roster.routes) < ring.Quorum {
			c.voicesDue = c.Now.Add(2 * c.TimeToAnswer()) // which leaves time to replace a silent one
		}
		if c.roster.addRoute(*e.Route); c.contestEnds.IsZero() && c.roster.contested() {
			c.contestEnds = c.Now.Add(c.TimeToAnswer())
			c.WakeAt(c.contestEnds)
		}
	case e.LookupOver:
		c.lookupOver = true
	case e.Result != nil:
		c.receive(e.Result)
	}
	if c.lookupOver {
		c.roster.close()
	}
	c.askAgain()
	for _, p := range c.asked {
		if p.Answer != nil && !p.isRelay() && !c.near(p) {
			c.Due(c.voicesDue)
		}
	}
}

// Actions returns what has been decided since it was last called.
func (c *Canvass[T]) Actions() Actions {
	a := Actions{Calls: c.calls}
	c.calls = nil
	if times := slices.Concat(c.alarms, c.awaited); len(times) > 0 {
		a.Wake = slices.MinFunc(times, time.Time.Compare)
	}
	return a
}

// WakeAt asks for an event at t.
func (c *Canvass[T]) WakeAt(t time.Time) { c.alarms = append(c.alarms, t) }

// Due reports whether t has come. If not, the next event comes no later, and the caller then asks again.
// It leaves no alarm, since a time that follows a draining queue differs at every event.
func (c *Canvass[T]) Due(t time.Time) bool {
	if c.Now.Before(t) {
		c.awaited = append(c.awaited, t)
		return false
	}
	return true
}

// TimeToAnswer is how long nearly all replicas take. Reads are quick, and other requests may need lookups and a sync.
func (c *Canvass[T]) TimeToAnswer() time.Duration {
	const minRead, minWrite = 100 * time.Millisecond, 400 * time.Millisecond
	if c.Records != nil {
		return max(c.Link.Late, minRead)
	}
	return max(minWrite, 4*c.Link.Typical)
}

// Follow asks the replicas that a route names.
func (c *Canvass[T]) Follow(route overlay.Route) {
	if len(route.Peers) == 0 {
		return
	}
	unasked := Count(fiveOf(route), func(p peerid.Peer) bool { return c.find(Target{Peer: p}) == nil })
	if c.Records != nil && (c.lateAt.IsZero() || unasked >= ring.Quorum) {
		c.followedAt, c.lateAt = c.Now, c.Now.Add(c.TimeToAnswer())
		c.WakeAt(c.lateAt)
	}
	c.followed = append(c.followed, route)
	c.askSet(fiveOf(route), false)
}

// AskStandbys asks those of the routes that have been followed.
func (c *Canvass[T]) AskStandbys() {
	for _, route := range c.followed {
		c.askSet(route.Peers[:min(len(route.Peers), overlay.RoutePeers)], c.Records != nil)
	}
}

// AskRelay asks a relay, unless it has been asked or has lied before.
func (c *Canvass[T]) AskRelay(to Target) {
	if c.find(to) == nil && !c.Link.Distrusted(to.ID) {
		c.add(&Respondent[T]{Target: to})
	}
}

// Again repeats the request, after a pause, to each peer whose answer which selects.
func (c *Canvass[T]) Again(pause time.Duration, which func(Answer[T]) bool) {
	for _, p := range c.asked {
		if !p.Waiting && p.Answer != nil && which(*p.Answer) {
			p.Repeat, p.Records = true, c.Records != nil
			c.callAfter(p, pause)
		}
	}
}

// Linger lets the requests that are out run on, but starts no more.
func (c *Canvass[T]) Linger() {
	c.final = true
	for _, p := range c.asked {
		if !p.againAt.IsZero() {
			p.Waiting, p.againAt = false, time.Time{}
		}
	}
}

func (c *Canvass[T]) receive(result *Result[T]) {
	p, reply, busy := c.find(result.To), result.Reply, errors.Is(result.Err, transport.ErrBusy)
	if p.allied != nil && !p.takeUp(result) {
		return
	}
	p.Waiting, p.Refused = false, p.Refused || busy && p.Records
	if busy && p.Records && !p.isRelay() && !p.Repeat {
		p.Records = false // a peer that is short of upload can still count towards the quorum
		p.Waiting, p.Busy, p.againAt = true, true, c.Now
		return
	}
	if c.busy, p.Busy = c.busy || busy, busy; result.Err == nil {
		c.hear(p, reply)
	}
	// There are other relays, but no other replicas.
	if reply.Serving || p.isRelay() || result.Err != nil && !busy {
		return
	}
	pause := max(2*p.pause, firstRetry)
	if busy {
		pause = max(pause, busyRetry)
	} else if reply.Down || c.Records == nil && p.Nth >= ring.Replicas && len(reply.Set) > 0 && !reply.Set.Has(p.ID) {
		pause = max(pause, downRetry)
	}
	c.callAfter(p, pause)
}

func (c *Canvass[T]) hear(p *Respondent[T], reply wire.Reply[T]) {
	p.declined = !reply.Serving
	if n := len(reply.Set); n > 0 && n <= ring.Replicas {
		p.set, p.Named = reply.Set, reply.Set.Name()
	}
	if !p.isRelay() && (reply.Serving || len(reply.Set) > 0) && c.roster.addWord(p.ID, p.set) && !p.Aside {
		c.askSet(p.set, false)
	}
	if reply.Serving {
		p.Answer = &Answer[T]{
			From: p.ID, Set: p.set, Asked: p.Sent, At: c.Now, Body: reply.Body, Relay: p.isRelay(), Repeat: p.Answer != nil,
		}
	}
}

// askSet asks the members that have not been asked, with those caught lying last.
func (c *Canvass[T]) askSet(set lease.Set, standbys bool) {
	var named lease.Name
	believed := set
	if standbys {
		believed = set[:min(len(set), ring.Replicas)] // or each would list the five, to set us right
	}
	for _, distrusted := range []bool{false, true} {
		for rank, peer := range set {
			if c.find(Target{Peer: peer}) != nil || c.Link.Distrusted(peer.ID) != distrusted {
				continue
			}
			if named == 0 {
				named = believed.Name()
			}
			to := Target{Peer: peer, Named: named, Rank: rank, Standby: standbys}
			to.Nth = Count(c.asked, func(before *Respondent[T]) bool { return !before.isRelay() && !before.Standby })
			to.Records = c.Records != nil && c.Records(to)
			c.add(&Respondent[T]{Target: to, set: believed})
		}
	}
}

// find returns the respondent of a target, or nil. A peer may be asked both as a replica and as a relay.
func (c *Canvass[T]) find(to Target) *Respondent[T] {
	for _, p := range c.asked {
		if p.Peer == to.Peer && p.isRelay() == to.isRelay() {
			return p
		}
	}
	return nil
}

func (to Target) isRelay() bool { return to.Role != wire.AsReplica }

func (c *Canvass[T]) add(p *Respondent[T]) {
	if len(c.asked) < maxAsked && !c.final {
		c.asked, p.Since, p.place = append(c.asked, p), c.Now, c.Link.Rules.Position(p.Peer)
		c.call(p)
	}
}

func (c *Canvass[T]) callAfter(p *Respondent[T], pause time.Duration) {
	if p.pause = pause; pause == 0 {
		c.call(p)
	} else if !c.final {
		p.Waiting, p.againAt = true, c.Now.Add(pause)
		c.WakeAt(p.againAt)
	}
}

func (c *Canvass[T]) call(p *Respondent[T]) {
	p.Waiting, p.Sent, p.againAt = true, c.Now, time.Time{}
	c.calls = append(c.calls, p.Target)
}
