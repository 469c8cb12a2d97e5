package overlay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// BanMethod passes on a jury's ban.
var BanMethod = transport.Method[jury.Ban, Empty]{Code: opcode.Ban, Class: transport.Membership}

// banFanout is the number of neighbours on each side, and of random members, to which a new ban is passed.
const banFanout = 2

// bans are the places that juries have emptied. Unlike an eviction, a ban cannot be refuted. It floods the
// tables that cover its place, and a peer that missed it is shown it when it passes on a record of that place.
type bans struct {
	places  map[ring.Position]*ban
	showing map[showing]struct{}
}

type ban struct {
	jury.Sentence
	proof jury.Ban
	// holder is the member that lost the place.
	holder peerid.Peer
}

type showing struct {
	to    peerid.ID
	place ring.Position
}

func newBans() bans { return bans{map[ring.Position]*ban{}, map[showing]struct{}{}} }

func (b *bans) pasts() map[ring.Position]jury.Past {
	pasts := make(map[ring.Position]jury.Past, len(b.places))
	for place, held := range b.places {
		pasts[place] = held.Past
	}
	return pasts
}

func (b *bans) restore(pasts map[ring.Position]jury.Past) {
	for place, past := range pasts {
		b.places[place] = &ban{Sentence: jury.Sentence{Past: past}}
	}
}

func (o *Overlay) sentence(place ring.Position) jury.Sentence {
	if b := o.bans.places[place]; b != nil {
		return b.Sentence
	}
	return jury.Sentence{}
}

func (o *Overlay) banned(place ring.Position) bool {
	b := o.bans.places[place]
	return b != nil && b.Holds(o.clock.Now())
}

// bannedQuorum returns the banned places on an arc, if they are enough to have been a set's quorum.
func (o *Overlay) bannedQuorum(arc ring.Arc) (places []ring.Position) {
	for place := range o.bans.places {
		if arc.Contains(place) && o.banned(place) {
			places = append(places, place)
		}
	}
	if len(places) < ring.Quorum {
		return nil
	}
	return places
}

// BannedQuorum reports whether an arc has that many.
func (o *Overlay) BannedQuorum(arc ring.Arc) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.bannedQuorum(arc) != nil
}

// Place returns a peer's place on the ring.
func (o *Overlay) Place(p peerid.Peer) ring.Position { return o.cfg.Rules.Position(p) }

// Banned reports whether this peer knows of a ban on another's place.
func (o *Overlay) Banned(p peerid.Peer) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.banned(o.Place(p))
}

// BannedUntil returns the end of this peer's own ban, and whether it has one.
func (o *Overlay) BannedUntil() (time.Time, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return time.Unix(o.sentence(o.self.Pos).Ends, 0), o.banned(o.self.Pos)
}

// Neighbours reports whether a peer is a member, at that address, and near enough to share a jury with this one.
func (o *Overlay) Neighbours(p peerid.Peer) bool {
	place := o.Place(p)
	o.mu.Lock()
	defer o.mu.Unlock()
	e := o.table.at(place)
	return e != nil && e.Peer == p && o.table.rank(o.self.Pos, place) < 2*jury.Ranks
}

// Present reports whether a peer answers a ping as a member with a standing.
// One that is cut off may know neither its jurors nor its fellows.
func (o *Overlay) Present(ctx context.Context, p peerid.Peer) bool {
	status, err := o.ping(ctx, p, probeTime)
	return err == nil && status.Member && status.Standing != standing.CutOff
}

// Jury returns the members that try a peer.
func (o *Overlay) Jury(accused peerid.Peer) (jurors []peerid.Peer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, e := range o.table.around(o.Place(accused), jury.Size/2) {
		jurors = append(jurors, e.Peer)
	}
	return jurors
}

// Condemn returns this peer's vote against another, unless it cannot see the whole network.
func (o *Overlay) Condemn(accused peerid.Peer) (vote jury.Vote, ok bool) {
	place := o.Place(accused)
	o.mu.Lock()
	until, ok := o.sentence(place).Next(o.clock.Now()), o.own.member && o.level() == standing.Whole
	o.mu.Unlock()
	if ok {
		vote = jury.Sign(o.network, o.cfg.Key, place, until)
	}
	return vote, ok
}

// Signed reports whether a vote against a place is its juror's.
func (o *Overlay) Signed(v jury.Vote, place ring.Position) bool {
	return o.cfg.Verify(v.Juror[:], v.Signed(o.network, place), v.Signature[:])
}

// Proclaim obeys and spreads a ban, if its votes are enough. Those must be Signed.
func (o *Overlay) Proclaim(b jury.Ban) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.obey(b) {
		for _, e := range o.table.around(b.Place, pushRanks) {
			o.showBan(e.Peer, b.Place)
		}
	}
}

func (o *Overlay) serveBan(from peerid.Peer, b jury.Ban) (Empty, error) {
	o.mu.Lock()
	_, news := o.weighBan(b)
	o.mu.Unlock()
	if !news || o.Distrusted(from.ID) {
		return Empty{}, nil
	}
	if slices.ContainsFunc(b.Votes, func(v jury.Vote) bool { return !o.Signed(v, b.Place) }) {
		o.Distrust(from.ID)
		return Empty{}, nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.obey(b)
	return Empty{}, nil
}

// weighBan returns the sentence that a ban's votes come to in our own view, and whether that is news.
func (o *Overlay) weighBan(b jury.Ban) (jury.Sentence, bool) {
	// On one side of a cut, peers that are far apart look like neighbours.
	if len(b.Votes) > jury.Size || !o.storing() || o.level() != standing.Whole || !o.table.arc().Contains(b.Place) {
		return jury.Sentence{}, false
	}
	near := o.table.around(b.Place, jury.Ranks)
	eligible := func(juror peerid.ID) bool {
		if left := o.table.departed(juror); left != nil {
			return o.clock.Elapsed()-left.at < forgetAfter && !o.banned(left.pos) && o.table.rank(left.pos, b.Place) < jury.Ranks
		}
		return slices.ContainsFunc(near, func(e *entry) bool { return e.Peer.ID == juror })
	}
	return o.sentence(b.Place).With(b.Ends(eligible, len(near)), o.clock.Now())
}

// obey empties a place and passes the ban on, if it is news.
func (o *Overlay) obey(b jury.Ban) bool {
	sentence, news := o.weighBan(b)
	if !news {
		return false
	}
	maps.DeleteFunc(o.bans.places, func(_ ring.Position, old *ban) bool { return old.Forgiven(o.clock.Now()) })
	held := cmp.Or(o.bans.places[b.Place], &ban{})
	held.Sentence, held.proof, o.bans.places[b.Place] = sentence, b, held
	o.unsaved.bans = true
	o.saveSoon()
	if b.Place == o.self.Pos {
		o.log.Warn("the neighbours found that this peer ignores writes, so it stops storing for a while", "until", sentence.Ends)
		o.dropOut()
	} else if e := o.table.at(b.Place); e != nil {
		o.log.Debug("banned a member", "peer", e.Peer)
		held.holder = e.Peer
		o.evict(e)
		o.showBan(e.Peer, b.Place)
	}
	for _, e := range slices.Concat(o.table.around(o.self.Pos, banFanout), pick(o.rng, slices.Clone(o.table.live), banFanout)) {
		o.showBan(e.Peer, b.Place)
	}
	return true
}

// showBan sends a peer the ban on a place, at most once in tellTime.
func (o *Overlay) showBan(to peerid.Peer, place ring.Position) {
	key, proof := showing{to.ID, place}, o.bans.places[place].proof
	if _, lately := o.bans.showing[key]; lately || to.ID == o.id || len(o.bans.showing) >= maxLanes {
		return
	}
	o.bans.showing[key] = struct{}{}
	o.tasks.TryGo(func() {
		ctx, cancel := context.WithTimeout(o.ctx, tellTime)
		defer cancel()
		_, _ = BanMethod.Call(ctx, o.ep, to, proof) // or else it is shown it again
		<-ctx.Done()
		o.mu.Lock()
		defer o.mu.Unlock()
		delete(o.bans.showing, key)
	})
}

// barred reports whether a fact is about a banned place. A member that passes such a record on is shown why.
func (o *Overlay) barred(from peerid.Peer, f Fact) bool {
	if len(o.bans.places) == 0 {
		return false
	}
	place := o.Place(f.Record.Peer)
	if !o.banned(place) {
		return false
	}
	// An address that we do not hold may be forged, and a ban is far longer than a record.
	if e := o.table.at(o.Place(from)); !f.Evicted && (e != nil && e.Peer == from || o.bans.places[place].holder == from) {
		o.showBan(from, place)
	}
	return true
}
