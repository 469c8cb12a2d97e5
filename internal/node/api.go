// Package node assembles a peer from its mechanisms. It is handed its packet connection, store,
// clock and random source, so that many peers can run in one process and in virtual time.
package node

import (
	"context"
	"crypto/ed25519"
	"io"
	"log/slog"
	"net/netip"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/account"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/invitation"
	"github.com/murmur-search/murmur/internal/net/portmap"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// Config describes a peer. Only Store and Conn are required, and the peer closes both.
type Config struct {
	Store     store.Store
	Conn      transport.PacketConn
	Join      []netip.AddrPort
	Advertise netip.AddrPort
	// Version names the program. A peer without one, as in a simulation, asks for nobody's.
	Version string
	// JoinNames add to Join, and AdvertiseName stands in for Advertise.
	JoinNames     []Name
	AdvertiseName Name
	// Invited, if set, names the one network that the peer may be of. Its addresses belong in Join.
	Invited *invitation.Invitation
	// Host, if set, stands in for both: the peer is of that one's network, and finds it where that one does.
	Host *Node
	// LookupHost stands in for the system's resolver.
	LookupHost func(ctx context.Context, network, host string) ([]netip.Addr, error)
	// SpareSocket opens another port on the same host, from which to test other peers' reachability.
	SpareSocket func() (transport.PacketConn, error)
	// MapPort, if set, keeps a port open in the router until ctx ends. A simulation has none, or its own.
	MapPort func(ctx context.Context, request portmap.Request)
	// Unanswered is called if a new peer has waited a while for Join, and has returned before Start does.
	Unanswered func()

	// Rate, Period, Work and Closed are the rules of a network that this peer founds. A joiner checks
	// those that are set against its network's.
	Rate   int
	Period time.Duration
	Work   *int
	Closed bool
	// SmallShards is one more, for tests.
	SmallShards bool

	ClientOnly          bool
	UploadBitsPerSecond int
	// FreeOnLoopback is the transport's.
	FreeOnLoopback bool
	// SentFile, if set, is where the upload ceiling's count outlasts a crash.
	SentFile string

	Rand io.Reader
	Wall func() time.Time
	Log  *slog.Logger

	// Intercept wraps every request that the peer serves.
	Intercept transport.Interceptor
	// TuneTransport may adjust the endpoint before it starts.
	TuneTransport func(*transport.Config)
	// Verify stands in for network.Verify, so that peers in virtual time can share its results.
	Verify func(key, message, signature []byte) bool
}

var _ api.Peer = (*Node)(nil)

// SecretOf returns the form in which an identity moves between devices.
func SecretOf(key ed25519.PrivateKey) string { return account.SecretOf(key) }
