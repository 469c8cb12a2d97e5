package node

import (
	"fmt"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/dht/overlay"
)

// These tell a peer that cannot reach the members' kind of address why, and what would let it in.

func outsideMessage(p overlay.Presence) string {
	where := fmt.Sprintf("%v addresses", p.Realm)
	if p.Walled.IsValid() {
		where = fmt.Sprintf("private addresses, such as %v", p.Walled)
	}
	return fmt.Sprintf("The network's members are at %s, and this device cannot reach them there.", where)
}

func outsideAdvice(p overlay.Presence) string {
	switch {
	case p.Walled.IsValid():
		return "That network serves only its own LAN. Connect to that, as by a VPN, " +
			"or have a new network founded with --advertise and the founder's public address."
	case p.Realm == network.Loopback4 || p.Realm == network.Loopback6:
		return "That network serves only its own machine. " +
			"For one that others can join, give every --join the machine's own address."
	default:
		return fmt.Sprintf("Connect this device to %v, and let --listen include it. The peer keeps trying.", p.Realm)
	}
}
