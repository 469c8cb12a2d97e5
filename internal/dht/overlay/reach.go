package overlay

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/reach"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// verdict is the judge's, as last acted on.
type verdict reach.Verdict

func (v verdict) stores() bool { return reach.Verdict(v).Stores() }

// reachability is the state of finding out our address, and whether strangers get through to it.
type reachability struct {
	reach.Judge
	verdict    verdict
	advertised []netip.AddrPort
	test       *reachTest // the one that is running
	rounds     int
	// public is the last IPv4 address at which a peer on the internet has seen us.
	public netip.Addr
	// outside is where members are said to be, if none has answered as a member since.
	outside *network.Realm
	// walled is the private address that a seed of our own realm has named in vain.
	walled netip.AddrPort
}

// reachTest collects the knocks at one address.
type reachTest struct {
	Reach
	via     peerid.ID
	expires time.Duration
	knocked netip.AddrPort // where any knock arrived
	helped  bool           // one came from another peer than via
	passed  bool
}

// Presence says how a peer is placed to be a member.
type Presence struct {
	Unreachable bool
	// ThinUplink says that it stores nothing because its link could not carry the answers, or not in time.
	ThinUplink bool
	// Realm is that of the members' addresses, and Outside says that this peer cannot send to it.
	Realm   network.Realm
	Outside bool
	// Walled is a member's address, if this peer is Outside because all of those are private.
	Walled netip.AddrPort
	// Displaced says that a storing peer is at another address than it was told to advertise.
	Displaced bool
	// Rival is the member that holds this peer's place, if any.
	Rival peerid.Peer
	// RivalIsHearsay says that it does not answer, as behind a router without hairpinning. Anyone could have made it up.
	RivalIsHearsay bool
}

// Presence returns what the tests of reachability have found.
func (o *Overlay) Presence() Presence {
	o.mu.Lock()
	defer o.mu.Unlock()
	r := &o.reach
	p := Presence{Unreachable: r.Verdict() == reach.Unreachable, ThinUplink: o.uplink.isUnfit(), Realm: o.realm()}
	if r.outside != nil && !slices.ContainsFunc(o.contacts.list, func(c *contact) bool { return c.state == healthy }) {
		p.Realm, p.Outside, p.Walled = *r.outside, true, r.walled
	}
	p.Displaced = o.own.member && len(r.advertised) > 0 && !slices.Contains(r.advertised, o.self.Addr)
	if o.storing() && o.outranked(&entry{Record: Record{Peer: o.self.Peer}, pos: o.self.Pos}) {
		p.Rival = o.table.at(o.self.Pos).Peer
	} else if rival := o.own.unheardRival; rival.Addr.IsValid() && o.Place(rival) == o.self.Pos {
		p.Rival, p.RivalIsHearsay = rival, true
	}
	return p
}

// realm is that of most members nearby or, failing those, of most contacts or of the seeds.
func (o *Overlay) realm() network.Realm {
	var count [network.NumRealms]int
	if o.storing() {
		for _, e := range o.table.around(o.self.Pos, nearRanks) {
			count[network.RealmOf(e.Peer.Addr)]++
		}
		count[network.RealmOf(o.self.Addr)]++
	} else {
		for _, c := range o.contacts.near(o.self.Pos, nearRanks) {
			count[network.RealmOf(c.Addr)] += btoi(c.state != failed)
		}
	}
	most := slices.Max(count[:])
	if n := len(o.others.seeds); most == 0 && n > 0 {
		return network.RealmOf(o.others.seeds[n-1].Addr)
	}
	if most == 0 && len(o.contacts.list) > 0 {
		return network.RealmOf(o.contacts.list[0].Addr) // they may all have stopped storing
	}
	return network.Realm(slices.Index(count[:], most))
}

// keepReachable tests whenever the judge asks for it.
func (o *Overlay) keepReachable() {
	for pause := time.Duration(0); o.wakeReach.Wait(o.ctx, pause); {
		o.mu.Lock()
		joined, waiting := o.joined, !o.followVerdict()
		// A former member's port is often closed only while its router restarts, and its ranges may be waiting for it.
		wasMember := o.shelf != nil
		pause = o.reach.Due() - o.clock.Elapsed()
		o.mu.Unlock()
		if !joined {
			pause = time.Hour // joining wakes us
		} else if pause <= 0 && !wasMember && o.rests() {
			pause = upkeepTime
		} else if pause <= 0 {
			o.testReach(o.ctx)
		} else if waiting {
			pause = min(pause, time.Second)
		}
	}
}

// testReach runs one round of tests.
func (o *Overlay) testReach(ctx context.Context) {
	var advertised []netip.AddrPort
	if o.cfg.LookUpAdvertise != nil {
		advertised = o.cfg.LookUpAdvertise(ctx)
	}
	o.mu.Lock()
	r := &o.reach
	o.advertise(advertised)
	plan, via := r.Plan(o.clock.Elapsed(), int(o.size()+0.5)), o.arranger()
	o.mu.Unlock()

	var findings []reach.Finding
	for _, addr := range plan.Addrs {
		f := reach.Finding{Addr: addr, Outcome: reach.Passed}
		if !plan.Routine || !o.ep.StrangerCame(reach.NATMemory) {
			f = o.testAddress(ctx, via, Reach{Addr: addr, Disguise: plan.Disguise})
		}
		if findings = append(findings, f); f.Outcome.EndsRound() {
			break
		}
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	o.log.Debug("tested reachability", "via", via, "findings", findings)
	if r.Astray() {
		o.changed.Raise() // its standing may show from now on
	}
	r.Conclude(o.clock.Elapsed(), findings)
	o.followVerdict()
}

// advertise gives the judge the advertised address that is in the network's realm. If there are none, the last still hold.
func (o *Overlay) advertise(addrs []netip.AddrPort) {
	r := &o.reach
	if len(addrs) > 0 {
		r.advertised = addrs
	}
	if len(r.advertised) == 0 {
		return
	}
	addr, realm := netip.AddrPortFrom(netip.Addr{}, r.advertised[0].Port()), o.realm()
	for _, a := range r.advertised {
		if network.RealmOf(a) == realm && (!addr.IsValid() || a == o.self.Addr) {
			addr = a
		}
	}
	r.Advertise(addr, o.clock.Elapsed())
}

// arranger chooses the peer that is to have others knock. It may be unset.
func (o *Overlay) arranger() peerid.Peer {
	contacts, seeds := o.contacts.sample(o.rng, nearRanks), pick(o.rng, slices.Clone(o.others.seeds), maxSeeds)
	peers, realm := slices.Concat(contacts, seeds), o.realm()
	// Where every member is familiar, the only true strangers are the seeds' visitors.
	if o.reach.rounds++; o.reach.Verdict() == reach.Assumed && o.reach.rounds%4 != 0 {
		peers = slices.Concat(seeds, contacts)
	}
	for _, p := range peers {
		if network.RealmOf(p.Addr) == realm {
			return p
		}
	}
	return peerid.Peer{}
}

// testAddress has others knock, and goes by what arrives here. The reply only says who tried in vain.
func (o *Overlay) testAddress(ctx context.Context, via peerid.Peer, req Reach) reach.Finding {
	if !via.Addr.IsValid() {
		return reach.Finding{}
	}
	limit := 5 * o.patience()
	o.mu.Lock()
	req.Nonce = o.rng.Uint64()
	t := &reachTest{Reach: req, via: via.ID, expires: o.clock.Elapsed() + limit}
	o.reach.test = t
	o.mu.Unlock()
	refused := o.ep.Stats().Drops[transport.DropOverShare]
	rep, err := ask(ctx, o.router, ReachMethod, via, req, limit)
	// A request that there is no upload to answer is not read, and may have been a knock.
	unread := o.ep.Stats().Drops[transport.DropOverShare] > refused
	if rep.Misdirected {
		o.greetSeeds(ctx) // the network has taken its realm since we were greeted
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	o.reach.test = nil
	o.observe(via, rep.Observed)
	stranger := slices.ContainsFunc(rep.Failed, func(addr netip.AddrPort) bool { return !o.ep.SentTo(addr) })
	f := reach.Finding{Addr: cmp.Or(t.knocked, req.Addr), Disguised: !stranger}
	switch {
	case t.passed:
		f.Outcome = reach.Passed
	case err != nil || unread:
		f.Outcome = reach.Void
	case t.knocked.IsValid() && (stranger || rep.FailedDisguised):
		f.Outcome = reach.Blocked
	case !t.knocked.IsValid() || len(rep.Failed) > 0 && !t.helped:
		f.Outcome = reach.Silent
	case rep.Helpers == 0:
		f.Outcome = reach.Alone
	default:
		f.Outcome = reach.Familiar
	}
	return f
}

func (o *Overlay) serveKnock(from peerid.Peer, req Knock) (KnockResult, error) {
	stranger, now := !o.ep.SentTo(from.Addr), o.clock.Elapsed()
	addr := netip.AddrPortFrom(req.Addr.Addr().Unmap(), req.Addr.Port())
	o.mu.Lock()
	defer o.mu.Unlock()
	t := o.reach.test
	if t == nil || t.passed || req.Nonce != t.Nonce || t.Addr.IsValid() && addr != t.Addr || !o.dialable(addr) {
		return KnockFamiliar, nil
	}
	t.knocked, t.helped = addr, t.helped || from.ID != t.via
	// After a pause, packets that were held up may have opened a NAT to peers that we no longer remember sending to.
	if t.passed = stranger && now <= t.expires && (req.Disguised || o.reach.Trusts(now)); t.passed {
		return KnockProved, nil
	}
	return KnockFamiliar, nil
}

// followVerdict makes the membership agree with the judge, and reports false if that has to wait.
func (o *Overlay) followVerdict() bool {
	r := &o.reach
	v, was := r.Verdict(), reach.Verdict(r.verdict)
	if o.uplink.isUnfit() {
		v = reach.Unreachable
	}
	if v == was && (!v.Stores() || r.Addr() == o.self.Addr) {
		return true
	}
	if v.Stores() {
		o.unshelve()
	}
	if v.Stores() && !o.mayMove(r.Addr()) {
		return false
	}
	if v.Stores() {
		o.log.Info("tested whether strangers can reach this peer", "verdict", v, "address", r.Addr(), "stores", true)
		o.move(r.Addr())
	} else {
		o.log.Info("tested whether strangers can reach this peer", "verdict", r.Verdict(), "stores", false)
		o.resign()
		o.footing.state.Lapse()
		o.standingChanged()
		if was.Stores() {
			o.shelve()
		}
	}
	if v.Stores() != was.Stores() || !o.table.loaded {
		o.wakeRounds.Raise()
	}
	r.verdict, o.usedAt = verdict(v), o.clock.Elapsed() // a new verdict is tested again before the peer rests
	o.tableChanged()
	o.saveSoon()
	return true
}

// setJudge starts over from a verdict that the membership already agrees with.
func (o *Overlay) setJudge(j reach.Judge) {
	o.reach.Judge, o.reach.verdict = j, verdict(j.Verdict())
}

// observe notes where a partner saw our request come from.
func (o *Overlay) observe(by peerid.Peer, addr netip.AddrPort) {
	if !o.dialable(addr) || network.RealmOf(addr) != o.realm() {
		return
	}
	if addr.Addr().Is4() && network.IsPublic(addr.Addr()) && network.IsPublic(by.Addr.Addr()) {
		o.reach.public = addr.Addr()
	}
	if o.reach.Observe(by.ID, addr, o.moves.witnesses <= 1, o.clock.Elapsed()) {
		o.wakeReach.Raise()
	}
}
