package overlay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// Distances on the ring, in members.
const (
	pushRanks = 10 // new facts are pushed this far each way
	// nearRanks bounds the near view, in which records are admitted only first-hand and members
	// vote on each other.
	nearRanks = 16
	// voterRanks is how near a voter must be for its vote to count. It is wider than nearRanks
	// because views differ.
	voterRanks = 24
)

const (
	maxVotes   = 3
	maxFacts   = 96 // in one message
	maxPending = 256
	maxProofs  = 64
	// proofTime outlasts a stall, so that a frozen member is admitted the moment it thaws.
	proofTime = 10 * time.Second
	// voterMemory is how long an evicted member's votes still count. Without it, whether a
	// subject is evicted would depend on the order in which evictions arrive.
	voterMemory = time.Minute
)

// candidate is a record that waits for its peer to answer us.
type candidate struct {
	*entry
	asked chan struct{} // nil before it is asked; closed once it has answered or is slow
	slow  bool
	// newcomer says that it must answer however distant it is.
	newcomer bool
	// within is set if it was pushed. Anyone may have done that, so it is never admitted without an answer.
	within *transport.Allowance
}

// delivery is how facts came.
type delivery struct {
	earn func() *transport.Allowance // for one proof, if we did not ask for them
	also *ring.Arc                   // they are wanted here as well as on the table's arc
}

// allowance returns what one proof may send, or nil if there is no limit.
func (d delivery) allowance() *transport.Allowance {
	if d.earn == nil {
		return nil
	}
	return d.earn()
}

func pushedBy(request context.Context) delivery {
	return delivery{earn: func() *transport.Allowance { return transport.Earn(request, pingBytes) }}
}

// absorb merges facts that a peer sent.
func (o *Overlay) absorb(from peerid.Peer, facts []Fact, how delivery) {
	if len(facts) == 0 {
		return
	}
	var news []Fact
	o.mu.Lock()
	for _, f := range facts[:min(len(facts), maxFacts)] {
		if !o.barred(from, f) && o.isNews(f, how.also) {
			news = append(news, f)
		}
	}
	o.mu.Unlock()

	for i, f := range news {
		if !o.authentic(f) {
			o.Distrust(from.ID)
			news = news[:i]
			break
		}
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	// Records go first, because they may be those of the voters. A neighbour's newer one is
	// taken even from its eviction, so that it is probed before the votes are believed.
	for _, f := range news {
		if p := f.Record.Peer; p.ID != o.id && (!f.Evicted || o.lists(p) && o.isNear(o.Place(p))) {
			o.takeRecord(f.Record, how)
		}
	}
	for _, f := range news {
		if f.Record.Peer.ID == o.id {
			if o.noticeTwin(f.Record); o.believesOwn(from, f) {
				o.takeOwn(f)
			}
		} else if len(f.Votes) > 0 {
			o.takeVotes(f)
		}
	}
	o.settle()
}

// isNews makes the cheap checks, so that signatures are verified only for facts that matter.
func (o *Overlay) isNews(f Fact, also *ring.Arc) bool {
	r := f.Record
	if !o.reach.verdict.stores() || len(f.Votes) > maxVotes {
		return false
	}
	if r.Peer.ID == o.id {
		own := o.own.record.Incarnation
		return r.Incarnation > own || r.Incarnation == own && len(f.Votes) > 0 && o.own.member
	}
	pos := o.cfg.Rules.Position(r.Peer)
	wanted := !o.table.loaded || o.table.arc().Contains(pos) || also != nil && also.Contains(pos)
	if !wanted || o.buried(r) || !o.admissible(r.Peer) {
		return false
	}
	held := o.held(r.Peer.ID, pos)
	if held == nil || held.Incarnation != r.Incarnation {
		return held == nil || held.Incarnation < r.Incarnation
	}
	return slices.ContainsFunc(f.Votes, func(v Vote) bool { return !hasVoter(held.votes, v.Voter) })
}

func (o *Overlay) authentic(f Fact) bool {
	r := f.Record
	if !o.cfg.Verify(r.Peer.ID[:], r.signed(o.network), r.Signature[:]) {
		return false
	}
	return !slices.ContainsFunc(f.Votes, func(v Vote) bool {
		return !o.cfg.Verify(v.Voter[:], r.accusation(o.network), v.Signature[:])
	})
}

func (o *Overlay) buried(r Record) bool {
	gone := o.table.gone[r.Peer.ID]
	// A member does not hear of an eviction by hearsay, so it could never refute one.
	return gone != nil && gone.Incarnation >= r.Incarnation && (!gone.hearsay || o.clock.Elapsed()-gone.since < spreadTime)
}

// held returns the newest entry of a peer that is live or waiting to be.
func (o *Overlay) held(id peerid.ID, pos ring.Position) *entry {
	if c := o.pending[id]; c != nil {
		return c.entry
	}
	return o.table.find(id, pos)
}

func (o *Overlay) takeRecord(r Record, how delivery) {
	e := &entry{Record: r, pos: o.cfg.Rules.Position(r.Peer)}
	if held := o.held(r.Peer.ID, e.pos); o.buried(r) || held != nil && held.Incarnation >= r.Incarnation || o.outranked(e) {
		return
	}
	delete(o.pending, r.Peer.ID)
	if newcomer := o.table.isNewcomer(e); !newcomer && !o.needsProof(e) {
		o.admit(e)
	} else if len(o.pending) < o.shareOf(maxPending, e) {
		o.pending[r.Peer.ID] = &candidate{entry: e, newcomer: newcomer, within: how.allowance()}
	}
}

// outranked reports whether a lower key holds e's position.
func (o *Overlay) outranked(e *entry) bool {
	holder := o.table.at(e.pos)
	return holder != nil && outranks(holder.Peer.ID, e.Peer.ID)
}

func outranks(a, b peerid.ID) bool { return slices.Compare(a[:], b[:]) < 0 }

// needsProof reports whether e must answer us before it is admitted: anyone can replay a dead
// peer's record, or sign one with another's address.
func (o *Overlay) needsProof(e *entry) bool {
	if holder := o.table.at(e.pos); holder != nil {
		return holder.Peer != e.Peer
	}
	return o.isNear(e.pos)
}

// isNewcomer reports whether e would be new, at its address, to a part of the table that has been filled. Filling takes
// a partner's word, or a joiner would ping thousands.
func (t *table) isNewcomer(e *entry) bool {
	wasListed := t.departed(e.Peer.ID) != nil && t.gone[e.Peer.ID].Peer == e.Peer
	return t.loaded && t.arc().Contains(e.pos) && t.at(e.pos) == nil && !wasListed
}

// shareOf returns the part of a limit that a candidate may fill. Replica sets wait for the near ones.
func (o *Overlay) shareOf(limit int, e *entry) int {
	if o.isNear(e.pos) {
		return limit
	}
	return limit / 2
}

func (o *Overlay) isNear(pos ring.Position) bool { return o.table.rank(o.self.Pos, pos) < nearRanks }

func (o *Overlay) admit(e *entry) {
	if o.outranked(e) || o.banned(e.pos) {
		return
	}
	if o.cfg.Rules.Public && !o.dropOldAddress(e) {
		return
	}
	if holder := o.table.at(e.pos); holder != nil && holder.Peer == e.Peer {
		e.since, e.greeted = holder.since, holder.greeted
	} else if o.table.loaded {
		e.since = o.clock.Elapsed()
	}
	if e.pos == o.self.Pos && o.own.member {
		o.log.Info("a peer with a lower key holds this subnet's place", "peer", e.Peer)
		o.dropOut()
	}
	o.table.put(e)
	o.tableChangedAt(e)
	if len(o.table.live) >= ring.Quorum {
		o.restart.founding.Store(false)
	}
	if o.footing.admitted++; 32*o.footing.admitted > len(o.table.live) {
		o.wakeRounds.Raise() // until they are in the baseline, all depend on those who were there before
	}
	if o.isNear(e.pos) {
		o.nearChanged(e.fact(false))
	}
}

// dropOldAddress removes e's peer from any other position. It reports false if e is the old one.
func (o *Overlay) dropOldAddress(e *entry) bool {
	i := slices.IndexFunc(o.table.live, func(other *entry) bool { return other.Peer.ID == e.Peer.ID && other.pos != e.pos })
	if i < 0 {
		return true
	}
	old := o.table.live[i]
	if old.Incarnation < e.Incarnation {
		o.table.remove(old.Peer.ID, old.pos)
	}
	return old.Incarnation < e.Incarnation
}

// settle follows up a batch of changes.
func (o *Overlay) settle() {
	o.askCandidates()
	o.greetNeighbours()
	o.forwardNews()
}

// askCandidates asks the nearest candidates for proof. One that has ceased to be near in the meantime, and is no
// newcomer, is admitted if a partner named it, and otherwise left for a pull to bring.
func (o *Overlay) askCandidates() {
	nearestFirst := slices.SortedFunc(maps.Values(o.pending), func(a, b *candidate) int {
		return cmp.Compare(distance(o.self.Pos, a.pos), distance(o.self.Pos, b.pos))
	})
	var hopeful [2]int // by direction, the nearer candidates that may answer at any moment
	for _, c := range nearestFirst {
		d := behind
		if ahead.to(o.self.Pos, c.pos) < halfRing {
			d = ahead
		}
		switch {
		case c.asked != nil:
		case !c.newcomer && !o.needsProof(c.entry):
			if delete(o.pending, c.Peer.ID); c.within == nil {
				o.admit(c.entry)
			}
		case o.gossip.proofs < o.shareOf(maxProofs, c.entry) && hopeful[d] < nearRanks+nearRanks/4:
			o.gossip.proofs++
			c.asked = make(chan struct{})
			o.tasks.TryGo(func() { o.prove(c) })
		}
		if c.asked != nil && !c.slow {
			hopeful[d]++
		}
	}
}

// prove admits a candidate if it answers that it is a member.
func (o *Overlay) prove(c *candidate) {
	impatient := time.AfterFunc(o.patience(), func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		c.slow = true
		close(c.asked)
		o.settle()
	})
	ping := PingMethod
	ping.Within = c.within
	status, err := ask(o.ctx, o.router, ping, c.Peer, Empty{}, o.patience()+proofTime)
	if err != nil && answered(err) {
		status, err = o.ping(o.ctx, c.Peer, proofTime)
	}
	quick := impatient.Stop()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.gossip.proofs--
	if o.pending[c.Peer.ID] == c {
		delete(o.pending, c.Peer.ID)
		if err == nil && status.Member {
			o.admit(c.entry)
		} else if err != nil && c.pos == o.self.Pos && outranks(c.Peer.ID, o.id) {
			o.own.unheardRival = c.Peer
		}
	}
	o.settle()
	if quick {
		close(c.asked)
	}
}

// awaitCandidates gives the candidates that are being asked a few round trips to answer.
func (o *Overlay) awaitCandidates(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, o.grace())
	defer cancel()
	var asked []chan struct{}
	o.mu.Lock()
	for _, c := range o.pending {
		if c.asked != nil && o.isNear(c.pos) {
			asked = append(asked, c.asked)
		}
	}
	o.mu.Unlock()
	for _, done := range asked {
		async.Await(ctx, done)
	}
}
