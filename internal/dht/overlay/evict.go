package overlay

import (
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/net/transport"
)

const (
	// silenceLimit is how long a suspect must be silent, in our running time, to earn a vote.
	silenceLimit = 9 * time.Second
	// probeTime is the length of one probe, within which the transport resends.
	probeTime = 1500 * time.Millisecond
	// lateBy is how much a timer may overrun before we take ourselves to have been paused.
	lateBy = time.Second
	// maxProbes ends an inquiry that has found no other voters. The next Suspect reopens it.
	maxProbes   = 64
	maxSuspects = 64
)

// Suspect reports that a neighbour has left a heartbeat unanswered. The overlay probes it, and
// votes for its eviction if it stays silent.
func (o *Overlay) Suspect(p peerid.Peer) {
	pos := o.cfg.Rules.Position(p)
	o.mu.Lock()
	defer o.mu.Unlock()
	if e := o.table.find(p.ID, pos); e != nil {
		o.suspect(e)
	}
}

func (o *Overlay) suspect(e *entry) {
	if o.suspected(e.Peer.ID) || e.Peer.ID == o.id || len(o.suspects) >= maxSuspects ||
		o.level() == standing.CutOff || len(e.votes) < maxVotes && o.table.rank(o.self.Pos, e.pos) >= nearRanks {
		return
	}
	o.suspects[e.Peer.ID] = struct{}{}
	o.tasks.TryGo(func() {
		o.inquire(e)
		o.mu.Lock()
		defer o.mu.Unlock()
		delete(o.suspects, e.Peer.ID)
	})
}

func (o *Overlay) suspected(id peerid.ID) bool {
	_, ok := o.suspects[id]
	return ok
}

// inquire probes a suspect until it answers as a member, or is no longer in the table.
func (o *Overlay) inquire(e *entry) {
	since, accusations := o.clock.Elapsed(), 0
	for range maxProbes {
		o.mu.Lock()
		open := o.table.at(e.pos) == e && o.level() != standing.CutOff
		// The fault is the suspect's only if the wider network has answered us since it fell
		// silent, and it still does not answer after that.
		connected := o.footing.state.ConnectedSince(since)
		o.mu.Unlock()
		if !open {
			return
		}

		began, limit := o.clock.Elapsed(), max(probeTime, o.patience())
		status, err := o.ping(o.ctx, e.Peer, limit)
		if errors.Is(err, transport.ErrUnsent) {
			since += o.clock.Elapsed() - began // that silence was ours
			continue
		}
		present := status.Member || err != nil && answered(err)
		if o.probed(e, present); present {
			return
		}
		if !async.Sleep(o.ctx, began+limit-o.clock.Elapsed()) {
			return
		}
		switch now := o.clock.Elapsed(); {
		case now-began > limit+lateBy:
			since = now
		case now-since >= silenceLimit && connected:
			// The vote is repeated, ever more rarely, for voters that missed it.
			if accusations++; accusations&(accusations-1) == 0 {
				o.accuse(e)
			}
		}
	}
}

// probed notes the outcome of a probe, on which votes that we already hold may be waiting.
func (o *Overlay) probed(e *entry, present bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.table.at(e.pos) != e {
		return // an eviction keeps its votes, since only those make its member refute it
	}
	if e.silent, e.accused = !present, e.accused && !present; e.silent && len(e.votes) > 0 {
		o.takeVotes(Fact{Record: e.Record})
		o.settle()
	} else if present && len(e.votes) >= maxVotes {
		o.noteFalse(e.votes, e.pos)
		e.votes = nil
	}
}

// accuse votes against a silent member and tells its neighbours.
func (o *Overlay) accuse(e *entry) {
	vote := SignVote(o.network, o.cfg.Key, e.Record)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.table.at(e.pos) != e || o.level() == standing.CutOff {
		return
	}
	if e.accused = true; o.own.member {
		o.takeVotes(Fact{Record: e.Record, Votes: []Vote{vote}})
		o.push(e.fact(o.buried(e.Record)), append(o.table.around(e.pos, pushRanks), e))
	}
	if e.disowned && o.table.at(e.pos) == e {
		// The others have forgotten it, so their votes will never come.
		o.table.remove(e.Peer.ID, e.pos)
		o.tableChanged()
	}
	o.settle()
}

// takeVotes adds the votes that count to those we hold, and evicts if they are enough.
func (o *Overlay) takeVotes(f Fact) {
	r := f.Record
	pos := o.cfg.Rules.Position(r.Peer)
	e := o.held(r.Peer.ID, pos)
	if o.buried(r) || e != nil && e.Incarnation > r.Incarnation {
		return
	}
	if e == nil || e.Incarnation < r.Incarnation {
		e = &entry{Record: r, pos: pos}
	}
	for _, v := range f.Votes {
		if v.Voter == r.Peer.ID {
			e.votes = []Vote{v}
			o.evict(e)
			return
		}
		if !hasVoter(e.votes, v.Voter) && o.mayVote(v.Voter, pos) {
			e.votes = o.withVote(e.votes, v)
		}
	}
	live := o.table.find(r.Peer.ID, pos)
	if live != nil && len(e.votes) > 0 {
		o.suspect(live)
	}
	// Three voters may collude, and a healing split brings old votes against our whole side, so
	// we must find the peer silent ourselves, if we can ask it.
	unconfirmed := live != nil && !live.silent && (live == e && o.suspected(r.Peer.ID) || o.wasSplit() && o.isNear(pos))
	// With a discredited vote among them, one probe is not enough: it may only have stalled.
	if live != nil && !live.accused && o.isNear(pos) && slices.ContainsFunc(e.votes, o.discredited) {
		return
	}
	if len(e.votes) >= o.table.votesNeeded(len(o.table.live)-btoi(live != nil)) && !unconfirmed {
		o.evict(e)
	}
}

// votesNeeded is three, or a majority of the subject's fellow members if that is fewer.
func (t *table) votesNeeded(others int) int {
	if !t.loaded || !isWhole(t.arc()) {
		return maxVotes
	}
	return min(maxVotes, others/2+1)
}

// enoughVotes reports whether our own view lets these votes evict the member at a position.
func (o *Overlay) enoughVotes(votes []Vote, subject ring.Position) bool {
	counted := 0
	for i, v := range votes[:min(len(votes), maxVotes)] {
		counted += btoi(!hasVoter(votes[:i], v.Voter) && o.mayVote(v.Voter, subject))
	}
	return counted >= o.table.votesNeeded(len(o.table.live)-1)
}

func (o *Overlay) mayVote(voter peerid.ID, subject ring.Position) bool {
	if left := o.table.departed(voter); left != nil {
		// After a split, the members that we evicted bring votes against our whole side.
		return !o.wasSplit() && o.clock.Elapsed()-left.at < voterMemory && o.table.rank(left.pos, subject) < voterRanks
	}
	return slices.ContainsFunc(o.table.around(subject, voterRanks), func(e *entry) bool { return e.Peer.ID == voter })
}

func (o *Overlay) evict(e *entry) {
	if e.Peer == o.own.unheardRival {
		o.own.unheardRival = peerid.Peer{}
	}
	o.clock.GiveUp(e.Peer.ID)
	if o.table.find(e.Peer.ID, e.pos) != nil {
		o.tableChangedAt(e)
		if o.isNear(e.pos) {
			o.log.Debug("evicted a neighbour", "peer", e.Peer)
			o.nearChanged(e.fact(true))
		}
	}
	delete(o.pending, e.Peer.ID)
	e.since = o.clock.Elapsed()
	o.table.bury(e)
	if c := o.contacts.find(e.member()); c != nil {
		c.state = failed
	}
}

func hasVoter(votes []Vote, voter peerid.ID) bool {
	return slices.ContainsFunc(votes, func(v Vote) bool { return v.Voter == voter })
}
