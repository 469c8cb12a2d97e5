package node

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/net/invitation"
)

// invitationLasts bounds a closed network's, which is left in mailboxes and chats.
const invitationLasts = 30 * 24 * time.Hour

// Invite returns the string by which a new peer joins this network.
func (n *Node) Invite(ctx context.Context, addresses ...string) (api.Invitation, error) {
	for _, address := range addresses {
		if _, _, err := ParseAddress(address); err != nil {
			return api.Invitation{}, BadSetting("address to invite to", err)
		}
	}
	if len(addresses) > invitation.MaxAddresses {
		return api.Invitation{}, api.Errorf(api.ErrInvalid, "an invitation holds up to %d addresses", invitation.MaxAddresses)
	}
	if len(addresses) == 0 {
		addresses = n.entrances(ctx)
	}
	if len(addresses) == 0 {
		return api.Invitation{}, api.Errorf(api.ErrUnavailable, "no storing peer answers, so name the HOST:PORT of one")
	}
	if n.rules.Closed && n.client.Overlay.DoubtsTime() {
		return api.Invitation{}, api.Errorf(api.ErrUnavailable,
			"too few members answer to confirm this machine's clock, by which an invitation expires")
	}
	ticket := n.secret.Ticket(n.clock.Now().Add(invitationLasts))
	text := invitation.Invitation{Network: n.rules.ID(), Secret: ticket, Addresses: addresses}.Encode()
	return api.Invitation{Text: text, Addresses: addresses, Closed: n.rules.Closed}, nil
}

// seedsForGuest returns where a second peer on this machine can find the network.
func (n *Node) seedsForGuest(ctx context.Context) (seeds []netip.AddrPort) {
	for _, entrance := range n.entrances(ctx) {
		if addr, name, _ := ParseAddress(entrance); addr.IsValid() { // this peer has written them
			seeds = append(seeds, addr)
		} else {
			named, _ := n.cfg.lookUp(ctx, name) // the others may do
			seeds = append(seeds, named...)
		}
	}
	return seeds
}

// entrances lists where a newcomer could find the network, this peer first.
func (n *Node) entrances(ctx context.Context) (addresses []string) {
	roster, _ := n.client.Overlay.Roster(ctx) // empty if nobody answers
	for _, e := range roster.Entries {
		switch {
		case e.Presence != standing.Present:
		case e.Peer.ID != n.client.Endpoint.ID():
			addresses = append(addresses, e.Peer.Addr.String())
		default:
			addresses = slices.Insert(addresses, 0, n.ownEntrance(e.Peer.Addr, len(roster.Entries) == 1))
		}
	}
	return addresses[:min(len(addresses), invitation.MaxAddresses)]
}

// ownEntrance prefers a name, which outlasts an address. A peer that nobody has dialed yet has only guessed its own,
// and then takes its first interface's: those of containers and tunnels come later.
func (n *Node) ownEntrance(listed netip.AddrPort, alone bool) string {
	if name := n.cfg.AdvertiseName; name.Host != "" {
		return net.JoinHostPort(name.Host, fmt.Sprint(name.Port))
	}
	if alone && listed.Addr().IsLoopback() && n.Addr().Addr().IsUnspecified() && !n.cfg.Advertise.IsValid() {
		for _, addr := range slices.Concat(interfaceAddrs()...) {
			if addr.Is4() && addr.IsGlobalUnicast() {
				return netip.AddrPortFrom(addr, listed.Port()).String()
			}
		}
	}
	return listed.String()
}
