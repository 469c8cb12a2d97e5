package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// lookUpPatience lets a resolver fall back on its second server.
const lookUpPatience = 8 * time.Second

// Name is an address with a host name. It is looked up whenever it is needed: name servers are often
// away while a device boots, and what they say changes.
type Name struct {
	Host string
	Port uint16
}

// ParseAddress reads a HOST:PORT as an address or else as a name.
func ParseAddress(hostPort string) (addr netip.AddrPort, name Name, err error) {
	host, service, err := net.SplitHostPort(hostPort)
	if err != nil {
		return addr, name, err
	}
	port, err := net.LookupPort("udp", service)
	ip, notIP := netip.ParseAddr(host)
	switch {
	case err != nil || port == 0 || host == "" || ip.IsUnspecified():
		return addr, name, fmt.Errorf("%q needs a host and a port", hostPort)
	case notIP != nil:
		return addr, Name{Host: host, Port: uint16(port)}, nil
	}
	return netip.AddrPortFrom(ip.Unmap(), uint16(port)), name, nil
}

// lookUp returns the addresses of those names that have any, IPv4 first, and why the others have none.
func (cfg *Config) lookUp(ctx context.Context, names ...Name) (addrs []netip.AddrPort, err error) {
	for _, name := range names {
		ips, failure := cfg.LookupHost(ctx, "ip", name.Host)
		for _, ip := range ips {
			addrs = append(addrs, netip.AddrPortFrom(ip.Unmap(), name.Port))
		}
		err = errors.Join(err, failure)
	}
	slices.SortFunc(addrs, netip.AddrPort.Compare)
	return addrs, err
}

// BadSetting does not blame the caller for a name server that is away.
func BadSetting(what string, err error) error {
	kind := api.ErrInvalid
	if lookup, ok := errors.AsType[*net.DNSError](err); ok && !lookup.IsNotFound {
		kind = api.ErrUnavailable
	}
	return api.Errorf(kind, "%s: %w", what, err)
}

// whereabouts is where a peer and its seeds are.
type whereabouts struct {
	advertise                    netip.AddrPort
	publicIP                     netip.Addr
	lookUpSeeds, lookUpAdvertise func(context.Context) []netip.AddrPort
}

// whereabouts does not hold up a peer for long, since one that has a network can do without names.
func (n *Node) whereabouts(ctx context.Context, self self) whereabouts {
	cfg := &n.cfg
	w := whereabouts{advertise: cfg.Advertise, lookUpSeeds: n.tolerant("address to join", cfg.JoinNames...)}
	if cfg.Host != nil {
		w.lookUpSeeds = cfg.Host.seedsForGuest
	}
	if cfg.AdvertiseName.Host != "" {
		w.lookUpAdvertise = n.tolerant("advertised address", cfg.AdvertiseName)
		if addrs := w.lookUpAdvertise(ctx); len(addrs) > 0 {
			w.advertise = addrs[0]
		}
	}
	if self.founder && self.rules.Public && localAddr(cfg.Conn).Addr().IsUnspecified() {
		w.publicIP = publicIP(interfaceAddrs())
	}
	return w
}

// tolerant returns a look-up that only logs its failure, and only when it begins.
func (n *Node) tolerant(what string, names ...Name) func(context.Context) []netip.AddrPort {
	var failing atomic.Bool
	return func(ctx context.Context) []netip.AddrPort {
		limited, cancel := context.WithTimeout(ctx, lookUpPatience)
		defer cancel()
		addrs, err := n.cfg.lookUp(limited, names...)
		if ctx.Err() == nil && !failing.Swap(err != nil) && err != nil {
			n.cfg.Log.Warn("cannot look up the "+what+"; going on without it, and trying again when it is needed", "err", err)
		}
		return addrs
	}
}
