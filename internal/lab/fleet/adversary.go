package fleet

import (
	"context"
	"crypto/ed25519"
	"net/netip"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

// Adversary runs a fleet's hostile peers. One value serves them all, so its
// own state is what they share when they collude.
type Adversary interface {
	// Behaviours names the kinds of misbehaviour, which are dealt out in turn.
	Behaviours() []string
	// Corrupt is called before each start of a hostile peer, and may be called
	// for several at once. It may return nil.
	Corrupt(*Captive) Misbehaviour
}

// Misbehaviour runs beside a started hostile peer, and must return when ctx
// ends, which is when the peer is killed.
type Misbehaviour func(ctx context.Context, peer *node.Node)

// Captive is a hostile peer that is about to start.
type Captive struct {
	Peer      int
	Behaviour string
	// Config may be changed, for example to set Intercept or TuneTransport.
	Config *node.Config
	// Conn sends raw packets from the peer's address.
	Conn transport.PacketConn
	// KeyTime is what the proof of work for a new identity would take. The lab's networks ask for none, to save time.
	KeyTime time.Duration
	// Key and Rules are filled in while the peer starts, before it serves a request.
	Key   ed25519.PrivateKey
	Rules network.Rules
}

// Conspirator is an Adversary that works with those of a run's other machines.
type Conspirator interface {
	// Conspire is called before any peer starts. hear is given what the others Tell.
	Conspire(Abroad) (hear func(message []byte))
}

// Abroad is the other machines of a run.
type Abroad struct {
	Rules       network.Rules
	Accomplices []Accomplice
	Tell        func(machine int, message []byte)
}

// Accomplice is a hostile peer on another machine.
type Accomplice struct {
	Machine int
	Key     ed25519.PrivateKey
	Addr    netip.AddrPort
	Storing bool
}
