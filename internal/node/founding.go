package node

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A founder that has lost its folder founds a second network, and only the old members' calls show it. Anyone could
// make such calls, so the network goes on. But it marks all that is older than itself as lost, which makes the answers
// that reach back so far partial until an operator accepts the loss.

const (
	// foundingTime outlasts the pauses at which members call one that they have lost. Later calls mark nothing.
	foundingTime = 10 * time.Minute
	// retellEvery is how often a peer looks for members that have yet to hear of the mark.
	retellEvery = time.Second
)

// isFounding reports whether the peer may be one of a new network's first members.
func (n *Node) isFounding() bool {
	return n.isNew && (time.Since(n.started) < foundingTime || n.client.Overlay.Sizes().Members < ring.Quorum)
}

// noteRefounding takes the Unix time of the founding, once.
func (n *Node) noteRefounding(at int64) {
	select {
	case n.refounded <- at:
	default:
	}
}

// watchFounding marks the loss when the founder finds it, or a member hears of it from the peer that it joined.
func (n *Node) watchFounding(seed peerid.ID) {
	wire.RefoundedMethod.Handle(n.client.Endpoint, func(_ context.Context, from peerid.Peer, at int64) (struct{}, error) {
		if from.ID == seed {
			n.noteRefounding(min(at, n.clock.Now().Unix()))
		}
		return struct{}{}, nil
	})
	if !n.isNew {
		return
	}
	n.chores.Go(func() {
		select {
		case at := <-n.refounded:
			if n.isFounding() {
				n.replica.NoteLoss(at)
				n.tellOfRefounding(at)
			}
		case <-n.ctx.Done():
		}
	})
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
