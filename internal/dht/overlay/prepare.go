package overlay

import (
	"cmp"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/reach"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// preparedRTT is a prepared contact's round trip when nothing better is known.
const preparedRTT = 100 * time.Millisecond

// Enrolled is a member of a network that is being prepared.
type Enrolled struct {
	Key  ed25519.PrivateKey
	Addr netip.AddrPort
}

// Roster is all the members of a network that is being prepared. It is safe for concurrent use.
type Roster struct {
	rules network.Rules
	view  *View
	all   *table
	// napping are those who have lately left it.
	napping *table
	encoded map[*entry]cbor.RawMessage
	mints   map[peerid.ID]transport.Mint
}

// NewRoster signs each member's record, and those of the members that are in the middle of a nap.
func NewRoster(rules network.Rules, members []Enrolled, napping ...Enrolled) (*Roster, error) {
	r := &Roster{rules: rules, all: enrol(rules, members), napping: enrol(rules, napping)}
	r.encoded, r.mints = make(map[*entry]cbor.RawMessage, len(members)), make(map[peerid.ID]transport.Mint, len(members))
	for _, m := range members {
		r.mints[m.peer().ID] = transport.NewMint(m.Key)
	}
	r.view = &View{Gap: 1 / float64(max(len(r.all.live), 1))}
	for _, e := range r.all.live {
		encoded, err := cbor.Marshal(e.Record)
		if err != nil {
			return nil, err
		}
		r.view.Members, r.encoded[e] = append(r.view.Members, new(e.member())), encoded
	}
	return r, nil
}

func (m Enrolled) peer() peerid.Peer {
	return peerid.Peer{ID: peerid.ID(m.Key.Public().(ed25519.PublicKey)), Addr: m.Addr}
}

// enrol returns a table of the whole ring.
func enrol(rules network.Rules, members []Enrolled) *table {
	t, id := newTable(0), rules.ID()
	for _, m := range members {
		t.live = append(t.live, &entry{Record: SignRecord(id, m.Key, m.peer(), 1), pos: rules.Position(m.peer())})
	}
	slices.SortFunc(t.live, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.pos, b.pos), slices.Compare(a.Peer.ID[:], b.Peer.ID[:]))
	})
	t.live = slices.CompactFunc(t.live, func(a, b *entry) bool { return a.pos == b.pos })
	return t
}

// View returns the whole ring.
func (r *Roster) View() *View { return r.view }

// Prepare writes the state that self would have after joining the roster's network, so that a
// large network can start as after a restart of every peer. A peer that is not on the roster
// starts as one that strangers cannot reach. rtt, if not nil, gives the round trip from self to
// a member, by which contacts are chosen.
func Prepare(w store.Writer, r *Roster, self peerid.Peer, rng *rand.Rand, rtt func(peerid.Peer) time.Duration) error {
	size, pos := float64(max(len(r.all.live), 1)), r.rules.Position(self)
	own := savedOwn{Self: self, Verdict: reach.Unreachable, Fresh: true, Size: uint32(size)}
	tables := savedTables[cbor.RawMessage]{Center: pos}
	if e := r.all.find(self.ID, pos); e != nil {
		t := table{center: pos, live: r.all.live, reach: [2]uint64{radius(r.rules, size), radius(r.rules, size)}}
		own.Record, own.Member, own.Verdict, own.Fresh = e.Record, true, reach.Reachable, false
		own.NearArc, own.Near = ring.Arc{From: pos - 1, To: pos}, []Fact{{Record: e.Record}}
		tables.Reach = t.reach
		for e := range t.within(t.arc()) {
			tables.Records = append(tables.Records, r.encoded[e])
		}
		for e := range r.napping.within(t.arc()) {
			if t.at(e.pos) == nil && t.rank(pos, e.pos) >= distantRanks {
				own.Near = append(own.Near, e.fact(true))
			}
		}
	}
	if rtt == nil {
		rtt = func(peerid.Peer) time.Duration { return preparedRTT }
	}
	for _, c := range r.contactsFor(self.ID, rng, rtt) {
		token := r.mints[c.ID].Issue(self, time.Now()) // a contact is one that has answered
		tables.Contacts = append(tables.Contacts, savedContact{Peer: c.Peer, RTT: c.rtt, Amongst: c.amongst, Token: token})
	}
	if err := put(w, metakey.OverlayOwn, own); err != nil {
		return err
	}
	unproven := []ring.Position{} // in a network that is in use, every member has brought tickets
	return cmp.Or(put(w, metakey.OverlayTables, tables), put(w, metakey.OverlayUnproven, unproven))
}

// contactsFor fills gaps by the rule that a running peer follows.
func (r *Roster) contactsFor(self peerid.ID, rng *rand.Rand, rtt func(peerid.Peer) time.Duration) []*contact {
	var cs contacts
	size := float64(max(len(r.all.live), 1))
	fill := func(pos ring.Position) bool {
		members := slices.DeleteFunc(r.view.Successors(pos, RoutePeers), func(m Member) bool {
			return m.ID == self || cs.find(m) != nil || !cs.wants(m.Pos, size)
		})
		if len(members) == 0 {
			return false
		}
		m := slices.MinFunc(pick(rng, members, rivals), func(a, b Member) int { return cmp.Compare(rtt(a.Peer), rtt(b.Peer)) })
		cs.list = slices.Insert(cs.list, cs.search(m.Pos), &contact{Member: m, rtt: rtt(m.Peer), amongst: float32(size)})
		return true
	}
	for range minContacts {
		fill(ring.Position(rng.Uint64()))
	}
	for gained := true; gained; {
		gained = false
		for _, g := range cs.gaps(size) {
			gained = fill(g.target(rng)) || gained
		}
	}
	return cs.list
}
