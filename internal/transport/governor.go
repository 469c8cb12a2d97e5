package transport

import (
	"context"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"
)

// DefaultUploadBitsPerSecond puts the ceiling of any 10 s at 1 Mbit/s.
const DefaultUploadBitsPerSecond = 800_000

const (
	// bucketDepth is the burst, as time at the full rate. Ten seconds pass at most 11.5 s
	// of upload, which at the default is 920 kbit/s.
	bucketDepth = 1500 * time.Millisecond

	// Levels of the bucket.
	repairFloor     = 0.5   // Repair replies leave this much, and below it senders are held to their share
	strainedBelow   = 0.4   // answers are flagged, which repair alone cannot bring about
	strangerFloor   = 0.25  // answers to unauthenticated packets leave this much
	publishFloor    = 0.25  // a write can wait and a search cannot, so writers' lookups leave this much
	assuredFloor    = 0.12  // Repair leaves only this much until it has had its assuredShare, so that writes cannot starve it
	searchFloor     = 0.1   // large replies leave this much for small ones
	callFloor       = 0.06  // our own Publish calls wait for this much
	vitalFloor      = -0.1  // a page may overdraw this much if a crowd waits for it, or pages have had less than their pageShare
	upkeepOverdraft = -0.25 // past this, Membership is served only to peers that have answered us

	// The network counts as strained above strainedAbove of the last strainMemory answers or so.
	strainedAbove = 0.12
	strainMemory  = 128
	// While no answers come, what the last ones showed fades.
	strainKept, strainFades = time.Second, 10 * time.Second
	// shortFor is how long a peer that flagged its answer is taken to be short of upload.
	shortFor = 20 * time.Second

	maxRepairWait = time.Second
	callSpread    = 20 * time.Millisecond
	// smallReplyBytes is a reply so short that ErrBusy in its place would save little.
	smallReplyBytes, smallPublishBytes = 900, 200
	// assuredShare is the part of the budget, as a divisor, that Repair gets ahead of Publish.
	assuredShare = 3
	// leastShare is the part that it gets from an empty bucket. Small replies can keep one empty, and
	// a shard's writers keep asking for those until its replicas have been repaired.
	leastShare = 6
	// pageShare is the part that large replies to searches get, however many small ones writers ask for.
	pageShare = 4
	// callShare is the part that our own Publish calls get, or the owner of a busy replica could never post.
	callShare = 8
	// senderShares is how many senders it takes to use up a scarce budget.
	senderShares      = 8
	refusalsPerSecond = 50
)

// pacer is a token bucket in one word: the moment at which it will be full again.
type pacer time.Duration

// owed is how long the bucket needs to fill.
func (p *pacer) owed(now time.Duration) time.Duration { return max(time.Duration(*p)-now, 0) }

// spend takes cost out, running up a debt of at most limit.
func (p *pacer) spend(now, cost, limit time.Duration) {
	*p = pacer(now + min(p.owed(now)+cost, limit))
}

// governor keeps upload within a budget by deciding which requests are served.
type governor struct {
	bitsPerSecond int // negative: unlimited
	bucket        pacer
	ceiling       ceiling
	waiting       int           // Repair replies
	assured       pacer         // what those have cost
	pages         pacer         // what large replies to searches have cost, against pageShare
	entries       pacer         // searches let in from an empty bucket, against pageShare
	least         pacer         // what Repair replies have cost, against leastShare
	calls         pacer         // what our own Publish calls have cost, against callShare
	searchesUntil time.Duration // until then Repair is assured of nothing, since a search was turned away
	// strain is the share of recent answers that came from peers short of upload.
	strain     float64
	answeredAt time.Duration

	// Keys are free, so sockets have shares too. They are kept by a secret hash, in bounded room.
	// Each is charged in both rows and judged by the lesser, so that few answer for another's flood.
	seed    maphash.Seed
	sockets [2][128]pacer
}

func (g *governor) cost(bytes int) time.Duration {
	if g.bitsPerSecond < 0 {
		return 0
	}
	return time.Duration(bytes) * 8 * time.Second / time.Duration(g.bitsPerSecond)
}

// owed is how long the bucket needs to fill. A debt that it has forgotten counts again near
// the ceiling, so that the peer turns work away there instead of falling silent.
func (g *governor) owed(now time.Duration) time.Duration {
	return max(g.bucket.owed(now), g.cost(g.ceiling.used(now))-ceilingSpan-ceilingSlot)
}

// level is 1 when the bucket is full, and negative when the peer's own calls or upkeep have overdrawn it.
func (g *governor) level(now time.Duration) float64 {
	return 1 - float64(g.owed(now))/float64(bucketDepth)
}

// spend bounds the debt, so that a peer serves again soon after a burst of its own calls.
func (g *governor) spend(now time.Duration, bytes int) {
	g.bucket.spend(now, g.cost(bytes), 2*bucketDepth)
}

// wait is how long until bytes can be spent without taking the bucket under floor. What is
// too large ever to fit goes when the bucket is full.
func (g *governor) wait(now time.Duration, bytes int, floor float64) time.Duration {
	room := max(time.Duration((1-floor)*float64(bucketDepth))-g.cost(bytes), 0)
	return max(g.owed(now)-room, 0)
}

// terms returns the level that a reply must leave, and how long it may wait for that. The zero floor is for one that always goes.
func (g *governor) terms(now time.Duration, x *exchange, size int, vital bool) (floor float64, patience time.Duration) {
	switch {
	case x.priority == Publish && x.handler.class == Search && size > smallPublishBytes:
		return publishFloor, 0 // a writer's lookup, which others can answer
	case size <= smallReplyBytes:
		return 0, 0
	case x.priority == Search && (vital || g.pages.owed(now) == 0):
		return vitalFloor, 0
	case x.priority != Repair:
		return searchFloor, 0
	case g.starved(now, x) && (vital || x.handler.urgent || now > g.searchesUntil):
		return -1, 0
	case g.assured.owed(now) < bucketDepth && (now > g.searchesUntil || x.handler.urgent):
		return assuredFloor, maxRepairWait
	}
	return repairFloor, maxRepairWait
}

// letsSearchIn reports whether x may begin from an empty bucket, to claim a pageShare that is unspent.
// Its reply may turn out small, which that share does not count, so each entry is paced as one.
// Resends stay out: their callers may give up before they collect a page that has been paid for.
func (g *governor) letsSearchIn(now time.Duration, x *exchange) bool {
	if x.priority != Search || x.startedAt == 0 || g.level(now) <= vitalFloor || g.pages.owed(now) > 0 || g.entries.owed(now) > 0 {
		return false
	}
	g.entries.spend(now, pageShare*g.cost(smallReplyBytes), bucketDepth)
	return true
}

// starved reports whether x is a known peer's repair, of which there has been less than its leastShare.
func (g *governor) starved(now time.Duration, x *exchange) bool {
	return x.priority == Repair && x.peer.known() && g.least.owed(now) == 0 && g.level(now) > upkeepOverdraft
}

// callWait is how long one of our own Publish calls must wait. If that is no time, it counts towards their callShare.
func (g *governor) callWait(now time.Duration, bytes int) time.Duration {
	wait := min(g.wait(now, bytes, callFloor), max(g.calls.owed(now)-2*bucketDepth, 0))
	if wait == 0 {
		g.calls.spend(now, callShare*g.cost(bytes), 3*bucketDepth)
	}
	return wait
}

// awaitBudget holds back a call that can wait. Otherwise a peer would offer more, the less the network takes.
func (e *Endpoint) awaitBudget(ctx context.Context, class Class, bytes int) error {
	for class == Publish {
		e.mu.Lock()
		wait := e.governor.callWait(e.now(), bytes)
		e.mu.Unlock()
		if wait == 0 {
			break
		}
		select {
		case <-time.After(wait + rand.N(wait+callSpread)): // or all that wait would wake together
		case <-ctx.Done():
			return ctx.Err()
		case <-e.ctx.Done():
			return ErrClosed
		}
	}
	return nil
}

// shares returns the accounts that an exchange is charged to: its sender's and its socket's two.
// Membership has its own, so that a busy neighbour's heartbeats still pass. So have unproven
// addresses, so that a false source cannot use up its owner's share.
func (g *governor) shares(x *exchange) [3]*pacer {
	type account struct {
		addr           netip.AddrPort
		proven, upkeep bool
	}
	upkeep := x.priority == Membership
	sender := &x.peer.share
	if upkeep {
		sender = &x.peer.upkeepShare
	}
	const width = uint64(len(g.sockets[0]))
	hash := maphash.Comparable(g.seed, account{x.addr, x.proven, upkeep})
	return [3]*pacer{sender, &g.sockets[0][hash%width], &g.sockets[1][hash/width%width]}
}

// chargeSender notes what a sender's requests cost us. Repair is limited by its floor instead.
func (g *governor) chargeSender(now time.Duration, x *exchange, bytes int) {
	if x.priority == Repair {
		g.assured.spend(now, assuredShare*g.cost(bytes), 2*bucketDepth)
		g.least.spend(now, leastShare*g.cost(bytes), 2*bucketDepth)
		return
	}
	for _, share := range g.shares(x) {
		share.spend(now, senderShares*g.cost(bytes), 3*bucketDepth)
	}
}

// overShare reports whether upload is scarce and x's sender has had more than its part.
func (g *governor) overShare(now time.Duration, x *exchange) bool {
	scarce := g.level(now) < repairFloor || g.waiting > 0
	if !scarce || x.priority == Repair {
		return false
	}
	shares := g.shares(x)
	return shares[0].owed(now) > 2*bucketDepth || !x.peer.known() && min(shares[1].owed(now), shares[2].owed(now)) > 2*bucketDepth
}

// mayRefuse rations ErrBusy to a sender over its share, or refusals would be a flood of their own.
func mayRefuse(now time.Duration, s *session) bool {
	if s.refusals.owed(now) >= time.Second {
		return false
	}
	s.refusals.spend(now, time.Second/refusalsPerSecond, 2*time.Second)
	return true
}

// Budget returns the upload budget in bits a second, which is negative if there is none.
func (e *Endpoint) Budget() int { return e.governor.bitsPerSecond }

// Headroom returns the unspent part of the upload budget, from 0 to 1.
func (e *Endpoint) Headroom() float64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return max(e.governor.level(e.now()), 0)
}

// noteAnswer counts a call's first answer. Upkeep and repair go to neighbours, who are no sample of the network.
func (g *governor) noteAnswer(now time.Duration, c *call, f *frame) {
	if c.weighed || c.habitual || c.class != Search && c.class != Publish {
		return
	}
	c.weighed = true
	g.strain, g.answeredAt = g.strainAt(now)*(1-1.0/strainMemory), now
	if f.has(flagStrained) {
		g.strain += 1.0 / strainMemory
	}
}

func (g *governor) strainAt(now time.Duration) float64 {
	return g.strain * math.Exp(-float64(max(now-g.answeredAt-strainKept, 0))/float64(strainFades))
}

// Strain returns the share of recent answers that came from peers short of upload.
func (e *Endpoint) Strain() float64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.governor.strainAt(e.now())
}

// Short reports whether a peer has lately said that it is short of upload. Work that others can do should go to them.
func (e *Endpoint) Short(id ID) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	s := e.sessions.find(id)
	return s != nil && e.now() < s.shortUntil
}

// Strained reports whether many peers are short of upload, so that requests should spend time to save bytes.
// It warns before they have to turn requests away, which costs bytes too.
func (e *Endpoint) Strained() bool { return e.Strain() > strainedAbove }
