package node

import "github.com/murmur-search/murmur/internal/base/ring"

// Excuse tells a lab why the peer's acknowledgements do not count at a position of which it is a replica.
// It is empty if they count, or if the peer is none.
func (n *Node) Excuse(at ring.Position) string {
	if n.replica == nil {
		return ""
	}
	if role := n.replica.RoleAt(at); role.Writes || !role.Set.Has(n.client.Endpoint.ID()) {
		return ""
	}
	return n.replica.Explain(at)
}
