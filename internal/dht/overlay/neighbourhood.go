package overlay

import (
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
)

// These methods, with a few that membership uses itself, make an Overlay its router's neighbourhood.

func (o *Overlay) whoAmI() (Member, bool) { return o.self, o.own.member }

func (o *Overlay) lists(p peerid.Peer) bool { return o.table.find(p.ID, o.Place(p)) != nil }

// Lists reports whether the table has a peer at this very address.
func (o *Overlay) Lists(p peerid.Peer) bool {
	pos := o.Place(p)
	o.mu.Lock()
	defer o.mu.Unlock()
	e := o.table.find(p.ID, pos)
	return e != nil && e.Peer == p
}

func (o *Overlay) covers(pos ring.Position) bool {
	return o.storing() && o.table.arc().Contains(pos) && o.level() != standing.CutOff && o.currentView().Covers(pos)
}

func (o *Overlay) routes(pos ring.Position) bool {
	return o.covers(pos) || o.footing.stranded && o.storing() && o.currentView().Covers(pos)
}

func (o *Overlay) around(pos ring.Position, n int) (members []Member) {
	if o.reach.verdict.stores() {
		for _, e := range o.table.around(pos, n) {
			members = append(members, e.member())
		}
	}
	return members
}

func (o *Overlay) signers(pos ring.Position, goneFor time.Duration) []peerid.ID {
	return o.table.signers(pos, o.clock.Elapsed(), goneFor)
}

func (o *Overlay) heardFrom(m Member, s Status) {
	o.footing.state.Saw(m, o.clock.Elapsed())
	if o.noteTrouble(m.Peer, s); s.Member {
		o.noteLink(m.ID, s)
	}
	switch elsewhere := s.Realm != network.RealmOf(m.Addr); {
	case !s.Member:
	case elsewhere && s.Realm < network.NumRealms:
		o.reach.outside = new(s.Realm)
	case !elsewhere && !o.distrusted(m.ID):
		o.reach.outside = nil
	}
}

func (o *Overlay) contactsChanged() {
	o.unsaved.tables = true
	o.wakeSaver.Raise() // a few contacts can all be replaced before the next routine save
}
