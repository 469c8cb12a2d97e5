package replica

import (
	"bytes"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// awaited is where members that are restoring have shown entries which this replica lacks.
// It is safe for concurrent use.
type awaited struct {
	placeOf func(peerid.Peer) ring.Position
	// polled is what polls are told.
	polled atomic.Pointer[polledRestorers]

	mu sync.Mutex
	by map[peerid.ID]promise
}

// promise is what one member has yet to restore. It lapses if the member is present and stops visiting,
// or once it has been away for a day.
type promise struct {
	// Gaps are those that comparisons have found, and Homes those that it fills from other shards.
	Gaps  spans `cbor:"1,keyasint,omitzero"`
	Homes spans `cbor:"2,keyasint,omitzero"`
	// BorneOut says that it speaks for a quorum. Earlier versions kept that in place of Signers.
	BorneOut bool `cbor:"3,keyasint,omitzero"`
	// Posts has what some of the Homes lack. Others may bring that, after the member has left.
	Posts map[ring.Position][]posting.ID `cbor:"4,keyasint,omitempty"`
	// Addr is the member's. Earlier versions kept none.
	Addr netip.AddrPort `cbor:"5,keyasint,omitzero"`
	// Vouched says that only its neighbours know it.
	Vouched bool `cbor:"6,keyasint,omitzero"`
	// Signers are the missing members of its side, for whom it speaks too.
	Signers []peerid.Peer `cbor:"7,keyasint,omitempty"`
	// Relayed is where other replicas await it. Only they can tell when those of listed have what they lack.
	Relayed spans `cbor:"8,keyasint,omitzero"`
	listed  spans
	// heeded is false while its neighbours are being asked.
	heeded bool
	// excused is when it was last known to be away.
	heard, excused time.Time
	// visiting says that it was restoring at its last visit.
	visiting bool
}

// hear takes in whether a visitor is restoring.
func (a *awaited) hear(from peerid.ID, restoring bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if p := a.by[from]; restoring {
		p.visiting, p.heard = true, time.Now()
		a.by[from] = p
	} else if len(p.Homes) > 0 {
		p.Gaps, p.Relayed, p.visiting = nil, nil, false
		a.by[from] = p
	} else {
		delete(a.by, from)
	}
}

// hearOfHome takes in whether a member has records for one.
func (a *awaited) hearOfHome(from peerid.ID, at ring.Position, restoring bool, posts []posting.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	p, known := a.by[from]
	if delete(p.Posts, at); restoring {
		p.notePosts(at, posts)
		p.Homes, p.heard = allIfMany(p.Homes.plus(span{Lo: at, Hi: at})), time.Now()
		a.by[from] = p
	} else if known {
		p.Homes, p.Relayed = p.Homes.minus(span{Lo: at, Hi: at}), p.Relayed.minus(span{Lo: at, Hi: at})
		a.by[from] = p
	}
}

func (p *promise) addSigners(signers []peerid.Peer) {
	for _, signer := range signers {
		isIt := func(other peerid.Peer) bool { return other.ID == signer.ID }
		if len(p.Signers) < wire.MaxAlibis && !slices.ContainsFunc(p.Signers, isIt) {
			p.Signers = append(p.Signers, signer)
		}
	}
}

// maxListedHomes bounds a promise's Posts. Any other home is flagged until the member says otherwise.
const maxListedHomes = 32

func (p *promise) notePosts(at ring.Position, posts []posting.ID) {
	if p.Posts == nil {
		p.Posts = map[ring.Position][]posting.ID{}
	}
	if len(posts) > 0 && len(posts) <= wire.MaxLacking && len(p.Posts) < maxListedHomes {
		p.Posts[at] = posts
	}
}

func (a *awaited) postsAt(home ring.Position) map[peerid.ID][]posting.ID {
	a.mu.Lock()
	defer a.mu.Unlock()
	by := map[peerid.ID][]posting.ID{}
	for member, p := range a.by {
		if posts := p.Posts[home]; posts != nil {
			by[member] = posts
		}
	}
	return by
}

// awaits reports whether records are being restored at a position.
func (r *Replica) awaits(at ring.Position) bool {
	a := &r.visits.awaited
	if a.isEmpty() {
		return false
	}
	if r.excuseAbsent(); !a.at(at) {
		return false
	}
	for member, posts := range a.postsAt(at) {
		if !slices.ContainsFunc(posts, func(id posting.ID) bool { return !r.holds(shard.KeyAt(at, id)) }) {
			a.hearOfHome(member, at, false, nil)
		}
	}
	return a.at(at)
}

func (r *Replica) excuseAbsent() {
	for member, vouched := range r.visits.awaited.silent() {
		if !vouched { // the sweep asks about the others
			r.visits.awaited.excuse(member.ID, r.presenceOf(member))
		}
	}
}

func (a *awaited) isEmpty() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.by) == 0
}

func (a *awaited) isVouchedFor(member peerid.ID) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.by[member].Vouched
}

func (a *awaited) forget(member peerid.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.by, member)
}

// silent returns the members that may be away, and whether only its neighbours know each.
func (a *awaited) silent() map[peerid.Peer]bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	members := map[peerid.Peer]bool{}
	for id, p := range a.by {
		if p.heeded && p.silence() > retellEvery {
			members[peerid.Peer{ID: id, Addr: p.Addr}] = p.Vouched
		}
	}
	return members
}

// excuse keeps the promise of a member that cannot visit from lapsing, until its day is over.
func (a *awaited) excuse(member peerid.ID, presence wire.Presence) {
	a.amend(member, func(p *promise) {
		switch presence {
		case wire.Missed:
			p.excused = time.Now()
		case wire.LongGone:
			p.excused = time.Time{}
		case wire.Listed, wire.Stranger:
		}
	})
}

func (p promise) silence() time.Duration { return min(time.Since(p.heard), time.Since(p.excused)) }

func (p promise) hasLapsed() bool { return p.silence() > gapsKept }

func (p promise) within(asked span) (parts []span) {
	for _, set := range [...]spans{p.Gaps, p.Homes, p.Relayed} {
		for _, s := range set {
			if part, hit := overlap(s, asked); hit && p.heeded {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// restorersIn returns those who are awaited in some spans, in the order of their keys.
func (a *awaited) restorersIn(flagged spans) (all []wire.Restorer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, p := range a.by {
		if where := (spans{}).plus(p.within(span{Hi: math.MaxUint64})...).within(flagged); len(where) > 0 {
			said := wire.Restorer{Member: peerid.Peer{ID: id, Addr: p.Addr}, Where: where, Signers: p.Signers}
			for _, home := range slices.Sorted(maps.Keys(p.Posts)) {
				said.Listed = append(said.Listed, span{Lo: home, Hi: home})
			}
			all = append(all, said)
		}
	}
	slices.SortFunc(all, func(x, y wire.Restorer) int { return bytes.Compare(x.Member.ID[:], y.Member.ID[:]) })
	return all
}

// relay takes other replicas' word on a restorer in place of their last, which stays in the kept spans.
// It reports whether that has changed anything.
func (a *awaited) relay(said wire.Restorer, kept spans) (changed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	p := a.by[said.Member.ID]
	relayed := p.Relayed.within(kept).minus(p.listed...).plus(said.Where...)
	if changed = !slices.Equal(relayed, p.Relayed); len(said.Where) > 0 {
		p.heeded, p.heard, p.Addr = true, time.Now(), said.Member.Addr
		p.addSigners(said.Signers)
	}
	if p.Relayed, p.listed = relayed, said.Listed; changed || len(said.Where) > 0 {
		a.by[said.Member.ID] = p
	}
	return changed
}

// relayed returns the members that are awaited on other replicas' word.
func (a *awaited) relayed() (members []peerid.Peer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, p := range a.by {
		if len(p.Relayed) > 0 {
			members = append(members, peerid.Peer{ID: id, Addr: p.Addr})
		}
	}
	return members
}

// amend does nothing unless the member is restoring.
func (a *awaited) amend(from peerid.ID, change func(*promise)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if p, restoring := a.by[from]; restoring {
		change(&p)
		a.by[from] = p
	}
}

func allIfMany(gaps spans) spans {
	if len(gaps) > maxVisitsPerPeer*wire.MaxLacking {
		return spansOf(ring.Arc{})
	}
	return gaps
}

// compared takes in where a span of a visitor's has more than ours.
func (a *awaited) compared(from peerid.ID, s span, lacking spans) {
	a.amend(from, func(p *promise) {
		if p.visiting {
			p.Gaps = allIfMany(p.Gaps.minus(s).plus(lacking...))
		}
	})
}

// at reports whether as many members as save a write are restoring a position. Fewer could flag any shard at will.
// Keys that have had one place in turn count once.
func (a *awaited) at(position ring.Position) bool {
	return len(a.within(span{Lo: position, Hi: position})) > 0
}

// within returns where in a span that is so.
func (a *awaited) within(asked span) spans {
	a.dropLapsed()
	a.mu.Lock()
	defer a.mu.Unlock()
	places := map[peerid.ID]ring.Position{}
	placeOf := func(member peerid.Peer) ring.Position {
		if _, placed := places[member.ID]; !placed {
			if places[member.ID] = ring.Place("key", member.ID[:]); member.Addr.IsValid() {
				places[member.ID] = a.placeOf(member)
			}
		}
		return places[member.ID]
	}
	var claims []claim[ring.Position]
	for id, p := range a.by {
		c := claim[ring.Position]{where: p.within(asked)}
		if len(c.where) == 0 {
			continue
		}
		c.voices = append(c.voices, placeOf(peerid.Peer{ID: id, Addr: p.Addr}))
		for _, signer := range p.Signers {
			c.voices = append(c.voices, placeOf(signer))
		}
		if p.BorneOut { // by two whose places were not kept
			c.voices = append(c.voices, c.voices[0]+1, c.voices[0]+2)
		}
		claims = append(claims, c)
	}
	return claimedByQuorum(claims)
}

func (a *awaited) dropLapsed() {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.by, func(_ peerid.ID, p promise) bool { return p.hasLapsed() })
}

// awaitsRecordsOf reports whether an author's posts or cutoffs are being restored.
func (r *Replica) awaitsRecordsOf(author posting.Key) bool {
	return r.awaits(shard.Author(author, shard.Posts).Home) || r.awaits(shard.Author(author, shard.Recalls).Home)
}

// sortedCBOR gives the same bytes for the same promise.
var sortedCBOR, _ = cbor.CoreDetEncOptions().EncMode()

// encoded returns nil for a member that flags nothing.
func (a *awaited) encoded(member peerid.ID) (encoded []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if p := a.by[member]; p.heeded && len(p.Gaps)+len(p.Homes)+len(p.Relayed) > 0 && !p.hasLapsed() {
		encoded, _ = sortedCBOR.Marshal(p) // which cannot fail
	}
	return encoded
}

func promisesIn(tx store.Reader) map[peerid.ID]promise {
	by := map[peerid.ID]promise{}
	for key, value := range store.Under(tx, store.Meta, []byte(metakey.AwaitedPrefix)) {
		if p := (promise{heeded: true, heard: time.Now()}); cbor.Unmarshal(value, &p) == nil {
			by[peerid.ID(key[len(metakey.AwaitedPrefix):])] = p
		}
	}
	return by
}

// keepPromise lets a member's outlast a restart, since its next visit may be ten minutes away.
func (r *Replica) keepPromise(of peerid.ID) {
	key := append([]byte(metakey.AwaitedPrefix), of[:]...)
	if kept, _ := store.Get(r.Store, store.Meta, key); bytes.Equal(kept, r.visits.awaited.encoded(of)) {
		return
	}
	_ = r.Store.Update(func(w store.Writer) error { // or else the next visit or sweep does
		w.MarkUpkeep()
		if encoded := r.visits.awaited.encoded(of); encoded != nil {
			return w.Put(store.Meta, key, encoded)
		}
		return w.Delete(store.Meta, key)
	})
}

func (r *Replica) eraseLapsedPromises() {
	a := &r.visits.awaited
	for member, vouched := range a.silent() {
		if vouched && a.encoded(member.ID) != nil {
			a.excuse(member.ID, agreedPresence(r.askNeighbours(r.ctx, member)))
		} else {
			a.excuse(member.ID, r.presenceOf(member))
		}
	}
	a.dropLapsed()
	for member := range store.Peek(r.Store, promisesIn) {
		r.keepPromise(member)
	}
}
