package node

import "github.com/murmur-search/murmur/internal/base/ring"

// Duty tells a lab whether the peer answers reads at a position, whether it flags those answers, and whether its
// acknowledgements count there.
func (n *Node) Duty(at ring.Position) (reads, flags, writes bool) {
	if n.replica == nil {
		return false, false, false
	}
	role := n.replica.RoleAt(at)
	return role.Reads, role.Reads && role.Copy.Waits(), role.Writes
}
