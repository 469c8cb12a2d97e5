package overlay

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// When most members return at new addresses, none has the standing to sign its new one. So peers that are
// not whole first tell each other where they are, and calls are forwarded until the records have caught up.
const (
	// askedWhere is how many known members are asked at a time, besides the seeds.
	askedWhere = 16
	// maxMovers bounds those named in a reply, and those being checked.
	maxMovers = 16
)

// moves is the state of finding members that have moved.
type moves struct {
	seeking  bool
	checking []peerid.ID
	// sparedFor is a new address of our own that the neighbours have just been shown, and have let us leave for.
	sparedFor netip.AddrPort
	// held says that a move has had to wait since the last round.
	// Those that it waits for may need this peer's vote, and not know where it is.
	held bool
	// doubtful are members, as listed, whose calls are forwarded. Each may be a copy that has yet to find that out,
	// so its votes count as a doubled peer's until this peer has been Whole with one.
	doubtful []peerid.Peer
	// ports are those at which members whose calls are forwarded say that anyone can reach them.
	ports map[peerid.ID]uint16
	// witnesses is how many answered the last census, and so could say where this peer is.
	witnesses int
}

// seek asks around for members that have moved, for as long as some may have. It is called after each round.
func (o *Overlay) seek() {
	forwardings := o.ep.Forwardings()
	if o.moves.seeking || len(forwardings) == 0 && o.level() == standing.Whole && !o.reach.MayBeAstray() && !o.moves.held {
		return
	}
	o.moves.held = false
	voters := o.voters()
	var movers []peerid.Peer
	for _, f := range forwardings {
		movers = append(movers, f.New())
		o.contacts.list = slices.DeleteFunc(o.contacts.list, func(c *contact) bool { return c.Peer == f.Old })
	}
	// A contact that is no voter at its address may be the only peer that still answers.
	others := slices.DeleteFunc(o.contacts.sample(o.rng, askedWhere), func(p peerid.Peer) bool { return slices.Contains(voters, p) })
	asked := slices.Concat(o.others.seeds, pick(o.rng, movers, 1), pick(o.rng, voters, askedWhere), others)
	o.askAround(asked, netip.AddrPort{})
}

// askAround also shows those asked where this peer is. It ends after they have had time to check that.
// It may leave for the address next if those who can spare it would be a majority without it.
func (o *Overlay) askAround(peers []peerid.Peer, next netip.AddrPort) {
	o.moves.seeking = o.tasks.TryGo(func() {
		var asking sync.WaitGroup
		var sparing atomic.Int64
		for _, p := range peers {
			asking.Go(func() { sparing.Add(int64(btoi(o.askWhere(p)))) })
		}
		asking.Wait()
		async.Sleep(o.ctx, 2*o.patience())
		o.mu.Lock()
		defer o.mu.Unlock()
		if n := int(sparing.Load()); n == len(peers) || 2*n > len(peers)+1 {
			o.moves.sparedFor = next
		}
		o.moves.seeking = false
		o.wakeReach.Raise()
	})
}

func (o *Overlay) askWhere(p peerid.Peer) (spares bool) {
	rep, err := ask(o.ctx, o.router, WhereMethod, p, Empty{}, o.patience())
	if err != nil {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.observe(p, rep.Observed)
	o.follow(p, delivery{})
	o.notePort(p.ID, rep.Port)
	for _, mover := range rep.Movers[:min(len(rep.Movers), maxMovers)] {
		o.follow(mover, delivery{})
	}
	return rep.Spares
}

// notePort keeps a port for as long as its member's calls are forwarded.
func (o *Overlay) notePort(id peerid.ID, port uint16) {
	kept := map[peerid.ID]uint16{}
	for _, f := range o.ep.Forwardings() {
		if kept[f.Old.ID] = o.moves.ports[f.Old.ID]; f.Old.ID == id {
			kept[id] = port
		}
	}
	o.moves.ports = kept
}

func (o *Overlay) serveWhere(ctx context.Context, from peerid.Peer, _ Empty) (WhereReply, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.follow(from, pushedBy(ctx))
	rep := WhereReply{Status: o.status(), Observed: from.Addr, Spares: o.canSpareOne(), Port: o.reach.Addr().Port()}
	for _, f := range pick(o.rng, o.ep.Forwardings(), maxMovers) {
		f.To = netip.AddrPortFrom(f.To.Addr(), cmp.Or(o.moves.ports[f.Old.ID], f.To.Port()))
		rep.Movers = append(rep.Movers, f.New())
	}
	return rep, nil
}

// follow forwards to where a member is said to be, if it answers there and not where it is listed.
func (o *Overlay) follow(p peerid.Peer, how delivery) {
	listed, m := o.listed(p), &o.moves
	// After a move of our own, one that waits for its turn cannot enter our new table unless it is followed.
	former := slices.IndexFunc(o.revival.lastVoters, func(v peerid.Peer) bool { return v.ID == p.ID })
	if former >= 0 && !o.baseline().Knows(listed) {
		listed = o.place(o.revival.lastVoters[former])
	}
	if p.ID == o.id || listed.Peer == p || len(m.checking) >= maxMovers || slices.Contains(m.checking, p.ID) ||
		!o.dialable(p.Addr) || network.RealmOf(p.Addr) != network.RealmOf(listed.Addr) ||
		slices.ContainsFunc(o.ep.Forwardings(), func(f transport.Forwarding) bool { return f.New() == p }) {
		return
	}
	m.checking = append(m.checking, p.ID)
	within := how.allowance()
	o.tasks.TryGo(func() {
		if !o.anyAnswers(o.ctx, []peerid.Peer{listed.Peer}) && o.receives(p, within) {
			o.log.Info("a member answers at a new address", "peer", listed.Peer, "address", p.Addr)
			o.forward(listed.Peer, p.Addr)
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		m.checking = slices.DeleteFunc(m.checking, func(id peerid.ID) bool { return id == p.ID })
	})
}

func (o *Overlay) forward(listed peerid.Peer, to netip.AddrPort) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.moves.doubtful = appendLast(o.moves.doubtful, listed, wholeTable)
	o.ep.Forward(listed, to)
	o.wakeRounds.Raise()
}

// reviewDoubtful follows a census.
func (o *Overlay) reviewDoubtful(c *standing.Census) {
	o.moves.witnesses = c.Answers()
	state := o.footing.state
	whole := o.level() == standing.Whole && state.ConnectedSince(c.Began()-1)
	o.moves.doubtful = slices.DeleteFunc(o.moves.doubtful, func(p peerid.Peer) bool {
		forwarded := slices.ContainsFunc(o.ep.Forwardings(), func(f transport.Forwarding) bool { return f.Old == p })
		return !forwarded || whole && slices.Contains(c.Heard(), p)
	})
}

// listed returns the member with p's key, or else p at the place that its address gives.
// A request need not come from a member's own address, if it has moved or has several.
func (o *Overlay) listed(p peerid.Peer) Member {
	m := o.place(p)
	if e := o.table.find(p.ID, m.Pos); e != nil {
		return e.member()
	}
	for voter := range o.baseline().Voters() {
		if voter.ID == p.ID {
			return voter
		}
	}
	return m
}

// mayMove reports whether this peer can take an address now, and if not, sees to it. For one in another place it has
// to leave the ring and join again. Neighbours that have moved together do so one after another, or none would be left.
func (o *Overlay) mayMove(addr netip.AddrPort) bool {
	if !o.own.member || o.cfg.Rules.Position(peerid.Peer{ID: o.id, Addr: addr}) == o.self.Pos {
		return true
	}
	// The neighbours' word is seconds old by the time it counts, and they may have evicted another mover since.
	if !o.baseline().MayLeave(o.clock.Elapsed()) || !o.canSpareOne() || len(o.moves.checking) > 0 ||
		slices.ContainsFunc(o.ep.Forwardings(), o.goesFirst) {
		o.moves.sparedFor, o.moves.held = netip.AddrPort{}, true
		return false
	}
	if o.moves.sparedFor != addr && !o.moves.seeking {
		var neighbours []peerid.Peer
		for _, e := range o.table.around(o.self.Pos, pushRanks) {
			neighbours = append(neighbours, e.Peer)
		}
		o.askAround(neighbours, addr)
	}
	return o.moves.sparedFor == addr
}

// astray reports whether this peer is not where the others list it: it is seen elsewhere, or waits to leave its place.
func (o *Overlay) astray() bool {
	return o.reach.Astray() || o.reach.Verdict().Stores() && o.reach.Addr() != o.self.Addr
}

// canSpareOne reports whether a member may leave its seat. That counts as silent until it is dropped, and beside
// other such seats it may be one too many for any to be dropped.
func (o *Overlay) canSpareOne() bool {
	seats, empty := 1, 0
	for m := range o.baseline().Voters() {
		seats, empty = seats+1, empty+btoi(o.table.find(m.ID, m.Pos) == nil)
	}
	return empty == 0 || 4*(empty+1) <= seats
}

// goesFirst reports whether a neighbour has a lower key or has already left, and has yet to change its old seat for a new one.
func (o *Overlay) goesFirst(f transport.Forwarding) bool {
	old, next := o.place(f.Old), o.place(f.New())
	if !o.isNear(old.Pos) || old.Pos == next.Pos {
		return false
	}
	if o.table.find(old.ID, old.Pos) != nil {
		return slices.Compare(old.ID[:], o.id[:]) < 0
	}
	return o.table.find(next.ID, next.Pos) == nil || slices.Contains(slices.Collect(o.baseline().Voters()), old)
}
