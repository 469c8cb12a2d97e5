package node

import (
	"context"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A founder that has lost its folder founds a second network, and only the old members' calls show it. Anyone could
// make such calls, so the network goes on. But it marks the first one's posts as lost, which makes its answers
// partial until an operator accepts the loss.

const (
	// foundingTime outlasts the pauses at which members call one that they have lost. Later calls mark nothing.
	foundingTime = 10 * time.Minute
	// retellEvery is how often a peer looks for members that have yet to hear of the mark.
	retellEvery = time.Second
)

// founding is stored with a new peer, until one of its runs has lasted foundingTime and the network has a quorum.
type founding struct {
	// Seed is the peer that this one joined, and Marked the Unix time that it has marked, if any.
	Seed   peerid.ID `cbor:"1,keyasint"`
	Marked int64     `cbor:"2,keyasint,omitzero"`
}

func (f founding) put(w store.Writer) error {
	return store.PutCBOR(w, store.Meta, []byte(metakey.Founding), f)
}

// isFounding is for a peer that has a stored founding, and reports whether that still lasts.
func (n *Node) isFounding() bool {
	return time.Since(n.started) < foundingTime || n.client.Overlay.Sizes().Members < ring.Quorum
}

// noteRefounding takes the Unix time of the founding, once.
func (n *Node) noteRefounding(at int64) {
	select {
	case n.refounded <- at:
	default:
	}
}

// watchFounding marks the loss when the founder finds it, or a member hears of it from the peer that it joined.
func (n *Node) watchFounding() {
	var f founding
	encoded, err := store.Get(n.cfg.Store, store.Meta, []byte(metakey.Founding))
	stored := err == nil && cbor.Unmarshal(encoded, &f) == nil
	wire.RefoundedMethod.Handle(n.client.Endpoint, func(_ context.Context, from peerid.Peer, at int64) (struct{}, error) {
		if from.ID == f.Seed {
			n.noteRefounding(min(at, n.clock.Now().Unix()))
		}
		return struct{}{}, nil
	})
	if stored {
		n.chores.Go(func() { n.seeFoundingThrough(f) })
	}
}

// seeFoundingThrough repeats the mark of an earlier run, which may have stopped before it had told everyone.
// If the disk fails, the next run only watches again.
func (n *Node) seeFoundingThrough(f founding) {
	for f.Marked == 0 && n.isFounding() && n.ctx.Err() == nil {
		select {
		case f.Marked = <-n.refounded:
			_ = n.cfg.Store.Update(f.put)
		case <-time.After(max(foundingTime-time.Since(n.started), retellEvery)):
		case <-n.ctx.Done():
		}
	}
	if f.Marked != 0 {
		n.replica.NoteLoss(f.Marked)
		n.tellOfRefounding(f.Marked)
	}
	if n.ctx.Err() == nil {
		_ = n.cfg.Store.Update(func(w store.Writer) error { return w.Delete(store.Meta, []byte(metakey.Founding)) })
	}
}

// tellOfRefounding reaches the members that have joined already. Later ones inherit the mark with their ranges.
func (n *Node) tellOfRefounding(at int64) {
	told := map[peerid.ID]bool{}
	for ok := true; ok && n.isFounding(); ok = async.Sleep(n.ctx, retellEvery) {
		for _, member := range n.client.Overlay.View().Members {
			if !told[member.ID] {
				ctx, cancel := context.WithTimeout(n.ctx, seedPatience)
				_, err := wire.RefoundedMethod.Call(ctx, n.client.Endpoint, member.Peer, at)
				told[member.ID] = err == nil
				cancel()
			}
		}
	}
}
