package node

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/net/portmap"
)

// One peer's word changes where this one is seen, so the renewals that follow are rationed.
const earlyRenewalEvery, earlyRenewalsAtOnce = time.Minute, 4

// keepPortMapped asks no router until peers on the internet have seen this one at an address that is not its
// machine's. They may have in an earlier run: after a power cut, none can answer until one has a mapping.
func (n *Node) keepPortMapped() {
	cfg, o := &n.cfg, n.client.Overlay
	if cfg.MapPort == nil || cfg.Advertise.IsValid() || cfg.AdvertiseName.Host != "" || n.Addr().Addr().IsLoopback() {
		return
	}
	port, outer := n.Addr().Port(), o.LastReachedAt()
	for !isRoutersAddr(outer.Addr()) {
		for o.SeenFromInternet() == outer.Addr() {
			if !async.Sleep(n.ctx, time.Second) {
				return
			}
		}
		outer = netip.AddrPortFrom(o.SeenFromInternet(), port)
	}
	moved := async.NewSignal()
	n.chores.Go(func() { n.watchAddresses(moved) })
	cfg.MapPort(n.ctx, portmap.Request{Inner: port, Outer: outer.Port(), Moved: moved, Mapped: o.Forwarded, Log: cfg.Log})
}

func isRoutersAddr(addr netip.Addr) bool {
	return addr.Is4() && network.IsPublic(addr) && !slices.Contains(slices.Concat(interfaceAddrs()...), addr)
}

// watchAddresses raises moved when the machine or its router has another address.
func (n *Node) watchAddresses(moved async.Signal) {
	addresses := func() []netip.Addr {
		own := slices.DeleteFunc(slices.Concat(interfaceAddrs()...), netip.Addr.Is6)
		return append(own, n.client.Overlay.SeenFromInternet())
	}
	ration := rate.NewLimiter(rate.Every(earlyRenewalEvery), earlyRenewalsAtOnce)
	for last := addresses(); async.Sleep(n.ctx, time.Second); {
		if now := addresses(); !slices.Equal(now, last) && ration.Allow() {
			last = now
			moved.Raise()
		}
	}
}
