// Package fleet runs one machine's share of a lab's peers, and can kill, pause
// and restart each. The peers run in this process, on a network in memory or on
// sockets, or each in a process of its own.
package fleet

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// Config describes a fleet.
type Config struct {
	Plan *plan.Plan
	// Dir holds a folder for each peer whose store is a file.
	Dir string
	// Binary is the murmur program that peer processes run.
	Binary string
	// Hosts is the first address of each machine of a run on several, and
	// Machine is this one's place among them.
	Hosts   []netip.AddrPort
	Machine int
	// Deal says which machine has which peer. If it is nil they take them in turn.
	Deal simnet.Deal
	// Adversary runs the plan's hostile peers. Without one they are honest.
	Adversary Adversary
	// Log, if set, takes the logs of the peers in this process.
	Log io.Writer
}

// Fleet is the peers of one machine. None runs until it is booted.
type Fleet struct {
	// Peers is in the order of the plan.
	Peers []*Peer
	// Net carries the peers' packets.
	Net *simnet.Network

	config Config
	relay  *simnet.Relay // nil unless the peers are processes
	// ports are those that have been given to processes.
	ports  sync.Map
	ledger ledger
	levels levels
	shared *sharedCrypto // nil unless time is virtual

	mu      sync.Mutex
	members []history.Member // not yet taken
}

// New makes the hosts and disks of this machine's peers.
func New(config Config) (*Fleet, error) {
	s := &config.Plan.Settings
	if config.Deal == nil {
		config.Deal = simnet.EvenDeal(len(config.Hosts))
	}
	f := &Fleet{config: config}
	switch s.Mode {
	case scenario.Virtual:
		f.Net, f.shared = simnet.NewTicking(s.Seed, s.PacketTick()), &sharedCrypto{}
	case scenario.Packed:
		var err error
		f.Net, err = simnet.NewSockets(s.Seed, simnet.Layout{
			Hosts: len(config.Plan.Peers), Deal: config.Deal, Machines: config.Hosts, Machine: config.Machine,
		})
		if err != nil {
			return nil, err
		}
	case scenario.Process:
		f.Net = simnet.New(s.Seed)
		f.relay = simnet.NewRelay(f.Net)
	}
	for i := range config.Plan.Peers {
		if f.MachineOf(i) != config.Machine {
			continue
		}
		host, err := f.addHost(i)
		if err != nil {
			return nil, errors.Join(err, f.Close())
		}
		f.Peers = append(f.Peers, newPeer(f, i, host))
	}
	return f, nil
}

func (f *Fleet) addHost(i int) (*simnet.Host, error) {
	link := f.config.Plan.Peers[i].Link
	if f.relay != nil {
		return f.relay.Add(link)
	}
	return f.Net.AddAt(f.Addr(i), link)
}

// Machines is the number of machines in the run.
func (f *Fleet) Machines() int { return max(1, len(f.config.Hosts)) }

// MachineOf says which machine runs one of the plan's peers.
func (f *Fleet) MachineOf(i int) int { return f.config.Deal.MachineOf(i) }

// Addr is the address of any of the plan's peers.
func (f *Fleet) Addr(i int) netip.AddrPort {
	if f.relay != nil {
		return f.Peers[i].Host.Addr()
	}
	return simnet.PrivateAddr(i)
}

// Select returns the peers that keep accepts.
func (f *Fleet) Select(keep func(*Peer) bool) []*Peer { return selectFrom(f.Peers, keep) }

func selectFrom(peers []*Peer, keep func(*Peer) bool) []*Peer {
	var kept []*Peer
	for _, p := range peers {
		if keep(p) {
			kept = append(kept, p)
		}
	}
	return kept
}

// Pick chooses evenly among the peers that keep accepts. It is nil if there is none.
func (f *Fleet) Pick(pick uint64, keep func(*Peer) bool) *Peer { return f.pick(pick, keep, f.Peers) }

// pick guesses among all peers, and failing that chooses among the fallback.
func (f *Fleet) pick(pick uint64, keep func(*Peer) bool, fallback []*Peer) *Peer {
	rng := rand.NewPCG(pick, 0)
	for range 16 { // guessing nearly always spares the scan
		if p := f.Peers[rng.Uint64()%uint64(len(f.Peers))]; keep(p) {
			return p
		}
	}
	if kept := selectFrom(fallback, keep); len(kept) > 0 {
		return kept[pick%uint64(len(kept))]
	}
	return nil
}

// Ring returns the reachable peers that have joined and not left, in the order of their places.
func (f *Fleet) Ring() []*Peer {
	type placed struct {
		peer  *Peer
		place float64
	}
	var all []placed
	for _, p := range f.Peers {
		if place, ok := p.Place(); ok {
			all = append(all, placed{p, place})
		}
	}
	slices.SortFunc(all, func(a, b placed) int { return cmp.Compare(a.place, b.place) })
	peers := make([]*Peer, len(all))
	for i := range all {
		peers[i] = all[i].peer
	}
	return peers
}

// TakeMembers returns the peers that became ready under a new generation since the last call.
func (f *Fleet) TakeMembers() []history.Member {
	f.mu.Lock()
	defer f.mu.Unlock()
	members := f.members
	f.members = nil
	return members
}

// seeds gives a newcomer a few addresses to join by, as a friend's link would.
func (f *Fleet) seeds(rng *rand.Rand, self *Peer) []netip.AddrPort {
	// When all join at once few are usable, and each newcomer must not scan them all.
	oldest := f.Peers[:min(len(f.Peers), 256)]
	var seeds []netip.AddrPort
	for range 3 {
		friend := f.pick(rng.Uint64(), func(p *Peer) bool { return p != self && !p.Link.NAT && p.Usable() }, oldest)
		if friend != nil && !slices.Contains(seeds, friend.Host.Addr()) {
			seeds = append(seeds, friend.Host.Addr())
		}
	}
	// With everyone down, the link is that of a peer that will be back.
	gone := func(i int) bool {
		at, own := slices.BinarySearchFunc(f.Peers, i, func(p *Peer, i int) int { return p.Index - i })
		return own && f.Peers[at].Gone()
	}
	for i := 0; len(seeds) == 0 && i < len(f.config.Plan.Peers); i++ {
		if i != self.Index && !f.config.Plan.Peers[i].Link.NAT && !gone(i) {
			seeds = append(seeds, f.Addr(i))
		}
	}
	return seeds
}

// Close stops every peer and closes the network.
func (f *Fleet) Close() error {
	Each(f.Peers, (*Peer).Leave)
	if f.relay != nil {
		return f.relay.Close()
	}
	return f.Net.Close()
}

// Each does f to all the peers at once, and waits.
func Each(peers []*Peer, f func(*Peer)) {
	var all sync.WaitGroup
	for _, p := range peers {
		all.Go(func() { f(p) })
	}
	all.Wait()
}

// device is the way in which one peer runs. Peer calls start, stop and the
// methods on its disk one at a time.
type device interface {
	// start returns once the peer takes requests, ready or not.
	start(ctx context.Context, join []netip.AddrPort) (Client, error)
	// halt ends the peer's effects at once, and may be called at any time.
	halt()
	// stop waits for a halted peer to end, and reports a failure of its own making.
	stop() error
	pause(paused bool)
}
