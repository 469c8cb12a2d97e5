package node

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
)

// foreignCallMemory outlasts the pauses at which members call one that they have lost.
const foreignCallMemory = time.Hour

const foreignCallAdvice = "If this machine has lost its folder, it has founded a second, empty network. " +
	"Stop it, and start it on an empty --dir with --join and a member that you know. " +
	"Otherwise nothing, or 'murmur accept-loss' on most storing peers if answers are partial."

// foreignCall is the last one from a peer of another network.
type foreignCall struct {
	from netip.AddrPort
	at   time.Time
}

func (c *foreignCall) isRecent() bool { return c != nil && time.Since(c.at) < foreignCallMemory }

func (n *Node) noteForeignCall(from netip.AddrPort) {
	switch last := n.foreignCall.Swap(&foreignCall{from, time.Now()}); {
	case n.secret != nil: // it cannot ask the caller, whose address anyone could have forged
	case !last.isRecent():
		n.cfg.Log.Warn("a peer of another network calls this founder", "peer", from, "advice", foreignCallAdvice)
	case !n.isOneCaller(last.from, from): // a network that has saved a post has two more members
		n.noteRefounding(n.clock.Now().Add(-time.Since(n.started)).Unix())
	}
}

// isOneCaller reports whether two addresses cannot both be members of a network that was founded here before.
// A public one has one member in a subnet. The members of a private one can share even a host.
func (n *Node) isOneCaller(a, b netip.AddrPort) bool {
	arePublic := n.rules.Public && network.IsPublic(a.Addr()) && network.IsPublic(b.Addr())
	return a == b || arePublic && subnetOf(a) == subnetOf(b)
}

// subnetOf returns the /24 or /48. Places would not do, since two IPv6 subnets can share one here and not there.
func subnetOf(addr netip.AddrPort) netip.Prefix {
	ip := addr.Addr().Unmap()
	if ip.Is4() {
		return netip.PrefixFrom(ip, 24).Masked()
	}
	return netip.PrefixFrom(ip, 48).Masked()
}

// mayBeCalledAmiss reports whether a call that did not open may be a member's, for this address's last owner.
// An open founder has asked the caller.
func (n *Node) mayBeCalledAmiss() bool {
	return n.secret != nil && n.client.Overlay.Sizes().Members > 1
}

// folderProblems lists the signs that the peer does not run on the folder that others know it by.
func (n *Node) folderProblems(role api.Role) (problems []api.Problem) {
	if other := n.otherNetwork.Load(); other != nil {
		problems = append(problems, *other)
	} else if call := n.foreignCall.Load(); call.isRecent() && !n.mayBeCalledAmiss() {
		problems = append(problems, api.Problem{
			Code:    "other_network",
			Message: fmt.Sprintf("The peer at %v calls this one, but is of another network than it founded.", call.from),
			Advice:  foreignCallAdvice,
		})
	}
	if role != api.Client && n.replica.OnCopy() {
		problems = append(problems, api.Problem{
			Code:    "copied_folder",
			Message: "The folder counts as a backup until it has caught up. Several at once make answers partial.",
			Advice: "Wait, and restore no other meanwhile. " +
				"If it was only moved or upgraded, stop the peer, run `murmur mark-latest` and start it again.",
		})
	}
	return problems
}
