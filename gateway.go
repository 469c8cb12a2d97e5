package murmur

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"sync"

	"github.com/murmur-search/murmur/internal/app/gateway"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

const (
	gatewayFolder    = "gateway"
	gatewayTokenFile = "gateway-token"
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
func (p *Peer) startGateway(ctx context.Context, host Config, listener net.Listener) (err error) {
	if p.node.Rules().Closed {
		if p.gatewayToken, err = loadGatewayToken(host.Dir); err != nil {
			return fmt.Errorf("the gateway's token: %w", err)
		}
	}
	log := cmp.Or(host.Log, slog.New(slog.DiscardHandler)).With("part", "gateway")
	guests, err := start(ctx, Config{
		Dir: filepath.Join(host.Dir, gatewayFolder), Listen: netip.AddrPortFrom(p.Addr().Addr(), 0).String(),
		ClientOnly: true, MaxDiskBytes: gatewayDiskBytes, UploadBitsPerSecond: host.UploadBitsPerSecond, Log: log,
	}, p.node)
	if err != nil {
		return fmt.Errorf("the gateway: %w", err)
	}
	sites, _ := host.gatewaySites() // listenForGateway has checked them
	sites.Token = p.gatewayToken
	sites.Any = !p.node.Rules().Closed && len(host.GatewayOrigins)+len(host.GatewayHosts) == 0
	server := gateway.Serve(listener, guests.node, sites, log)
	p.gatewayAddr = listener.Addr().(*net.TCPAddr).AddrPort()
	p.closeGateway = sync.OnceValue(func() error { return errors.Join(server.Close(), guests.Close()) })
	return nil
}

// GatewayAddr is where Config.Gateway is served, and otherwise not valid.
func (p *Peer) GatewayAddr() netip.AddrPort { return p.gatewayAddr }

// GatewayToken is the path of a closed network's gateway, whose URL is http://HOST:PORT/TOKEN. It is otherwise empty.
func (p *Peer) GatewayToken() string { return p.gatewayToken }

func loadGatewayToken(dir string) (string, error) {
	token, err := httpapi.ReadLine(dir, gatewayTokenFile)
	if token != "" || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return token, err
	}
	token = rand.Text()
	return token, httpapi.WriteLine(dir, gatewayTokenFile, token)
}
