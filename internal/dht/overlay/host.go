package overlay

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/clock"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// host is what membership and routing share: the peer, its goroutines, and the one lock over both.
type host struct {
	cfg     Config
	ep      *transport.Endpoint
	clock   *clock.Clock
	log     *slog.Logger
	id      peerid.ID
	network [16]byte

	ctx   context.Context
	tasks async.Group

	mu  sync.Mutex // never held while sending, verifying or waiting
	rng *rand.Rand
}

func newHost(cfg Config) *host {
	h := &host{cfg: cfg, ep: cfg.Endpoint, clock: cfg.Clock, log: cfg.Log, rng: cfg.Rand, id: cfg.Endpoint.ID(), network: cfg.Rules.ID()}
	h.ctx = h.tasks.Open()
	return h
}

func (h *host) place(p peerid.Peer) Member {
	return Member{Peer: p, Pos: h.cfg.Rules.Position(p)}
}

// admissible reports whether a peer that someone has named could be a member of this network.
func (h *host) admissible(p peerid.Peer) bool {
	return h.dialable(p.Addr) && network.HasWork(p.ID[:], h.cfg.Rules.Work)
}

// Admissible is admissible for the overlay's user, which must not be pointed at other hosts either.
func (h *host) Admissible(p peerid.Peer) bool { return h.admissible(p) }

// dialable keeps other people's words from pointing this peer at a group of hosts or, on a
// public network, at its own private ones.
func (h *host) dialable(addr netip.AddrPort) bool {
	ip := addr.Addr()
	if h.cfg.Rules.Public {
		return addr.Port() != 0 && network.IsPublic(ip)
	}
	return addr.Port() != 0 && ip.Zone() == "" && (ip.IsGlobalUnicast() || ip.IsLoopback())
}

// patience is how long to wait for a reply, resends included, before moving on.
func (h *host) patience() time.Duration {
	rtt := h.ep.TypicalRTT()
	return max(min(5*rtt, 3*time.Second), time.Second, rtt*4/3)
}

// grace is the time in which nearly every running peer answers.
func (h *host) grace() time.Duration { return 200*time.Millisecond + 2*h.ep.TypicalRTT() }

// backoff doubles first for each earlier try, up to limit.
func backoff(first, limit time.Duration, tries int) time.Duration {
	return min(first<<min(tries, 16), limit)
}
