package node

import (
	"net/netip"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/async"
)

// keepPortMapped asks no router until a peer on the internet has seen this one
// at an address that is not its machine's.
func (n *Node) keepPortMapped() {
	cfg, o := &n.cfg, n.client.Overlay
	if cfg.MapPort == nil || cfg.Advertise.IsValid() || cfg.AdvertiseName.Host != "" || n.Addr().Addr().IsLoopback() {
		return
	}
	for own := (netip.Addr{}); async.Sleep(n.ctx, time.Second); {
		seen := o.SeenFromInternet()
		if seen != own && !slices.Contains(slices.Concat(interfaceAddrs()...), seen) {
			cfg.MapPort(n.ctx, n.Addr().Port(), cfg.Log, o.Forwarded)
		}
		own = seen
	}
}
