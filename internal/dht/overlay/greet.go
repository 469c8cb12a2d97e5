package overlay

import (
	"context"
	"net/netip"
	"slices"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/net/transport"
)

func (o *Overlay) seedAddresses(ctx context.Context) []netip.AddrPort {
	seeds := slices.Clone(o.cfg.Seeds)
	if o.cfg.LookUpSeeds != nil {
		seeds = append(seeds, o.cfg.LookUpSeeds(ctx)...)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return pick(o.rng, seeds, maxSeeds)
}

// greetSeeds returns as soon as one seed of our network has answered, or else one of their deputies.
func (o *Overlay) greetSeeds(ctx context.Context) bool {
	return o.greetAny(ctx, o.seedAddresses(ctx)) || o.greetAny(ctx, o.deputyAddresses())
}

// deputyAddresses returns none once this peer has another contact than its seeds.
func (o *Overlay) deputyAddresses() (addrs []netip.AddrPort) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if slices.ContainsFunc(o.contacts.list, func(c *contact) bool { return !slices.Contains(o.others.seeds, c.Peer) }) {
		return nil
	}
	for _, p := range o.others.deputies {
		addrs = append(addrs, p.Addr)
	}
	return addrs
}

func (o *Overlay) greetAny(ctx context.Context, seeds []netip.AddrPort) bool {
	return async.Any(o.tasks.TryGo, seeds, func(addr netip.AddrPort) bool { return o.greetSeed(ctx, addr) })
}

// greetSeed goes on to a member's own address if the seed was dialed in another realm than the members'.
// Others will then see this peer in theirs.
func (o *Overlay) greetSeed(ctx context.Context, addr netip.AddrPort) bool {
	helloCtx, cancel := context.WithTimeout(ctx, exchangeTime)
	defer cancel()
	welcome, err := o.ep.Hello(helloCtx, addr)
	if err != nil || welcome.Peer.ID == o.id {
		return false
	}
	instead, ok := o.greet(ctx, welcome.Peer)
	if ok || !o.admissible(instead) {
		return ok
	}
	if _, ok = o.greet(ctx, instead); !ok {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.reach.outside, o.reach.walled = new(network.RealmOf(instead.Addr)), netip.AddrPort{}
		if *o.reach.outside == network.RealmOf(addr) {
			o.reach.walled = instead.Addr
		}
	}
	return ok
}

// greet makes a peer one of our seeds, unless it is silent or names another instead.
func (o *Overlay) greet(ctx context.Context, seed peerid.Peer) (instead peerid.Peer, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTime)
	defer cancel()
	began := o.clock.Elapsed()
	// A peer of another network can say hello, but cannot read this.
	rep, err := GreetMethod.Call(ctx, o.ep, seed, Greet{Dialed: seed.Addr})
	if err != nil || rep.Instead.Addr.IsValid() {
		return rep.Instead, false
	}
	o.mu.Lock()
	o.others.seeds = slices.DeleteFunc(slices.Clone(o.others.seeds), func(p peerid.Peer) bool { return p.ID == seed.ID && p != seed })
	o.others.seeds = appendLast(o.others.seeds, seed, maxSeeds)
	for _, p := range rep.Deputies[:min(len(rep.Deputies), maxDeputies)] {
		if p.ID != o.id && o.admissible(p) {
			o.others.deputies = appendLast(o.others.deputies, p, maxSeeds)
		}
	}
	o.observe(seed, rep.Observed)
	o.mu.Unlock()
	o.heardAs(seed, rep.Status, o.clock.Elapsed()-began, true)
	return peerid.Peer{}, true
}

func (o *Overlay) serveGreet(ctx context.Context, from peerid.Peer, req Greet) (Greeted, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	dialed := netip.AddrPortFrom(req.Dialed.Addr().Unmap(), req.Dialed.Port())
	isWider := o.self.Addr.Addr().IsLoopback() && network.RealmOf(dialed) != o.realm() ||
		!network.IsPublic(o.self.Addr.Addr()) && network.IsPublic(dialed.Addr())
	if o.alone() && len(o.reach.advertised) == 0 && isWider && o.dialable(dialed) {
		o.standAlone(dialed)
	}
	elsewhere := network.RealmOf(dialed) != o.realm() || network.IsPublic(dialed.Addr()) && o.isWalledIn()
	if member := o.memberIn(o.realm()); elsewhere && member.Addr.IsValid() {
		return Greeted{Instead: member}, nil
	}
	o.expectVisitor(from, transport.Earn(ctx, pingBytes))
	o.others.visitedAt = o.clock.Elapsed()
	return Greeted{Status: o.status(), Observed: from.Addr, Deputies: o.contacts.sample(o.rng, maxDeputies)}, nil
}

// isWalledIn reports whether the network runs at private addresses alone. A joiner that has come through a
// forwarded port must then reach one of those, or every lookup would lead it nowhere.
func (o *Overlay) isWalledIn() bool {
	isPublic := func(e *entry) bool { return network.IsPublic(e.Peer.Addr.Addr()) }
	return o.level() == standing.Whole && !o.alone() && !slices.ContainsFunc(o.table.live, isPublic)
}

// expectVisitor makes a visitor of a peer that has greeted us, once it has shown that it receives at its address.
// Most do so unasked, with their request for a test. The others are pinged, unless there is a burst.
func (o *Overlay) expectVisitor(p peerid.Peer, within *transport.Allowance) {
	if o.others.greeters[p] || len(o.others.greeters) >= maxReachTests {
		return
	}
	o.others.greeters[p] = true
	o.tasks.TryGo(func() {
		async.Sleep(o.ctx, o.patience())
		o.mu.Lock()
		unproven := o.others.greeters[p]
		o.mu.Unlock()
		receives := unproven && !o.ep.PressedForUpkeep() && o.receives(p, within)
		o.mu.Lock()
		defer o.mu.Unlock()
		if receives {
			o.others.noteVisitor(p)
		}
		delete(o.others.greeters, p)
	})
}

// memberIn returns this peer or a contact, or nothing if none is a member in the realm.
func (o *Overlay) memberIn(realm network.Realm) peerid.Peer {
	if o.own.member && network.RealmOf(o.self.Addr) == realm {
		return o.self.Peer
	}
	for _, p := range o.contacts.sample(o.rng, nearRanks) {
		if network.RealmOf(p.Addr) == realm {
			return p
		}
	}
	return peerid.Peer{}
}
