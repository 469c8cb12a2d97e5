package replica

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/codec"
	"github.com/murmur-search/murmur/internal/metakey"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/standing"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
)

// Three lost members are believed for any range, since they may have saved writes among themselves. But two of
// them may crash before the cut heals. So the members of a side that has started over sign for each other beforehand.
// A side's newcomers were never lost, and count once they are members here: a signature must cost a place.

// company is the signatures that this peer has gathered since its side started over.
type company struct {
	StartedOver int64            `cbor:"1,keyasint,omitzero"`
	Companions  []wire.Companion `cbor:"2,keyasint,omitzero"`
}

func (r *Replica) loadCompany() (c company) {
	_ = r.Store.View(func(tx store.Reader) error { // without them it is believed as any other lost member
		return cbor.Unmarshal(tx.Get(store.Meta, []byte(metakey.Companions)), &c)
	})
	return c
}

func (r *Replica) saveCompany(c company) error {
	encoded, err := codec.Marshal(c)
	if err != nil {
		return err
	}
	return r.Store.Update(func(w store.Writer) error { return w.Put(store.Meta, []byte(metakey.Companions), encoded) })
}

// keepCompany asks ever less often after each change of the side, since its members do not all start over together.
func (r *Replica) keepCompany() {
	var due <-chan time.Time
	for pause := firstPause; ; pause *= 2 {
		select {
		case <-r.ctx.Done():
			return
		case <-r.visits.regrouped:
			pause = firstPause
		case <-due:
		}
		if due = nil; r.gatherCompanions() && pause < standing.LostAfter {
			due = time.After(pause)
		}
	}
}

// gatherCompanions asks the neighbours that have yet to sign, and reports whether another try may bring more.
func (r *Replica) gatherCompanions() (again bool) {
	since, c := r.Overlay.Standing().StartedOver, r.loadCompany()
	self, _ := r.Overlay.Self()
	if since == 0 {
		return false // it has joined the other side, and needs those that it has
	}
	if isLaterStart(since, c.StartedOver) {
		c = company{StartedOver: since}
	}
	had := len(c.Companions)
	for _, m := range r.Overlay.View().Successors(self.Pos+1, wire.MaxCompanions) {
		_, lost := r.Overlay.Lost(m.ID)
		signed := slices.ContainsFunc(c.Companions, func(known wire.Companion) bool { return known.Peer.ID == m.ID })
		if m.ID == r.self || lost || signed || len(c.Companions) == wire.MaxCompanions {
			continue
		}
		companion, err := callWithin(r.ctx, r.Endpoint, wire.CompanionMethod, m.Peer, struct{}{})
		if err != nil || companion == nil || companion.Peer.ID != m.ID || isLaterStart(since, companion.StartedOver) || !r.signedFor(r.self, *companion) {
			again = true
			continue
		}
		c.Companions = append(c.Companions, *companion)
	}
	return len(c.Companions) > had && r.saveCompany(c) != nil || again
}

// isLaterStart reports whether a date is that of another start over. The members and sides of one cut have different ones, but no side starts over twice in a day.
func isLaterStart(date, than int64) bool { return date-than >= int64(standing.LongAway/time.Second) }

func (r *Replica) serveCompanion(ctx context.Context, from peerid.Peer, _ struct{}) (*wire.Companion, error) {
	self, _ := r.Overlay.Self()
	since := r.Overlay.Standing().StartedOver
	_, lost := r.Overlay.Lost(from.ID)
	next := r.Overlay.View().Successors(r.Rules.Position(from), 1)
	if since == 0 || lost || len(next) == 0 || next[0].ID != from.ID {
		return nil, nil
	}
	// A newcomer remembers nobody as lost, and must not sign for one that is back from another side.
	if len(r.askAbout(ctx, from.ID, r.membersAround(ctx, next[0].Pos)).memories) > 0 {
		return nil, nil
	}
	companion := wire.Companion{Peer: self.Peer, StartedOver: since}
	companion.Signature = ed25519.Sign(r.Key, companion.Message(r.Verifier.Network, from.ID))
	return &companion, nil
}

func (r *Replica) signedFor(member peerid.ID, c wire.Companion) bool {
	return r.Verifier.Signature(c.Peer.ID[:], c.Message(r.Verifier.Network, member), c.Signature)
}

// weighCompanions reports whether the visitor was, during this absence, on a side with enough other members to save a write.
func (v *visitor) weighCompanions(ctx context.Context) bool {
	side := map[peerid.ID]bool{v.peer.ID: true}
	for _, c := range v.companions {
		meanwhile := v.absence.shows(func(l standing.Lost) bool { return l.LeftAt < c.StartedOver })
		if !side[c.Peer.ID] && meanwhile && v.signedFor(v.peer.ID, c) && (v.absenceOf(ctx, c.Peer, v.span.Lo).lost() || v.isMember(ctx, c.Peer)) {
			side[c.Peer.ID] = true
		}
		if len(side) == ring.Quorum {
			return true
		}
	}
	return false
}
