package portmap

import (
	"net"
	"net/netip"

	"github.com/jackpal/gateway"
)

// link is the machine's way to the internet. No other device on it than the gateway is asked or believed.
type link struct {
	gateway netip.Addr
	// local is the machine's address, as the gateway sees it.
	local netip.Addr
}

func defaultLink() (link, error) {
	ip, err := gateway.DiscoverGateway()
	if err != nil {
		return link{}, err
	}
	remote := &net.UDPAddr{IP: ip, Port: ssdpPort}
	route, err := net.DialUDP("udp4", nil, remote) // which sends nothing
	if err != nil {
		return link{}, err
	}
	local := route.LocalAddr().(*net.UDPAddr)
	return link{gateway: remote.AddrPort().Addr().Unmap(), local: local.AddrPort().Addr().Unmap()}, route.Close()
}
