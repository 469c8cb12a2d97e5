package murmur

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"sync"

	"github.com/murmur-search/murmur/internal/gateway"
)

const (
	gatewayFolder = "gateway"
	// gatewayDiskBytes bounds what strangers' permits, receipts and pending writes take.
	gatewayDiskBytes = 256 << 20
)

// listenForGateway comes before anything is written. It returns nil if there is to be no gateway.
func (cfg Config) listenForGateway() (net.Listener, error) {
	if cfg.Gateway == "" {
		return nil, nil
	}
	if _, err := cfg.gatewaySites(); err != nil {
		return nil, err
	}
	listener, err := gateway.Listen(cfg.Gateway)
	if err != nil {
		return nil, fmt.Errorf("cannot serve the gateway: %w", err)
	}
	return listener, nil
}

func (cfg Config) gatewaySites() (gateway.Sites, error) {
	sites, err := gateway.ParseSites(cfg.GatewayOrigins, append([]string{cfg.Gateway}, cfg.GatewayHosts...))
	if err == nil {
		sites.Proxies, err = gateway.ParseProxies(cfg.GatewayProxies)
	}
	return sites, err
}

// startGateway gives strangers a second peer, with a key, a store and an outbox of its own.
// So no mistake in a route can reach the host's identities, mutes or writes.
func (p *Peer) startGateway(ctx context.Context, host Config, listener net.Listener) error {
	log := cmp.Or(host.Log, slog.New(slog.DiscardHandler)).With("part", "gateway")
	guests, err := start(ctx, Config{
		Dir: filepath.Join(host.Dir, gatewayFolder), Listen: netip.AddrPortFrom(p.Addr().Addr(), 0).String(),
		ClientOnly: true, MaxDiskBytes: gatewayDiskBytes, UploadBitsPerSecond: host.UploadBitsPerSecond, Log: log,
	}, p.node)
	if err != nil {
		return fmt.Errorf("the gateway: %w", err)
	}
	sites, _ := host.gatewaySites() // listenForGateway has checked them
	if p.node.Rules().Closed {
		log.Warn("any program that the gateway answers can read and write in this closed network", "gateway", listener.Addr())
	} else {
		sites.Any = len(host.GatewayOrigins)+len(host.GatewayHosts) == 0
	}
	server := gateway.Serve(listener, guests.node, sites, log)
	p.gatewayAddr = listener.Addr().(*net.TCPAddr).AddrPort()
	p.closeGateway = sync.OnceValue(func() error { return errors.Join(server.Close(), guests.Close()) })
	return nil
}

// GatewayAddr is where Config.Gateway is served, and otherwise not valid.
func (p *Peer) GatewayAddr() netip.AddrPort { return p.gatewayAddr }
