package overlay

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/standing"
)

const (
	// slowPass is one of the two passes of a census that may end a Whole standing. Together they
	// outlast most stalls. quickPass serves when there is no such standing to lose.
	slowPass  = 3500 * time.Millisecond
	quickPass = 1500 * time.Millisecond
	// canaries is how many peers that have answered are asked again in the second pass.
	canaries = 3
)

// census sends the requests of one check of standing.
type census struct {
	*standing.Census
	ballot Ballot
	// bands are pulled by the same requests, where their partners are voters.
	bands   []band
	pass    time.Duration
	replies chan reply
	// buried says that some voter has evicted our present record.
	buried bool
}

type reply struct {
	from peerid.Peer
	DigestReply
	err error
}

func (o *Overlay) shortPass() time.Duration { return max(quickPass, o.patience()) }

func (o *Overlay) voters() (peers []peerid.Peer) {
	for m := range o.baseline().Voters() {
		peers = append(peers, m.Peer)
	}
	return peers
}

func (o *Overlay) newCensus(bands []band) *census {
	var partners []peerid.Peer
	for _, b := range bands {
		partners = append(partners, b.partner)
	}
	state, level := o.baseline(), o.level()
	o.footing.admitted = 0
	c := &census{Census: state.Begin(partners, len(o.suspects), o.now(), o.rng), bands: bands, pass: o.shortPass(), replies: make(chan reply)}
	if c.ballot.Motions = c.Motions; level == standing.Whole {
		c.pass = slowPass
	}
	// After a lapse the record stays unsent: a peer that has forgotten its eviction would take it.
	if o.own.member && level != standing.CutOff && (level == standing.Split || state.Borrows()) {
		c.ballot.Record = new(o.own.record)
	}
	return c
}

// take runs the census. It is void if we were paused or offline, and then says nothing about the others.
func (o *Overlay) take(ctx context.Context, c *census) (void bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	poll := func(p peerid.Peer) {
		pass := c.pass
		call := func() (DigestReply, error) {
			return ask(ctx, o.router, DigestMethod, p, Digest{Ballot: &c.ballot}, pass)
		}
		if i := slices.IndexFunc(c.bands, func(b band) bool { return b.partner == p }); i >= 0 {
			b := c.bands[i]
			c.bands, call = slices.Delete(c.bands, i, i+1), func() (DigestReply, error) { return o.digest(b, &c.ballot) }
		}
		o.tasks.TryGo(func() {
			rep, err := call()
			o.mu.Lock()
			o.observe(p, rep.Observed)
			rep.Vote.Returning = rep.Vote.Returning || slices.Contains(o.moves.doubtful, p)
			o.mu.Unlock()
			async.Send(ctx, c.replies, reply{p, rep, err})
		})
	}

	for wave := c.Next(); len(wave) > 0; wave = c.Next() {
		for _, p := range wave {
			poll(p)
		}
		for _, b := range c.bands {
			o.tasks.TryGo(func() { _, _ = o.digest(b, nil) })
		}
		if c.bands = nil; c.collect(ctx, o.grace(), func() bool { return c.Decided() && !c.Hopeful() }) < 0 {
			return false
		}
	}
	if c.collect(ctx, c.Began()+c.pass-o.clock.Elapsed(), c.Decided) < 0 {
		return false
	}

	// A borrowed level has only what is left of its lenders', which two slow censuses would outlast.
	if c.IsLentWhole() {
		c.pass = min(c.pass, o.shortPass())
	}
	// The second pass asks the silent again. Some that have answered are asked too: if they are
	// silent now, the fault is ours.
	began := o.clock.Elapsed()
	heard := c.Heard()
	for _, p := range append(c.Silent(), heard[:min(len(heard), canaries)]...) {
		poll(p)
	}
	replies := c.collect(ctx, c.pass, c.Decided)
	paused, unfinished := o.clock.Elapsed()-began > c.pass+lateBy, !c.Exhausted()
	return replies >= 0 && (paused || replies == 0 && c.Size() > 1 || unfinished && replies > 0 || ctx.Err() != nil)
}

// collect counts the answers that come within d, or returns -1 as soon as it is done.
func (c *census) collect(ctx context.Context, d time.Duration, done func() bool) (replies int) {
	timer := time.NewTimer(d)
	defer timer.Stop()
	for !done() {
		select {
		case r := <-c.replies:
			if replies += btoi(answered(r.err)); r.err == nil {
				c.Hear(r.from, r.Vote)
				c.buried = c.buried || r.Buried && c.ballot.Record != nil
			}
		case <-timer.C:
			return replies
		case <-ctx.Done():
			return replies
		}
	}
	return -1
}

// vote answers another peer's census.
func (o *Overlay) vote(request context.Context, from peerid.Peer, ballot *Ballot, rep *DigestReply) {
	o.mu.Lock()
	asker := o.listed(from)
	returning := ballot.Record != nil && ballot.Record.Peer.ID == from.ID && o.baseline().Knows(asker)
	// A far record is not checked, so a former member may bring one only for the place that it had.
	returning = returning && (o.Place(ballot.Record.Peer) == asker.Pos || o.isNear(o.Place(ballot.Record.Peer)))
	o.mu.Unlock()
	if returning {
		o.absorb(from, []Fact{{Record: *ballot.Record}}, pushedBy(request))
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.storing() {
		return
	}
	rep.Vote = o.baseline().Vote(asker, ballot.Motions, o.now())
	if ballot.Farewell {
		rep.Vote.Full = o.footing.full.Load()
		o.baseline().NoteFarewell(asker, o.now())
		o.baseline().TakeLeave(asker, o.now())
	}
	rep.Buried = returning && o.buried(*ballot.Record)
	if rep.Vote.Seat == standing.Missing && rep.Vote.Level != standing.Whole {
		o.wakeRounds.Raise() // the cut may have healed
	}
}
