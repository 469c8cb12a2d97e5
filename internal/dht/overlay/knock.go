package overlay

import (
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/transport"
)

const (
	// knockers is how many peers knock at a time in one test. One that is no stranger proves nothing,
	// so another takes its place, up to maxKnockers in all.
	knockers, maxKnockers = 2, 8
	// These bound what we do for others at once.
	maxReachTests = 512
	maxKnocks     = 32
	maxDisguises  = 4
)

// knocker tests other peers' reachability for them.
type knocker struct {
	*router
	knocks, disguises, tests int // running; host.mu guards them
}

// serveReach has others knock at the asker's address. Peers that have just joined through us
// serve too: while a network is forming, they are the only strangers there are.
func (k *knocker) serveReach(ctx context.Context, from peerid.Peer, req Reach) (ReachReply, error) {
	target := from
	if req.Addr.IsValid() {
		target.Addr = req.Addr
	}
	k.mu.Lock()
	rep := ReachReply{Status: k.near.status(), Observed: from.Addr}
	busy, realm := k.tests >= maxReachTests, k.near.realm()
	k.mu.Unlock()
	if busy {
		return rep, transport.ErrBusy
	}
	rep.Misdirected = network.RealmOf(from.Addr) != realm
	if !k.dialable(target.Addr) || network.RealmOf(target.Addr) != realm {
		return rep, nil
	}
	defer k.count(&k.tests)()

	// Either address may be somebody else's.
	if target != from && k.knock(k.ep, DialBack{Target: target, Nonce: req.Nonce}, transport.Earn(ctx, knockBytes)) == KnockUnanswered {
		return rep, nil
	}
	if target == from && !transport.Proven(ctx) && !k.receives(from, transport.Earn(ctx, pingBytes)) {
		return rep, transport.ErrBusy
	}

	k.mu.Lock()
	k.others.noteVisitor(target)
	self, _ := k.near.whoAmI()
	helpers := k.helpers(from, self.Pos)
	k.mu.Unlock()
	knock := DialBack{Target: target, Nonce: req.Nonce, Disguise: req.Disguise}
	if rep.Helpers = uint8(len(helpers)); len(helpers) == 0 && req.Disguise {
		helpers = []peerid.Peer{self.Peer}
	}
	if !k.haveKnock(helpers, knock, &rep) {
		// The asker has just sent to us. If we get through after the others have failed, it was not merely stalled.
		k.knock(k.ep, knock, nil)
	}
	rep.Status.Wall = k.clock.Wall().UnixMilli()
	return rep, nil
}

// haveKnock notes in rep the helpers that knock in vain, and reports whether any got through.
func (k *knocker) haveKnock(helpers []peerid.Peer, req DialBack, rep *ReachReply) (through bool) {
	ctx, cancel := context.WithTimeout(k.ctx, 2*k.patience())
	defer cancel()
	type outcome struct {
		helper peerid.Peer
		result KnockResult
		err    error
	}
	outcomes, running := async.NewInbox[outcome](), 0
	askNext := func() {
		if len(helpers) == 0 || ctx.Err() != nil {
			return
		}
		p := helpers[0]
		helpers = helpers[1:]
		running += btoi(k.tasks.TryGo(func() {
			result, err := DialBackMethod.Call(ctx, k.ep, p, req)
			outcomes.Put(outcome{p, result, err})
		}))
	}
	for range knockers {
		askNext()
	}
	for ; running > 0; running-- {
		switch got := outcomes.Next(); {
		case got.err != nil:
			askNext()
		case got.result == KnockProved:
			return true
		case got.result == KnockFamiliar:
			through = true
			askNext()
		default:
			if got.helper.ID != k.id {
				rep.Failed = append(rep.Failed, got.helper.Addr)
			}
			rep.FailedDisguised = rep.FailedDisguised || got.result == KnockUnansweredDisguised
		}
	}
	return through
}

// helpers chooses peers to knock for an asker.
func (k *knocker) helpers(asker peerid.Peer, self ring.Position) []peerid.Peer {
	var visitors []peerid.Peer
	preferred := 1
	if k.others.visitedLately(k.clock.Elapsed()) {
		// Two that knock for each other make holes for each other. So a newcomer gets those that
		// came before it, and a member, which has had its turn at knocking, the latest.
		visitors = k.others.visitors
		if k.near.lists(asker) {
			visitors, preferred = visitors[max(0, len(visitors)-knockers):], knockers
		} else if i := slices.Index(visitors, asker); i >= 0 {
			visitors = visitors[:i]
		}
	}
	if asker.Addr.Addr().IsPrivate() && k.near.lists(asker) {
		// Visitors can come through a forwarded port. That they cannot reach a LAN is no fault of its members.
		outside := func(p peerid.Peer) bool { return network.IsPublic(p.Addr.Addr()) }
		visitors = slices.DeleteFunc(slices.Clone(visitors), outside)
	}
	members := k.contacts.sample(k.rng, maxKnockers/2)
	for _, m := range pick(k.rng, k.near.around(self, nearRanks), maxKnockers) {
		members = append(members, m.Peer)
	}
	var helpers []peerid.Peer
	add := func(from []peerid.Peer, limit int) {
		for _, p := range pick(k.rng, slices.Clone(from), len(from)) {
			if len(helpers) < limit && p.ID != asker.ID && p.ID != k.id && !slices.Contains(helpers, p) {
				helpers = append(helpers, p)
			}
		}
	}
	add(visitors, preferred)
	add(members, knockers)
	add(visitors, knockers)
	if !k.ep.PressedForUpkeep() { // a seed in a burst leaves that to the asker's next test
		add(members, maxKnockers)
	}
	return helpers
}

func (k *knocker) serveDialBack(ctx context.Context, _ peerid.Peer, req DialBack) (KnockResult, error) {
	disguise := req.Disguise && k.cfg.SpareSocket != nil
	k.mu.Lock()
	busy := k.knocks >= maxKnocks || disguise && k.disguises >= maxDisguises
	k.mu.Unlock()
	if busy || !k.admissible(req.Target) {
		return 0, transport.ErrBusy
	}
	defer k.count(&k.knocks)()
	within := transport.Earn(ctx, knockBytes)
	if !disguise {
		return k.knock(k.ep, req, within), k.ctx.Err()
	}

	defer k.count(&k.disguises)()
	conn, err := k.cfg.SpareSocket()
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	spare, err := k.ep.Beside(conn)
	if err != nil {
		return 0, err
	}
	defer spare.Close()
	if result := k.knock(spare, req, within); result != KnockUnanswered {
		return result, nil
	}
	return KnockUnansweredDisguised, k.ctx.Err()
}

func (k *knocker) knock(from *transport.Endpoint, req DialBack, within *transport.Allowance) KnockResult {
	ctx, cancel := context.WithTimeout(k.ctx, k.patience())
	defer cancel()
	method := KnockMethod
	method.Within = within
	result, err := method.Call(ctx, from, req.Target, Knock{Addr: req.Target.Addr, Nonce: req.Nonce, Disguised: from != k.ep})
	switch {
	case !answered(err):
		return KnockUnanswered
	case result == KnockProved:
		return KnockProved
	default:
		return KnockFamiliar
	}
}

// count adds one to a guarded counter until the returned function is called.
func (k *knocker) count(n *int) (undo func()) {
	add := func(delta int) {
		k.mu.Lock()
		defer k.mu.Unlock()
		*n += delta
	}
	add(1)
	return func() { add(-1) }
}
