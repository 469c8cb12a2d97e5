package overlay

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/net/reach"
)

const (
	// A peer that has dropped out more than freeDrops times in dropMemory waits dropPenalty for
	// each further time before it is a member again. Answers may be partial meanwhile, so the wait ends well
	// within the minute that those may last.
	freeDrops   = 2
	dropMemory  = time.Hour
	dropPenalty = 10 * time.Second
	maxDrops    = 6
	// troubleMemory is how long after a pause or lapse an eviction is taken to be deserved.
	troubleMemory = 30 * time.Second
	// refuteEvery keeps a hostile accuser from making us introduce ourselves without end.
	refuteEvery = time.Second
)

// membership is this peer's own part in the ring.
type membership struct {
	record   Record // the newest that we have signed or seen, in this life or an earlier one
	member   bool
	founder  bool
	wanted   bool // Announce has been called and has yet to take effect
	stale    bool // there are votes against the record, or a newer one exists: sign another
	signedAt time.Duration
	drops    []time.Duration
	// awayUntil is when an Announce may take effect again.
	awayUntil time.Duration
	// unheardRival is said to hold our place, and has not answered us.
	unheardRival peerid.Peer
}

// IsMember reports whether this peer is in the ring, as far as it knows.
func (o *Overlay) IsMember() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.own.member
}

// Announce makes this peer a member. It takes effect later if the peer is cut off, keeps
// dropping out, or shares its subnet with a member that has a lower key.
func (o *Overlay) Announce() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.own.wanted = !o.own.member
	o.renewRecord()
}

// renewRecord signs a new incarnation if one is called for and allowed.
func (o *Overlay) renewRecord() {
	now := o.clock.Elapsed()
	if !o.storing() || o.level() == standing.CutOff || o.banned(o.self.Pos) {
		return
	}
	if o.own.member && o.own.stale && now-o.own.signedAt >= refuteEvery ||
		o.own.wanted && now >= o.own.awayUntil && (now >= o.own.notBefore() || o.shortHanded()) && !o.outranked(&entry{Record: Record{Peer: o.self.Peer}, pos: o.self.Pos}) {
		o.incarnate()
	}
}

// shortHanded reports whether over a quarter of the baseline is out. Answers are then partial until they are back.
func (o *Overlay) shortHanded() bool {
	all, out := 1, 1
	for m := range o.baseline().Voters() {
		all, out = all+1, out+btoi(!o.lists(m.Peer))
	}
	return out >= ring.Quorum && 4*out > all
}

func (m *membership) notBefore() time.Duration {
	if len(m.drops) <= freeDrops {
		return 0
	}
	return m.drops[len(m.drops)-1] + time.Duration(len(m.drops)-freeDrops)*dropPenalty
}

// incarnate enters the ring with a new record. The time of day keeps incarnations rising when
// the disk has gone back.
func (o *Overlay) incarnate() {
	next := max(min(o.own.record.Incarnation, math.MaxUint64-1)+1, uint64(max(o.clock.Now().Unix(), 0)))
	o.own.record = SignRecord(o.network, o.cfg.Key, o.self.Peer, next)
	o.own.member, o.own.wanted, o.own.stale = true, false, false
	o.own.signedAt = o.clock.Elapsed()
	o.table.put(&entry{Record: o.own.record, pos: o.self.Pos})
	o.tableChanged()
	o.nearChanged(Fact{Record: o.own.record})
	o.turns.end()
	o.settle()
}

// found starts a network of one.
func (o *Overlay) found() {
	o.own.founder = true
	o.standAlone(o.guessAddress())
}

// standAlone makes this peer the only member, at addr.
func (o *Overlay) standAlone(addr netip.AddrPort) {
	o.self = o.place(peerid.Peer{ID: o.id, Addr: addr})
	o.setJudge(reach.Founder(addr, o.clock.Elapsed()))
	o.table = newTable(o.self.Pos)
	o.table.reach, o.table.loaded = [2]uint64{halfRing, halfRing}, true
	o.joined = true
	o.startStanding(standing.Found(o.self, o.now()))
	o.incarnate()
}

func (o *Overlay) alone() bool {
	return o.own.member && len(o.table.live) == 1 && len(o.pending) == 0 && o.baseline().Alone()
}

// guessAddress is a lone member's address until a joiner says which one it dialed.
func (o *Overlay) guessAddress() netip.AddrPort {
	if o.cfg.Advertise.IsValid() {
		return o.cfg.Advertise
	}
	local, _ := netip.ParseAddrPort(o.ep.LocalAddr().String())
	ip := local.Addr().Unmap()
	if !ip.IsValid() || ip.IsUnspecified() {
		ip = cmp.Or(o.cfg.PublicIP, netip.AddrFrom4([4]byte{127, 0, 0, 1}))
	}
	return netip.AddrPortFrom(ip, local.Port())
}

// takeOwn handles a fact about this peer. believesOwn has weighed its votes.
func (o *Overlay) takeOwn(f Fact) {
	if f.Record.Incarnation < o.own.record.Incarnation {
		return
	}
	// No absence from before a record was signed can have earned votes against it.
	undeserved := o.steady() || f.Record == o.own.record && o.steadySince(o.own.signedAt)
	if f.Record.Incarnation > o.own.record.Incarnation {
		o.footing.state.Break() // the disk has missed whatever called for that record
	}
	o.own.record = f.Record
	if !o.own.member {
		return
	}
	o.own.stale = true
	if o.steady() {
		o.noteFalse(f.Votes, o.self.Pos)
	}
	if !f.Evicted || len(f.Votes) == 0 {
		return
	}
	o.footing.state.Break()
	o.changed.Raise()
	// After a split every member has been evicted by the other side. If all of them dropped out,
	// nobody would be left to catch up from.
	if undeserved || o.wasSplit() {
		o.log.Debug("refuting an eviction")
		o.renewRecord()
		return
	}
	o.log.Info("this peer was evicted while it was away, and will catch up")
	o.dropOut()
}

// dropOut ends the membership without a word to anyone.
func (o *Overlay) dropOut() {
	if !o.own.member {
		return
	}
	now := o.clock.Elapsed()
	recent := slices.DeleteFunc(o.own.drops, func(at time.Duration) bool { return now-at > dropMemory })
	o.own.drops = append(recent[max(0, len(recent)+1-maxDrops):], now)
	o.own.member = false
	o.table.remove(o.id, o.self.Pos)
	o.tableChanged()
	o.saveSoon()
}

// Resign ends the membership until the next Announce, and tells the neighbours, who would not
// notice by themselves.
func (o *Overlay) Resign() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.resign()
}

// ResignFor is Resign, and puts off any Announce for a while.
func (o *Overlay) ResignFor(d time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.own.awayUntil = o.clock.Elapsed() + d
	o.resign()
}

func (o *Overlay) resign() {
	if o.own.member {
		o.push(o.resignation(), o.table.around(o.self.Pos, pushRanks))
		o.dropOut()
	}
	o.own.wanted = false
}

func (o *Overlay) resignation() Fact {
	return Fact{Record: o.own.record, Votes: []Vote{SignVote(o.network, o.cfg.Key, o.own.record)}, Evicted: true}
}

// move gives this peer a new address. In the same place that takes only a new record; otherwise it is a leave and a join.
func (o *Overlay) move(addr netip.AddrPort) {
	if addr == o.self.Addr {
		return
	}
	next := o.place(peerid.Peer{ID: o.id, Addr: addr})
	if next.Pos == o.table.center {
		o.suspectTwin()
		o.self, o.own.stale = next, o.own.member
		o.renewRecord()
	} else {
		o.resign()
		o.self = next
		o.replaceBaseline(standing.New(o.self, o.now()))
		clear(o.pending)
		o.tableChanged()
	}
	o.saveSoon()
}
