package node

import (
	"context"
	"errors"

	"github.com/murmur-search/murmur/internal/disk/store"
)

// ErrLastCopy means that a peer has stopped, and found no other that has all of its posts.
var ErrLastCopy = errors.New("the peer has stopped, but may have the last copy of some posts: " +
	"it could confirm no other, so keep its folder and start it again")

// Shutdown closes the peer once the others can spare it, or when ctx ends. It may return ErrLastCopy.
func (n *Node) Shutdown(ctx context.Context) error {
	if ctx.Err() == nil && n.takesLastCopy(ctx) {
		return errors.Join(ErrLastCopy, n.Close())
	}
	return n.Close()
}

func (n *Node) takesLastCopy(ctx context.Context) bool {
	if n.replica != nil {
		return n.client.Overlay.Linger(ctx, n.replica.Duties) && n.cfg.Store.Count(store.Postings) > 0
	}
	return n.retiree != nil && n.retiree.MayHaveLastCopy(ctx)
}
