package overlay

import (
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
)

const (
	maxSize       = 1 << 26 // members that a peer may claim the network has
	sizeReports   = 9
	sizeMemory    = 2 * time.Minute // or the departed would outvote the few that are left
	maxSeeds      = 8
	maxDeputies   = 2 // of one seed
	maxVisitors   = 16
	visitorTime   = time.Minute
	maxDistrusted = 1024
	distrustTime  = time.Hour
	spareTime     = 5 * time.Second
)

// strangers is what we know about peers apart from the table and the contacts.
type strangers struct {
	seeds      []peerid.Peer        // the seeds that have answered, members or not
	deputies   []peerid.Peer        // the members that they have named
	visitors   []peerid.Peer        // the peers that lately joined through us
	greeters   map[peerid.Peer]bool // those that have yet to show that they receive at their addresses
	visitedAt  time.Duration
	heardAt    time.Duration // when anyone last answered us
	unheardAt  time.Duration // when a check of the contacts last began that nobody answered
	timed      bool          // the clock has a sample
	sizes      []sizeReport  // the latest, oldest first
	median     float64       // of sizes
	distrusted map[peerid.ID]time.Duration
}

type sizeReport struct {
	from uint64
	size uint32
	at   time.Duration
}

// size is the number of members according to others.
func (s *strangers) size() float64 { return max(s.median, 1) }

func (s *strangers) report(from peerid.ID, size uint32, now time.Duration) {
	s.sizes = slices.DeleteFunc(s.sizes, func(r sizeReport) bool { return r.from == prefix(from) || now-r.at > sizeMemory })
	s.sizes = appendLast(s.sizes, sizeReport{prefix(from), min(size, maxSize), now}, sizeReports)
	sizes := make([]uint32, 0, sizeReports)
	for _, r := range s.sizes {
		sizes = append(sizes, r.size)
	}
	slices.Sort(sizes)
	s.median = float64(sizes[(len(sizes)-1)/2])
}

// noteVisitor follows a sign that a peer receives at its address.
func (s *strangers) noteVisitor(p peerid.Peer) {
	if s.greeters[p] {
		s.visitors = appendLast(s.visitors, p, maxVisitors)
		delete(s.greeters, p)
	}
}

func (s *strangers) visitedLately(now time.Duration) bool { return now-s.visitedAt < visitorTime }

// appendLast appends an item that is not yet there, and keeps only the last limit.
func appendLast[T comparable](items []T, item T, limit int) []T {
	if slices.Contains(items, item) {
		return items
	}
	return append(slices.Delete(items, 0, max(0, len(items)+1-limit)), item)
}

// Distrust notes that a peer has lied to this one. For an hour it is asked last, and what it
// pushes is ignored. The evidence must be our own: distrust is never passed on.
func (rt *router) Distrust(id peerid.ID) {
	now := rt.clock.Elapsed()
	rt.mu.Lock()
	defer rt.mu.Unlock()
	if len(rt.others.distrusted) >= maxDistrusted {
		first := slices.Min(slices.Collect(maps.Values(rt.others.distrusted)))
		maps.DeleteFunc(rt.others.distrusted, func(_ peerid.ID, until time.Duration) bool { return until <= max(first, now) })
	}
	if id != rt.id {
		rt.others.distrusted[id] = now + distrustTime
	}
}

// Distrusted reports whether a peer has lately lied to this one.
func (rt *router) Distrusted(id peerid.ID) bool {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	return rt.distrusted(id)
}

func (rt *router) distrusted(id peerid.ID) bool {
	until, ok := rt.others.distrusted[id]
	return ok && rt.clock.Elapsed() < until
}

// heard learns from a reply: the time, the network's size, and perhaps a contact.
func (rt *router) heard(p peerid.Peer, s Status, took time.Duration) {
	rt.heardAs(p, s, took, false)
}

// heardAs makes a contact of a member that was greeted, even where there are enough. Seeds are greeted only when those do not answer.
func (rt *router) heardAs(p peerid.Peer, s Status, took time.Duration, greeted bool) {
	if p.ID == rt.id {
		return
	}
	rtt, ok := rt.ep.RTT(p.ID)
	if !ok || rtt > took {
		rtt = took
	}
	m, now := rt.place(p), rt.clock.Elapsed()
	rt.mu.Lock()
	defer rt.mu.Unlock()
	rt.others.heardAt = now
	rt.near.heardFrom(m, s)
	c := rt.contacts.find(m)
	if !s.Member || s.Realm != network.RealmOf(p.Addr) || rt.distrusted(p.ID) {
		if c != nil {
			c.state, c.checkedAt = failed, now
		}
		rt.clock.GiveUp(p.ID)
		return
	}
	if took < rt.patience() || !rt.others.timed { // a slower reply may have waited for us to thaw
		rt.clock.Observe(p.ID, s.Standing, time.UnixMilli(s.Wall), rtt, took)
		rt.others.timed = true
	}
	rt.others.report(p.ID, s.Size, now)
	rt.clock.Expect(rt.near.size())

	if size := rt.near.size(); c == nil && (greeted || rt.contacts.wants(m.Pos, size)) && rt.admissible(p) {
		c = &contact{Member: m, amongst: float32(size)}
		if slices.Contains(rt.others.seeds, p) {
			c.amongst = 1 // everybody knows the seeds, so they are the first to be replaced
		}
		rt.contacts.add(c, size)
		rt.near.contactsChanged()
	}
	if c != nil {
		c.rtt, c.checkedAt, c.state = rtt, now, healthy
	}
}

// spare notes that a peer was too busy for a lookup.
func (rt *router) spare(p peerid.Peer) {
	now := rt.clock.Elapsed()
	rt.withContact(p, func(c *contact) { c.busyUntil = now + spareTime })
}

// missed notes that a peer had not answered when we stopped waiting.
func (rt *router) missed(p peerid.Peer, waited time.Duration) {
	rt.withContact(p, func(c *contact) {
		if c.state == healthy && waited > c.rtt+c.rtt/2+50*time.Millisecond {
			c.state = doubted
			rt.wakeUpkeep.Raise()
		}
	})
}
