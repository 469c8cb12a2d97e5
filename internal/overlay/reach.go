package overlay

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/transport"
)

const (
	// knockers is how many peers are asked to knock in one test.
	knockers  = 2
	maxKnocks = 32
	// maxReachTests bounds the tests that we run for others at once.
	maxReachTests = 512
	// natMemory outlasts the holes that an earlier process has left in a NAT.
	natMemory = 2 * time.Minute
	// tinyNetwork is the size up to which there may well be no stranger to knock.
	tinyNetwork = 4
	// vagueTests is how many tests may prove nothing before we assume the best.
	vagueTests = 3
)

// verdict says whether strangers can reach this peer.
type verdict uint8

const (
	untested verdict = iota
	unreachable
	assumed // there was no stranger to try
	reachable
)

func (v verdict) stores() bool { return v >= assumed }

// reachability is the state of finding out our address, and whether strangers get through to it.
type reachability struct {
	verdict   verdict
	nonce     uint64        // of the latest test; 0 once it has succeeded
	expires   time.Duration // when a knock no longer counts for it
	failures  int           // tests in a row in which knocks went unanswered
	vague     int           // tests in a row that proved nothing
	notBefore time.Duration

	seenAt netip.AddrPort // another address at which peers have begun to see us
	seenBy transport.ID   // the first of them
	moved  bool           // a second has confirmed it

	knocks, tests int // running for others
}

// Unreachable reports whether the last test found that strangers cannot reach this peer.
func (o *Overlay) Unreachable() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.reach.verdict == unreachable
}

// keepReachable repeats the test, ever more rarely, until it succeeds.
func (o *Overlay) keepReachable() {
	for tries := 0; o.wakeReach.wait(o.ctx, backoff(time.Second, time.Hour, tries)); tries++ {
		o.mu.Lock()
		r := o.reach
		due := o.joined && (r.verdict != reachable || r.moved)
		o.mu.Unlock()
		if r.moved && r.failures == 0 || r.verdict == untested {
			tries = min(tries, 2)
		} else if r.verdict == assumed {
			tries = min(tries, 4) // often enough to catch any visitor of a seed
		}
		if due && sleep(o.ctx, r.notBefore-o.clock.Elapsed()) {
			o.testReach(o.ctx)
		}
		if r.verdict == untested && r.vague > 0 && r.vague < vagueTests {
			tries = -1 // a new network is waiting for this peer
		}
		if r.verdict == reachable && !r.moved {
			tries = 16 // nothing to do until woken
		}
	}
}

// testReach has strangers knock at our address. serveKnock handles a success.
func (o *Overlay) testReach(ctx context.Context) {
	o.mu.Lock()
	r := &o.reach
	via := o.contacts.sample(o.rng, 1)
	// Where every member is familiar, the only strangers are the seeds' visitors.
	if len(o.others.seeds) > 0 && (len(via) == 0 || r.verdict == assumed && r.vague%4 != 3) {
		via = pick(o.rng, slices.Clone(o.others.seeds), 1)
	}
	r.nonce, r.expires = o.rng.Uint64()|1, o.clock.Elapsed()+4*o.patience()
	req := Reach{Addr: o.cfg.Advertise, Nonce: r.nonce}
	o.mu.Unlock()
	if len(via) == 0 {
		return
	}
	rep, err := ask(ctx, o, ReachMethod, via[0], req, 4*o.patience())

	o.mu.Lock()
	defer o.mu.Unlock()
	r.notBefore = o.clock.Elapsed() + time.Second
	addr := o.cfg.Advertise
	if !addr.IsValid() {
		addr = netip.AddrPortFrom(rep.Observed.Addr().Unmap(), rep.Observed.Port())
	}
	switch {
	case err != nil || r.nonce == 0:
	case r.verdict == reachable && (!r.moved || addr != r.seenAt): // it does not confirm the move
	case rep.Unanswered > 0 || !o.dialable(addr):
		// A peer that has passed before gets a second test, because a stall looks like a NAT.
		if r.failures++; r.failures > 1 || r.verdict != reachable {
			o.setVerdict(unreachable, addr)
		}
	default:
		r.vague++
		// Peers that start together become each other's strangers a moment later.
		nobody := rep.Helpers == 0 && o.size() <= tinyNetwork && (r.vague > 1 || addr.Addr().IsLoopback())
		if (nobody || r.vague >= vagueTests) && (r.verdict == untested || r.moved && addr == r.seenAt) {
			o.setVerdict(assumed, addr)
		}
	}
}

func (o *Overlay) setVerdict(v verdict, addr netip.AddrPort) {
	r := &o.reach
	if v != r.verdict {
		o.log.Info("tested whether strangers can reach this peer", "address", addr, "stores", v.stores())
	}
	if v.stores() {
		o.move(addr)
	} else {
		o.resign()
		o.grant(CutOff, 0)
	}
	if v.stores() != r.verdict.stores() || !o.table.loaded {
		o.wakeRounds.raise()
	}
	r.verdict, r.moved, r.vague, r.seenAt = v, false, 0, netip.AddrPort{}
	o.tableChanged()
	o.saveSoon()
}

// observe notes where a partner saw our request come from. Two in a row that agree on a new
// address start a test of it.
func (o *Overlay) observe(by transport.Peer, addr netip.AddrPort) {
	r := &o.reach
	switch {
	case o.cfg.Advertise.IsValid() || !addr.IsValid() || addr.Addr().IsLoopback() && !o.self.Addr.Addr().IsLoopback():
	case addr == o.self.Addr:
		r.seenAt, r.moved = netip.AddrPort{}, false
	case addr == r.seenAt && (by.ID != r.seenBy || len(o.table.live) <= 2):
		if !r.moved {
			r.moved, r.failures = true, 0
			o.wakeReach.raise()
		}
	default:
		r.seenAt, r.seenBy = addr, by.ID
	}
}

func (o *Overlay) serveKnock(from transport.Peer, req Knock) (KnockResult, error) {
	stranger := !o.ep.SentTo(from.Addr)
	addr := netip.AddrPortFrom(req.Addr.Addr().Unmap(), req.Addr.Port())
	o.mu.Lock()
	defer o.mu.Unlock()
	r := &o.reach
	// A storing peer changes its address only to one that its partners have observed.
	expected := addr == o.self.Addr || !o.cfg.Advertise.IsValid() && (!r.verdict.stores() || r.moved && addr == r.seenAt)
	// After a pause, packets that were held up may have opened a NAT to peers that we no longer remember sending to.
	late := o.clock.Elapsed() > r.expires
	if !stranger || late || r.nonce == 0 || req.Nonce != r.nonce || !expected || !o.dialable(addr) {
		return KnockFamiliar, nil
	}
	r.nonce, r.failures = 0, 0
	o.setVerdict(reachable, addr)
	return KnockProved, nil
}

// serveReach has others knock at the asker's address. Peers that have just joined through us
// serve too: while a network is forming, they are the only strangers there are.
func (o *Overlay) serveReach(from transport.Peer, req Reach) (ReachReply, error) {
	target := from
	if req.Addr.IsValid() {
		target.Addr = req.Addr
	}
	o.mu.Lock()
	rep := ReachReply{Status: o.status(), Observed: from.Addr}
	busy := o.reach.tests >= maxReachTests
	helpers := o.helpers(from)
	o.mu.Unlock()
	if busy {
		return rep, transport.ErrBusy
	}
	if !o.dialable(target.Addr) || o.cfg.Rules.Public && target.Addr.Addr() != from.Addr.Addr() {
		rep.Unanswered = 1
		return rep, nil
	}
	defer o.count(&o.reach.tests)()

	ctx, cancel := context.WithTimeout(o.ctx, 2*o.patience())
	defer cancel()
	results := make(chan KnockResult, len(helpers))
	for _, p := range helpers {
		rep.Helpers += uint8(btoi(o.tasks.spawn(func() {
			result, err := DialBackMethod.Call(ctx, o.ep, p, DialBack{Target: target, Nonce: req.Nonce})
			if err != nil {
				result = KnockFamiliar // it proves nothing either
			}
			results <- result
		})))
	}
	for range rep.Helpers {
		switch <-results {
		case KnockProved:
			rep.Unanswered = 0
			return rep, nil
		case KnockUnanswered:
			rep.Unanswered++
		}
	}
	rep.Status.Wall = o.clock.Wall().UnixMilli()
	return rep, nil
}

// helpers chooses peers to knock for an asker.
func (o *Overlay) helpers(asker transport.Peer) []transport.Peer {
	var visitors []transport.Peer
	preferred := 1
	if o.others.visitedLately(o.clock.Elapsed()) {
		// Two that knock for each other make holes for each other. So a newcomer gets those that
		// came before it, and a member, which has had its turn at knocking, the latest.
		visitors = o.others.visitors
		if o.table.find(asker.ID, o.cfg.Rules.Position(asker)) != nil {
			visitors, preferred = visitors[max(0, len(visitors)-knockers):], knockers
		} else if i := slices.Index(visitors, asker); i >= 0 {
			visitors = visitors[:i]
		}
	}
	members := o.contacts.sample(o.rng, knockers+1)
	for _, e := range pick(o.rng, o.table.around(o.self.Pos, nearRanks), knockers+1) {
		members = append(members, e.Peer)
	}
	var helpers []transport.Peer
	add := func(from []transport.Peer, limit int) {
		for _, p := range pick(o.rng, slices.Clone(from), len(from)) {
			if len(helpers) < limit && p.ID != asker.ID && p.ID != o.id && !slices.Contains(helpers, p) {
				helpers = append(helpers, p)
			}
		}
	}
	add(visitors, preferred)
	add(members, knockers)
	add(visitors, knockers)
	return helpers
}

func (o *Overlay) serveDialBack(_ transport.Peer, req DialBack) (KnockResult, error) {
	o.mu.Lock()
	busy := o.reach.knocks >= maxKnocks
	o.mu.Unlock()
	if busy || !o.admissible(req.Target) {
		return 0, transport.ErrBusy
	}
	defer o.count(&o.reach.knocks)()
	ctx, cancel := context.WithTimeout(o.ctx, o.patience())
	defer cancel()
	result, err := KnockMethod.Call(ctx, o.ep, req.Target, Knock{Addr: req.Target.Addr, Nonce: req.Nonce})
	if !answered(err) {
		return KnockUnanswered, o.ctx.Err()
	}
	return max(result, KnockFamiliar), nil
}

// count adds one to a guarded counter until the returned function is called.
func (o *Overlay) count(n *int) (undo func()) {
	add := func(delta int) {
		o.mu.Lock()
		defer o.mu.Unlock()
		*n += delta
	}
	add(1)
	return func() { add(-1) }
}
