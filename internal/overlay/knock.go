package overlay

import (
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/network"
	"github.com/murmur-search/murmur/internal/transport"
)

const (
	// knockers is how many peers are asked to knock in one test.
	knockers = 2
	// These bound what we do for others at once.
	maxReachTests = 512
	maxKnocks     = 32
	maxDisguises  = 4
)

// serveReach has others knock at the asker's address. Peers that have just joined through us
// serve too: while a network is forming, they are the only strangers there are.
func (o *Overlay) serveReach(from transport.Peer, req Reach) (ReachReply, error) {
	target := from
	if req.Addr.IsValid() {
		target.Addr = req.Addr
	}
	o.mu.Lock()
	rep := ReachReply{Status: o.status(), Observed: from.Addr}
	busy, realm := o.reach.tests >= maxReachTests, o.realm()
	helpers := o.helpers(from)
	o.mu.Unlock()
	if busy {
		return rep, transport.ErrBusy
	}
	rep.Misdirected = network.RealmOf(from.Addr) != realm
	if !o.dialable(target.Addr) || network.RealmOf(target.Addr) != realm {
		return rep, nil
	}
	defer o.count(&o.reach.tests)()

	knock := DialBack{Target: target, Nonce: req.Nonce, Disguise: req.Disguise}
	if target != from && o.knock(o.ep, DialBack{Target: target, Nonce: req.Nonce}) == KnockUnanswered {
		return rep, nil // it may be somebody else's address
	}
	if rep.Helpers = uint8(len(helpers)); len(helpers) == 0 && req.Disguise {
		helpers = []transport.Peer{o.self.Peer}
	}
	if !o.haveKnock(helpers, knock, &rep) {
		// The asker has just sent to us. If we get through after the others have failed, it was not merely stalled.
		o.knock(o.ep, knock)
	}
	rep.Status.Wall = o.clock.Wall().UnixMilli()
	return rep, nil
}

// haveKnock notes in rep the helpers that knock in vain, and reports whether any got through.
func (o *Overlay) haveKnock(helpers []transport.Peer, req DialBack, rep *ReachReply) (through bool) {
	ctx, cancel := context.WithTimeout(o.ctx, 2*o.patience())
	defer cancel()
	type outcome struct {
		helper transport.Peer
		result KnockResult
		err    error
	}
	outcomes, running := make(chan outcome, len(helpers)), 0
	for _, p := range helpers {
		running += btoi(o.tasks.spawn(func() {
			result, err := DialBackMethod.Call(ctx, o.ep, p, req)
			outcomes <- outcome{p, result, err}
		}))
	}
	for range running {
		switch k := <-outcomes; {
		case k.err != nil:
		case k.result == KnockProved:
			return true
		case k.result == KnockFamiliar:
			through = true
		default:
			if k.helper.ID != o.id {
				rep.Failed = append(rep.Failed, k.helper.Addr)
			}
			rep.FailedDisguised = rep.FailedDisguised || k.result == KnockUnansweredDisguised
		}
	}
	return through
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
	disguise := req.Disguise && o.cfg.SpareSocket != nil
	o.mu.Lock()
	busy := o.reach.knocks >= maxKnocks || disguise && o.reach.disguises >= maxDisguises
	o.mu.Unlock()
	if busy || !o.admissible(req.Target) {
		return 0, transport.ErrBusy
	}
	defer o.count(&o.reach.knocks)()
	if !disguise {
		return o.knock(o.ep, req), o.ctx.Err()
	}

	defer o.count(&o.reach.disguises)()
	conn, err := o.cfg.SpareSocket()
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	spare, err := transport.New(transport.Config{Conn: conn, Key: o.cfg.Key, Network: o.network})
	if err != nil {
		return 0, err
	}
	defer spare.Close()
	if result := o.knock(spare, req); result != KnockUnanswered {
		return result, nil
	}
	return KnockUnansweredDisguised, o.ctx.Err()
}

func (o *Overlay) knock(from *transport.Endpoint, req DialBack) KnockResult {
	ctx, cancel := context.WithTimeout(o.ctx, o.patience())
	defer cancel()
	result, err := KnockMethod.Call(ctx, from, req.Target, Knock{Addr: req.Target.Addr, Nonce: req.Nonce, Disguised: from != o.ep})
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
func (o *Overlay) count(n *int) (undo func()) {
	add := func(delta int) {
		o.mu.Lock()
		defer o.mu.Unlock()
		*n += delta
	}
	add(1)
	return func() { add(-1) }
}
