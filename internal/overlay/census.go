package overlay

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/transport"
)

const (
	maxCensus = 256
	// A sample shows the network whole once it has a lead of answers, and silentCost more for
	// each peer that is silent. The lead is larger when there is reason for doubt.
	usualLead  = 6
	doubtLead  = 18
	silentCost = 3
	// slowPass is one of the two passes of a census that may end a Whole standing. Together they
	// outlast most stalls. quickPass serves when there is no such standing to lose.
	slowPass  = 3500 * time.Millisecond
	quickPass = 1500 * time.Millisecond
	// canaries is how many peers that have answered are asked again in the second pass.
	canaries = 3
)

// census is one check of standing. It asks a growing random sample of the baseline, and stops
// as soon as the answers show the network whole.
type census struct {
	tally
	baseline []Member
	departed int  // how many of lease.departed the baseline includes
	counted  bool // this peer counts itself
	lead     int
	pass     time.Duration
	// borrowing, if set, ends the census early when it says that the tally will do.
	borrowing func(tally) bool

	order   []transport.Peer // the sample, the bands' partners first
	bands   []band           // for the first of order
	asked   int
	heard   map[transport.ID]Status
	replies chan reply
	void    bool // we were paused or offline, so it says nothing about the others
}

type reply struct {
	from   transport.ID
	status Status
	err    error
}

// newCensus draws a sample of at most limit peers, after the bands' partners.
func (o *Overlay) newCensus(bands []band, limit int) *census {
	l := &o.lease
	c := &census{
		tally: tally{began: o.clock.Elapsed()}, baseline: o.baseline(), departed: len(l.departed),
		counted: o.own.member, lead: doubtLead, pass: max(quickPass, o.patience()), heard: map[transport.ID]Status{},
	}
	if o.standing() == Whole {
		c.lead, c.pass = usualLead+silentCost*max(0, len(o.suspects)-1), slowPass
	}
	drawn := map[transport.ID]bool{o.id: true}
	for _, b := range bands {
		// While the baseline is frozen the table is one side's, and its members are no fair sample.
		if drawn[b.partner.ID] || l.frozen != nil {
			o.tasks.spawn(func() { _, _ = o.digest(b) })
			continue
		}
		drawn[b.partner.ID] = true
		c.order, c.bands = append(c.order, b.partner), append(c.bands, b)
	}
	for _, i := range o.rng.Perm(len(c.baseline)) {
		m := c.baseline[i]
		c.counted = c.counted || m.ID == o.id
		if len(c.order) < limit && !drawn[m.ID] {
			c.order = append(c.order, m.Peer)
		}
	}
	c.replies = make(chan reply)
	return c
}

// take runs the census.
func (o *Overlay) take(ctx context.Context, c *census) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call := func(p transport.Peer, f func() (Status, error)) {
		o.tasks.spawn(func() {
			status, err := f()
			select {
			case c.replies <- reply{p.ID, status, err}:
			case <-ctx.Done():
			}
		})
	}
	ping := func(p transport.Peer) { call(p, func() (Status, error) { return o.ping(ctx, p, c.pass) }) }

	for step := max(c.lead, len(c.bands)); c.asked < len(c.order); step = max(usualLead, c.asked) {
		for end := min(c.asked+step, len(c.order)); c.asked < end; c.asked++ {
			if i := c.asked; i < len(c.bands) {
				call(c.order[i], func() (Status, error) { return o.digest(c.bands[i]) })
			} else {
				ping(c.order[i])
			}
		}
		if c.collect(ctx, o.grace()) < 0 {
			return
		}
		if c.answers == 0 && c.asked >= doubtLead {
			break // asking more is no use while nobody answers
		}
	}
	if c.collect(ctx, c.began+c.pass-o.clock.Elapsed()) < 0 {
		return
	}

	// The second pass asks the silent again. Some that have answered are asked too: if they are
	// silent now, the fault is ours.
	began, again := o.clock.Elapsed(), 0
	sparse := c.asked < len(c.order)
	for _, p := range c.order[:c.asked] {
		if c.hasHeard(p.ID) {
			if again++; again > canaries {
				continue
			}
		}
		ping(p)
	}
	if replies := c.collect(ctx, c.pass); replies >= 0 {
		paused := o.clock.Elapsed()-began > c.pass+lateBy
		c.void = paused || replies == 0 && len(c.order) > 1 || sparse && replies > 0 || ctx.Err() != nil
	}
}

// collect counts the answers that come within d, or returns -1 as soon as the census is decided.
func (c *census) collect(ctx context.Context, d time.Duration) (replies int) {
	timer := time.NewTimer(d)
	defer timer.Stop()
	for !c.decided() {
		select {
		case r := <-c.replies:
			if !answered(r.err) {
				continue
			}
			replies++
			if !c.hasHeard(r.from) {
				c.heard[r.from] = r.status
				c.add(r.status)
			}
		case <-timer.C:
			return replies
		case <-ctx.Done():
			return replies
		}
	}
	return -1
}

func (c *census) hasHeard(id transport.ID) bool {
	_, ok := c.heard[id]
	return ok
}

func (c *census) decided() bool {
	return c.finding() == Whole || c.borrowing != nil && 2*c.count[Whole] > c.asked && c.borrowing(c.tally)
}

// finding is the standing if every peer that has not answered yet stays silent.
func (c *census) finding() Standing {
	if c.answers >= c.lead+silentCost*(c.asked-c.answers) {
		return Whole
	}
	self := 0
	if c.counted {
		self = 1
	}
	return judge(c.answers+self, len(c.order)+self)
}

func (c *census) silent() (ids []transport.ID) {
	for p := range slices.Values(c.order[:c.asked]) {
		if !c.hasHeard(p.ID) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// lenders returns a few of the peers that answered that they are Whole.
func (c *census) lenders() (peers []transport.Peer) {
	for _, p := range c.order[:c.asked] {
		if c.heard[p.ID].Standing == Whole && len(peers) < mergeRanks {
			peers = append(peers, p)
		}
	}
	return peers
}
