package replica

import (
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A replica copies what three returning members show, and only one may return. So the members of a side that has
// started over give each other alibis, and a survivor shows the word of those who are missing.

// alibisKept leaves room for neighbours who have gone.
const alibisKept = 4 * overlay.RoutePeers

func (r *Replica) serveAlibi(_ context.Context, from peerid.Peer, _ struct{}) (*wire.Alibi, error) {
	self, stores := r.Overlay.Self()
	if stands := r.Overlay.Standing(); !stores || stands.StartedOver == 0 || stands.Level != standing.Whole {
		return nil, nil
	}
	if !r.lists(r.Overlay.Caller(from)) {
		return nil, nil
	}
	a := &wire.Alibi{By: self.Peer, At: r.Clock.Now().Unix()}
	a.Signature = ed25519.Sign(r.Key, a.Message(r.Verifier.Network, from.ID))
	return a, nil
}

// gatherAlibis asks those who share ranges with this peer, ever more seldom, until each has given one.
func (r *Replica) gatherAlibis() {
	for async.Await(r.ctx, r.visits.sideChanged) {
		for pause := firstPause; r.ctx.Err() == nil && !r.askForAlibis(); pause = min(2*pause, sweepEvery) {
			side := r.Overlay.Standing().StartedOver
			if r.visits.sideChanged.Wait(r.ctx, pause); r.Overlay.Standing().StartedOver != side {
				pause = firstPause
			}
		}
	}
}

// askForAlibis reports whether none is left to get.
func (r *Replica) askForAlibis() (all bool) {
	side := r.Overlay.Standing().StartedOver
	if side == 0 {
		return true
	}
	self, _ := r.Overlay.Self()
	view := r.Overlay.View()
	near := slices.Concat(view.Successors(self.Pos, overlay.RoutePeers), view.Predecessors(self.Pos, overlay.RoutePeers))
	kept, all, gained := store.Peek(r.Store, alibisIn), true, false
	for _, m := range near {
		isIts := func(a wire.Alibi) bool { return a.By.ID == m.ID }
		if i := slices.IndexFunc(kept, isIts); m.ID == r.self || i >= 0 && kept[i].At >= side {
			continue
		}
		given, err := callWithin(r.ctx, r.Endpoint, wire.AlibiMethod, m.Peer, struct{}{})
		if err == nil && given != nil && isIts(*given) && given.At >= side && r.isSigned(given, r.self) {
			kept, gained = append(slices.DeleteFunc(kept, isIts), *given), true
		} else {
			all = false
		}
	}
	keep := func(w store.Writer) error {
		return store.PutCBOR(w, store.Meta, []byte(metakey.Alibis), kept[max(len(kept)-alibisKept, 0):])
	}
	return (!gained || r.Store.Update(keep) == nil) && all
}

// discardAlibis follows the restoring of all that a side saved, so that they bear out nothing that comes later.
// If this peer was on such a side when that began, or is now, it may have met only a part of the rest.
func (r *Replica) discardAlibis(sideThen int64) {
	if sideThen == 0 && r.Overlay.Standing().StartedOver == 0 && len(store.Peek(r.Store, alibisIn)) > 0 {
		// If this fails, the next return discards them.
		_ = r.Store.Update(func(w store.Writer) error { return w.Delete(store.Meta, []byte(metakey.Alibis)) })
	}
}

func alibisIn(tx store.Reader) (kept []wire.Alibi) {
	_ = cbor.Unmarshal(tx.Get(store.Meta, []byte(metakey.Alibis)), &kept) // or there are none
	return kept
}

func (r *Replica) isSigned(a *wire.Alibi, about peerid.ID) bool {
	return r.Verifier.Signature(a.By.ID[:], a.Message(r.Verifier.Network, about), a.Signature)
}

// alibisOfMissing returns the latest whose signers cannot speak for themselves.
func (r *Replica) alibisOfMissing() []wire.Alibi {
	kept := slices.DeleteFunc(store.Peek(r.Store, alibisIn), func(a wire.Alibi) bool { return r.lists(a.By) })
	return kept[max(len(kept)-wire.MaxAlibis, 0):]
}

// missingSigners returns those who bear a visitor out: they were missing here when they signed, and still are.
func (r *Replica) missingSigners(visitor peerid.ID, shown []wire.Alibi) (signers []peerid.Peer) {
	for _, a := range shown[:min(len(shown), wire.MaxAlibis)] {
		if since, missing := r.Overlay.MissingSince(a.By); missing && since < a.At && r.isSigned(&a, visitor) {
			signers = append(signers, a.By)
		}
	}
	return signers
}
