// Package overlay knows who is where. It keeps a table of the members in this peer's
// neighbourhood and a few contacts in every other, finds the replicas of any position in one
// round trip, and tells whether this peer is on the large side of a cut. docs/design/overlay.md
// describes the protocol.
package overlay

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/clock"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// Config describes an Overlay. Endpoint, Key, Rules, Store and Clock are required.
type Config struct {
	Endpoint *transport.Endpoint
	Key      ed25519.PrivateKey
	Rules    network.Rules
	Store    store.Store
	Clock    *clock.Clock
	Rand     *rand.Rand // the overlay becomes its only user
	Log      *slog.Logger

	Seeds      []netip.AddrPort
	Advertise  netip.AddrPort // unset: the address that other peers observe
	Founder    bool           // start a network, unless Store already holds a table
	ClientOnly bool
	// LookUpSeeds and LookUpAdvertise, if set, give the present addresses of names. They may block.
	LookUpSeeds, LookUpAdvertise func(context.Context) []netip.AddrPort
	// PublicIP is where a founder that listens on every address takes itself to be.
	PublicIP netip.Addr
	// SpareSocket, if set, opens a new port, from which this peer is a stranger to any NAT.
	SpareSocket func() (transport.PacketConn, error)

	// OnRoute is called for each lookup that this peer answers, its own included. The reply goes
	// back as Route.Note. If the lookup has a note, omitPeers leaves Route.Peers empty, and with no reply
	// either the lookup goes unanswered. It may block.
	OnRoute func(context.Context, Asked) (reply []byte, omitPeers bool)
	// Verify replaces network.Verify, so that a simulation can share its results.
	Verify func(pub, msg, sig []byte) bool
}

// Overlay is one peer's knowledge of the others: its membership of the ring, and the router by which it
// finds the rest. It is safe for concurrent use.
type Overlay struct {
	*router
	turns   *turns
	knocker *knocker

	changed    async.Signal // to the overlay's user
	wakeRounds async.Signal
	wakeReach  async.Signal
	wakeSaver  async.Signal
	hurrySaver async.Signal

	// host.mu guards all below.
	joined   bool
	self     Member
	own      membership
	twin     twin
	reach    reachability
	uplink   uplink
	footing  footing
	table    *table
	view     *View // nil when out of date
	gossip   gossip
	bans     bans
	pending  map[peerid.ID]*candidate
	suspects map[peerid.ID]struct{}
	moves    moves
	unsaved  unsaved
	shelf    *snapshot // nil unless a former member stores nothing
	restart  restart
	revival  revival
}

// New restores the overlay from its store and starts joining, without waiting for the network.
func New(cfg Config) (*Overlay, error) {
	if cfg.Endpoint == nil || cfg.Store == nil || cfg.Clock == nil || len(cfg.Key) != ed25519.PrivateKeySize {
		return nil, errors.New("overlay: an endpoint, a key, a store and a clock are required")
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.Rand == nil {
		cfg.Rand = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	}
	if cfg.Verify == nil {
		cfg.Verify = network.Verify
	}
	cfg.Advertise = netip.AddrPortFrom(cfg.Advertise.Addr().Unmap(), cfg.Advertise.Port())
	o := &Overlay{
		changed: async.NewSignal(), wakeRounds: async.NewSignal(),
		wakeReach: async.NewSignal(), wakeSaver: async.NewSignal(), hurrySaver: async.NewSignal(),
		gossip:   newGossip(),
		bans:     newBans(),
		pending:  map[peerid.ID]*candidate{},
		suspects: map[peerid.ID]struct{}{},
	}
	o.router = newRouter(newHost(cfg), o)
	o.others.greeters = map[peerid.Peer]bool{}
	o.turns, o.knocker = newTurns(o.router), &knocker{router: o.router}
	if err := o.start(); err != nil {
		o.tasks.Close()
		return nil, err
	}
	o.serveAll()
	o.tasks.TryGo(o.keepJoined)
	o.tasks.TryGo(o.keepSaved)
	if !cfg.ClientOnly {
		o.tasks.TryGo(o.keepStanding)
		o.tasks.TryGo(o.keepReachable)
	}
	if o.restart.unconfirmed.Load() && !o.restart.seedsMet {
		o.tasks.TryGo(o.meetSeeds)
	}
	return o, nil
}

// start sets up the state from the disk, or as a founder or a newcomer.
func (o *Overlay) start() error {
	saved, err := readSnapshot(o.cfg.Store)
	if err != nil {
		return err
	}
	o.mu.Lock()
	o.self = o.place(peerid.Peer{ID: o.id, Addr: o.cfg.Advertise})
	o.table, o.revival = newTable(o.self.Pos), newRevival()
	o.restart.seedsMet = len(o.cfg.Seeds) == 0 && o.cfg.LookUpSeeds == nil
	o.startStanding(standing.New(o.self, o.now()))
	if o.cfg.Advertise.IsValid() {
		o.reach.advertised = []netip.AddrPort{o.cfg.Advertise}
	}
	founding := saved == nil && o.cfg.Founder && !o.cfg.ClientOnly
	if founding {
		o.found()
		o.restart.founding.Store(true)
	} else if saved != nil {
		o.restore(saved)
		o.restart.unconfirmed.Store(!o.cfg.ClientOnly && o.wasMember())
	}
	o.advertise(nil)
	if o.own.founder {
		o.clock.PreferOwn()
	}
	o.mu.Unlock()
	if founding {
		return o.save(true)
	}
	return nil
}

// Close stops the overlay and saves its tables. It leaves the endpoint and the store open.
func (o *Overlay) Close() error {
	if !o.tasks.Close() {
		return nil
	}
	o.mu.Lock()
	if o.footing.expiry != nil {
		o.footing.expiry.Stop()
	}
	o.mu.Unlock()
	err := o.save(true)
	if errors.Is(err, store.ErrFull) { // that is no worse than a crash, and must not pass for a stop with a last copy
		o.log.Warn("cannot save the routing tables", "err", err)
		return nil
	}
	return err
}

// Joined reports whether this peer has contacts to route through and the network's time.
func (o *Overlay) Joined() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.joined
}

// Self returns this peer's address and place, and whether it may store: strangers can reach it
// and its table covers its neighbourhood.
func (o *Overlay) Self() (Member, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.self, o.storing()
}

// Changed receives after the nearer part of the view, the standing or this peer's membership has changed.
func (o *Overlay) Changed() <-chan struct{} { return o.changed }

// View returns the current neighbourhood.
func (o *Overlay) View() *View {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.currentView()
}

// Sizes describes the overlay's state, for reports.
type Sizes struct {
	Network  int // the estimated number of members
	Members  int // live members in the table
	Contacts int
}

// Sizes returns the current sizes of the tables.
func (o *Overlay) Sizes() Sizes {
	o.mu.Lock()
	defer o.mu.Unlock()
	return Sizes{int(o.size() + 0.5), len(o.table.live), len(o.contacts.list)}
}

func (o *Overlay) storing() bool { return o.reach.verdict.stores() && o.table.loaded }

func (o *Overlay) currentView() *View {
	if !o.storing() {
		return &View{Gap: 1 / o.size(), Contacts: contactsOfAPlace(o.cfg.Rules, o.size())}
	}
	if o.view == nil {
		members := o.table.shownMembers()
		o.view = &View{Members: members, Arc: o.table.arc(), Gap: 1 / o.table.size(), Contacts: contactsOfAPlace(o.cfg.Rules, o.table.size())}
	}
	return o.view
}

// size estimates the number of members, from the table if there is one.
func (o *Overlay) size() float64 {
	if o.storing() {
		if o.view != nil {
			return 1 / o.view.Gap
		}
		return o.table.size()
	}
	return o.others.size()
}

func (o *Overlay) tableChanged() {
	o.tableChangedQuietly()
	o.changed.Raise()
}

func (o *Overlay) tableChangedQuietly() { o.view, o.footing.behind, o.unsaved.tables = nil, true, true }

func (o *Overlay) status() Status {
	return Status{
		Member: o.own.member, Standing: o.level(), Size: uint32(min(o.size()+0.5, maxSize)), Wall: o.clock.Wall().UnixMilli(),
		Realm: network.RealmOf(o.self.Addr), Doubtful: o.footing.doubtful.Load(), Slow: o.ep.TypicalRTT() >= tooSlow/2,
	}
}

func (o *Overlay) servePing(peerid.Peer, Empty) (Status, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.status(), nil
}

// pick returns up to n of the items, at random. It reorders items.
func pick[T any](rng *rand.Rand, items []T, n int) []T {
	n = min(n, len(items))
	for i := range n {
		j := i + rng.IntN(len(items)-i)
		items[i], items[j] = items[j], items[i]
	}
	return items[:n]
}
