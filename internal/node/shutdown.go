package node

import "context"

// Shutdown closes the peer once the others can spare it, or when ctx ends.
func (n *Node) Shutdown(ctx context.Context) error {
	if n.replica != nil && ctx.Err() == nil {
		n.client.Overlay.Linger(ctx, n.replica.Duties)
	}
	return n.Close()
}
