// Package simnet gives peers packet connections over shaped links: delay, loss,
// duplication, reordering, limited bandwidth, NAT, pauses and cuts.
//
// One model serves two carriers. A network made by New lives in memory, starts
// no goroutine, and works inside a testing/synctest bubble. One made by
// NewSockets sends every packet through a real UDP socket. Neither needs root.
package simnet

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Network is a set of hosts that can reach each other.
type Network struct {
	seed   uint64
	start  time.Time
	trunks *trunks   // nil in memory
	ticks  *calendar // nil if time is exact
	hear   atomic.Pointer[func(whisper []byte)]

	mu    sync.RWMutex
	hosts map[netip.AddrPort]*Host
	cuts  []*cut
}

// cut drops the packets from one set of addresses to another.
type cut struct{ from, to map[netip.AddrPort]bool }

// New returns a network that carries packets in memory.
func New(seed uint64) *Network {
	return &Network{seed: seed, start: time.Now(), hosts: map[netip.AddrPort]*Host{}}
}

// NewTicking is New for a large network in virtual time, where only what happens at the same instant
// runs in parallel: a reader wakes for a packet at the next multiple of tick. Links keep exact time.
func NewTicking(seed uint64, tick time.Duration) *Network {
	n := New(seed)
	if tick > 0 {
		n.ticks = &calendar{tick: tick, readers: map[time.Duration][]*Conn{}}
	}
	return n
}

// NewSockets returns one machine's part of a network that carries packets over UDP sockets.
func NewSockets(seed uint64, layout Layout) (n *Network, err error) {
	n = New(seed)
	n.trunks, err = openTrunks(n, layout)
	return n, err
}

// Add adds a host at a free private address.
func (n *Network) Add(link Link) (*Host, error) { return n.AddAt(netip.AddrPort{}, link) }

// AddAt adds a host at addr.
func (n *Network) AddAt(addr netip.AddrPort, link Link) (*Host, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.hosts[addr] != nil {
		return nil, fmt.Errorf("simnet: address %s is taken", addr)
	}
	h := &Host{net: n, addr: addr, link: link}
	for i := len(n.hosts); !h.addr.IsValid() || n.hosts[h.addr] != nil; i++ {
		h.addr = PrivateAddr(i)
	}
	ip := h.addr.Addr().As16()
	h.rng = rand.New(rand.NewPCG(n.seed, uint64(ip[13])<<32|uint64(ip[14])<<24|uint64(ip[15])<<16|uint64(h.addr.Port())))
	n.hosts[h.addr] = h
	return h, nil
}

// PrivateAddr is the address that Add gives to the i-th host.
func PrivateAddr(i int) netip.AddrPort {
	i++
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 7000)
}

// Cut drops all packets between two groups until heal is called.
func (n *Network) Cut(a, b []netip.AddrPort) (heal func()) {
	there, back := n.CutOneWay(a, b), n.CutOneWay(b, a)
	return func() { there(); back() }
}

// CutOneWay drops the packets that one group sends to another until heal is
// called. Cuts may overlap.
func (n *Network) CutOneWay(from, to []netip.AddrPort) (heal func()) {
	c := &cut{from: addrSet(from), to: addrSet(to)}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts = append(n.cuts, c)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == c })
	}
}

func addrSet(addrs []netip.AddrPort) map[netip.AddrPort]bool {
	set := make(map[netip.AddrPort]bool, len(addrs))
	for _, addr := range addrs {
		set[addr] = true
	}
	return set
}

// Close closes every connection and socket.
func (n *Network) Close() error {
	n.mu.Lock()
	hosts := n.hosts
	n.hosts = map[netip.AddrPort]*Host{}
	n.mu.Unlock()
	for _, h := range hosts {
		h.Unplug()
	}
	if n.trunks == nil {
		return nil
	}
	return n.trunks.close()
}

func (n *Network) now() time.Duration { return time.Since(n.start) }

// route finds the host at to, which is nil if it is in another process, and
// reports whether the way there is open.
func (n *Network) route(from, to netip.AddrPort) (*Host, bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, c := range n.cuts {
		if c.from[from] && c.to[to] {
			return nil, false
		}
	}
	return n.hosts[to], true
}
