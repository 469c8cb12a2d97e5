package node

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// A founder that has lost its folder founds a second network, and only the calls of the old members show it.
// Anyone could make such calls, so the founder reports them and goes on.

// foreignCallMemory outlasts the pauses at which members call one that they have lost.
const foreignCallMemory = time.Hour

const foreignCallAdvice = "If this machine has lost its folder, it has founded a second, empty network. " +
	"Stop it, and start it on an empty --dir with --join and a member that you know. Otherwise nothing."

// foreignCall is the last one from a peer of another network.
type foreignCall struct {
	from netip.AddrPort
	at   time.Time
}

func (c *foreignCall) isRecent() bool { return c != nil && time.Since(c.at) < foreignCallMemory }

func (n *Node) noteForeignCall(from netip.AddrPort) {
	if last := n.foreignCall.Swap(&foreignCall{from, time.Now()}); !last.isRecent() && n.secret == nil {
		n.cfg.Log.Warn("a peer of another network calls this founder", "peer", from, "advice", foreignCallAdvice)
	}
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
