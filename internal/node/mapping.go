package node

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/quorum"
)

// keepPortMapped returns a function that ends the mapping. No router is asked until a peer on the
// internet has seen this one at an address that is not its machine's.
func (n *Node) keepPortMapped() (end func()) {
	cfg, o := &n.cfg, n.client.Overlay
	if cfg.MapPort == nil || cfg.Advertise.IsValid() || cfg.AdvertiseName.Host != "" || n.Addr().Addr().IsLoopback() {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for own := (netip.Addr{}); quorum.Sleep(ctx, time.Second); {
			seen := o.SeenFromInternet()
			if seen != own && !slices.Contains(slices.Concat(interfaceAddrs()...), seen) {
				cfg.MapPort(ctx, n.Addr().Port(), cfg.Log, o.Forwarded)
			}
			own = seen
		}
	}()
	return func() {
		cancel()
		<-ended
	}
}
