// Package murmur embeds a peer of Murmur search, the people and keyword search of a social network
// with no server.
//
// [Start] runs a peer on a folder and a UDP port. Its methods publish signed posts and profiles,
// and search those of everyone else. The murmur command and its HTTP API are thin layers on them.
//
//	receipt, err := peer.Publish(ctx, murmur.Draft{Text: "The ferry runs again #storm"})
//	state, err := peer.Delete(ctx, receipt.ID, murmur.DefaultIdentity)
//	posts, err := peer.Search(ctx, murmur.Request{Query: "#storm ferry"})
//	people, err := peer.People(ctx, murmur.Request{Query: "harb"})
//	for event, err := range peer.Watch(ctx, murmur.Request{Query: "#storm OR #flood"}) { ... }
//
// [api.Peer] lists all the methods. The types here are aliases of those beside it, so this shows
// their fields:
//
//	go doc -all github.com/murmur-search/murmur/internal/api
package murmur

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/quietio"
	"github.com/murmur-search/murmur/internal/net/portmap"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

// socketBuffer holds a burst of requests while the process is not running.
const socketBuffer = 1 << 20

// Config describes a peer. Only Dir is required.
type Config struct {
	// Dir holds all of the peer's state. On an empty one it is a new peer.
	Dir string
	// Listen is the HOST:PORT of its UDP socket. The default is any free port on all addresses.
	Listen string
	// Join lists the HOST:PORT of running peers, or an invitation. A new peer without any founds a network.
	// Names are looked up whenever they are needed. Only a new peer fails to start if none has an address,
	// with ErrUnavailable if no name server answers.
	Join []string
	// Unanswered, if set, is called once while Start waits, when a new peer has heard from none of Join for 3 s.
	Unanswered func()
	// Advertise is the HOST:PORT at which others reach it, if that is not what they see.
	// Without it, a storing peer that the internet sees behind a router asks that to map its port.
	Advertise string
	// Gateway, if set, is the TCP HOST:PORT at which anyone, such as a browser, may read and send writes that they sign.
	// In a closed network they need the peer's GatewayToken.
	Gateway string
	// GatewayOrigins, such as "https://app.example", are the only web pages that a closed network's gateway answers.
	// GatewayHosts are the names and addresses under which it does, besides Gateway's own and, on this machine, localhost.
	// An open network's gateway answers all, unless either is set.
	GatewayOrigins, GatewayHosts []string
	// GatewayProxies are the addresses and ranges, besides loopback, whose X-Forwarded-For the gateway believes.
	GatewayProxies []string

	// Rate, such as "30/1m", and Work become the rules of a network that the peer founds.
	// Otherwise they may be left unset, and must agree with the network's if they are not.
	Rate string
	Work *int
	// Closed is another such rule: the network answers only peers that were given an invitation.
	Closed bool

	// ClientOnly makes a peer that searches and publishes but stores no shards.
	ClientOnly bool
	// MaxDiskBytes limits the store. Zero is no limit.
	MaxDiskBytes int64
	// UploadBitsPerSecond is the upload budget, and negative is no limit. Zero is 800 kbit/s,
	// or no limit in a network on loopback addresses, which has no uplink to spare.
	UploadBitsPerSecond int
	// Log is silent if nil. The peer waits for its handler, which must not block.
	Log *slog.Logger
}

// Peer is a running peer. Its methods are safe for concurrent use.
type Peer struct {
	// Methods are what a member can ask of it.
	Methods
	node *node.Node

	gatewayAddr  netip.AddrPort
	gatewayToken string
	closeGateway func() error
}

// Start runs a peer until Close. ctx bounds only the start, in which a new peer waits for one of
// those that it is to join.
func Start(ctx context.Context, cfg Config) (*Peer, error) {
	listener, err := cfg.listenForGateway()
	if err != nil {
		return nil, err
	}
	peer, err := start(ctx, cfg, nil)
	if listener == nil {
		return peer, err
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	if err := peer.startGateway(ctx, cfg, listener); err != nil {
		return nil, errors.Join(err, listener.Close(), peer.Close())
	}
	return peer, nil
}

// start runs one peer. host is nil unless that is a gateway's.
func start(ctx context.Context, cfg Config, host *node.Node) (*Peer, error) {
	inner, listen, err := cfg.resolve()
	if err != nil {
		return nil, err
	}
	inner.Host = host
	if inner.Store, err = cfg.openFolder(); err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP("udp", listen)
	if err != nil {
		return nil, errors.Join(err, inner.Store.Close())
	}
	_ = conn.SetReadBuffer(socketBuffer) // a smaller buffer only costs resends
	inner.Conn = quietio.UDP(conn)
	inner.MapPort = portmap.Keep
	inner.SpareSocket = func() (transport.PacketConn, error) {
		return net.ListenUDP("udp", &net.UDPAddr{IP: listen.IP, Zone: listen.Zone})
	}
	n, err := node.Start(ctx, inner)
	if err != nil {
		return nil, err
	}
	return &Peer{Methods: n, node: n, closeGateway: func() error { return nil }}, nil
}

// resolve checks the configuration before anything is written.
func (cfg Config) resolve() (inner node.Config, listen *net.UDPAddr, err error) {
	inner = node.Config{
		Work: cfg.Work, ClientOnly: cfg.ClientOnly, UploadBitsPerSecond: cfg.UploadBitsPerSecond, Unanswered: cfg.Unanswered, Log: cfg.Log,
		Closed: cfg.Closed, Version: node.Version(),
	}
	if cfg.Dir == "" {
		return inner, nil, api.Errorf(ErrInvalid, "a peer needs a folder")
	}
	if cfg.Work != nil && (*cfg.Work < 0 || *cfg.Work > network.MaxWork) {
		return inner, nil, api.Errorf(ErrInvalid, "work must be from 0 to %d bits", network.MaxWork)
	}
	if cfg.Rate != "" {
		if inner.Rate, inner.Period, err = network.ParseRate(cfg.Rate); err != nil {
			return inner, nil, node.BadSetting("rate", err)
		}
	}
	if listen, err = net.ResolveUDPAddr("udp", cmp.Or(cfg.Listen, ":0")); err != nil {
		return inner, nil, node.BadSetting("listen address", err)
	}
	if cfg.Advertise != "" {
		if inner.Advertise, inner.AdvertiseName, err = node.ParseAddress(cfg.Advertise); err != nil {
			return inner, nil, node.BadSetting("advertised address", err)
		}
	}
	var seeds []string
	if seeds, inner.Invited, err = readJoin(cfg.Join); err != nil {
		return inner, nil, err
	}
	onLoopback := listen.IP.IsLoopback()
	for _, seed := range seeds {
		addr, name, err := node.ParseAddress(seed)
		switch {
		case err != nil:
			return inner, nil, node.BadSetting("address to join", err)
		case addr.IsValid():
			inner.Join = append(inner.Join, addr)
		default:
			inner.JoinNames = append(inner.JoinNames, name)
		}
		onLoopback = onLoopback || addr.Addr().IsLoopback() || name.Host == "localhost"
	}
	inner.FreeOnLoopback = onLoopback && cfg.UploadBitsPerSecond == 0
	inner.SentFile = filepath.Join(cfg.Dir, "sent")
	return inner, listen, nil
}

// WithSigner returns the peer's methods with one identity: an Ed25519 key that the caller holds, in memory or in hardware.
// The peer never sees the secret, and does the key's proof of work itself. A pending write goes on without the signer.
func (p *Peer) WithSigner(signer crypto.Signer) (Methods, error) {
	return api.WithSigner(p.Methods, signer)
}

// LabelsFor returns a draft's labels, with those for the thread of a reply and for each @name. It publishes nothing.
func (p *Peer) LabelsFor(ctx context.Context, draft Draft) (Labelling, error) {
	return api.LabelsFor(ctx, p.Methods, draft)
}

// Addr is the address of the peer's UDP socket. Others can join it if Config.Listen names a host,
// and otherwise its port at an address of this machine.
func (p *Peer) Addr() netip.AddrPort { return p.node.Addr() }

// ErrLastCopy is from a Shutdown that may have taken the last copy of some posts. Keep the peer's folder.
var ErrLastCopy = node.ErrLastCopy

// Shutdown is Close for a storing peer that may be one of many to stop. If its stop would leave answers partial, it first
// runs on until the others can spare it: for up to 45 s, and about 20 s more for each further third that stops with it.
// If it has one of the last copies of some posts, it runs on until others have copied those, which can take many
// minutes. It stops when ctx ends, in either case.
// If it then knows of no other copy of some posts, and the whole network is not being stopped, it returns ErrLastCopy.
func (p *Peer) Shutdown(ctx context.Context) error {
	return errors.Join(p.closeGateway(), p.node.Shutdown(ctx))
}

// Close stops the peer at once. Writes that are not yet saved go on when it is started again.
func (p *Peer) Close() error { return errors.Join(p.closeGateway(), p.node.Close()) }
