package node

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"

	"github.com/murmur-search/murmur/internal/base/network"
)

// foundingAddr returns the address that decides whether a new network is public, and its realm.
func foundingAddr(ctx context.Context, cfg *Config) (netip.Addr, error) {
	addr := cmp.Or(cfg.Advertise, localAddr(cfg.Conn)).Addr()
	if cfg.AdvertiseName.Host != "" {
		addrs, err := cfg.lookUp(ctx, cfg.AdvertiseName)
		if len(addrs) == 0 {
			return addr, BadSetting("advertised address", err)
		}
		addr = addrs[0].Addr()
	}
	if addr.IsUnspecified() {
		addr = publicIP(interfaceAddrs())
	}
	return addr.Unmap(), nil
}

// publicIP prefers IPv4, which more clients have. A public IPv6 address beside a private IPv4 one is that of
// a home or office, whose machines share a subnet and so could not make a public network.
func publicIP(interfaces [][]netip.Addr) (public netip.Addr) {
	for _, addrs := range interfaces {
		hasIPv4 := slices.ContainsFunc(addrs, func(a netip.Addr) bool { return a.Is4() && a.IsGlobalUnicast() })
		for _, addr := range addrs {
			switch {
			case !network.IsPublic(addr):
			case addr.Is4():
				return addr
			case !hasIPv4:
				public = cmp.Or(public, addr)
			}
		}
	}
	return public
}

// interfaceAddrs lists the addresses of each interface. A machine that cannot counts as private.
func interfaceAddrs() (interfaces [][]netip.Addr) {
	all, _ := net.Interfaces()
	for _, each := range all {
		var addrs []netip.Addr
		listed, _ := each.Addrs()
		for _, a := range listed {
			if prefix, err := netip.ParsePrefix(a.String()); err == nil {
				addrs = append(addrs, prefix.Addr())
			}
		}
		interfaces = append(interfaces, addrs)
	}
	return interfaces
}
