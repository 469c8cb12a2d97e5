package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/node"
)

// ErrDown means that a peer is not running, or has not become ready.
var ErrDown = errors.New("the peer is not running")

// Client is how the lab talks to a peer: a *node.Node or an *httpapi.Client.
type Client = api.Peer

// Peer is one device. Faults may overlap on it: it runs while no kill holds it
// down, and is awake while no pause holds it.
type Peer struct {
	Index int
	plan.Peer
	Host *simnet.Host
	Disk Disk
	// Behaviour is the peer's kind of misbehaviour, or empty.
	Behaviour string

	fleet       *Fleet
	device      device
	clockOffset atomic.Int64
	bills       bills

	turn      chan struct{} // held while the peer is being started or stopped
	kills     int
	endStart  context.CancelFunc
	starting  sync.WaitGroup
	rng       *rand.Rand
	remembers bool // its disk holds peers to find the network by
	founds    bool

	mu              sync.Mutex
	session         *Session // nil unless it runs and has been ready
	generation      int
	announced       int // generations reported as members
	freezes, sleeps int
	backAt          time.Time // when it was last away
	place           float64
	placed, gone    bool
	problem         error
}

// Session is a peer from one start until it is killed.
type Session struct {
	Client     Client
	Generation int
	// Store is the peer's, if it runs in the lab's process.
	Store store.Store
	// Identities remembers, for the lab's clients, which authors the peer holds.
	Identities sync.Map
}

func newPeer(f *Fleet, index int, host *simnet.Host) *Peer {
	s := &f.config.Plan.Settings
	p := &Peer{
		Index: index, Peer: f.config.Plan.Peers[index], Host: host,
		fleet: f, turn: make(chan struct{}, 1), kills: 1, rng: f.config.Plan.Rand("seeds", index),
	}
	p.remembers = s.Start == scenario.PreparedStart && p.Joins == 0
	p.founds = s.Start == scenario.JoinStart && index == 0
	if adversary := f.config.Adversary; adversary != nil && p.Hostile > 0 {
		kinds := adversary.Behaviours()
		p.Behaviour = kinds[(p.Hostile-1)%len(kinds)]
	}
	dir := filepath.Join(f.config.Dir, fmt.Sprintf("peer-%d", index))
	if p.Disk = (folder{dir}); s.InMemory() {
		p.Disk = newMemoryDisk()
	}
	if p.device = (&inProcess{peer: p}); s.Mode == scenario.Process {
		p.device = &process{peer: p, dir: dir}
	}
	return p
}

// Boot starts the peer for the first time. It does not wait for it to be ready.
func (p *Peer) Boot() { p.release() }

// Kill ends the peer without a farewell, and keeps it down until restart is
// called. A write that a simulated disk has not yet synced may be lost.
func (p *Peer) Kill() (restart func()) {
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	if p.kills++; p.kills > 1 {
		return p.release
	}
	p.endStart()
	p.setSession(nil)
	p.device.halt()
	p.starting.Wait()
	p.setSession(nil) // it may have become ready meanwhile
	p.device.halt()
	p.note(p.device.stop())
	return p.release
}

// Leave kills the peer for good.
func (p *Peer) Leave() {
	p.mu.Lock()
	p.gone = true
	p.mu.Unlock()
	p.Kill()
}

// Backup copies the disk of a peer that has been killed. The result is for SwapDisk.
func (p *Peer) Backup() (restore func() error, err error) {
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	return p.Disk.Backup()
}

// SwapDisk changes the disk of a peer that has been killed, which makes it a new generation.
func (p *Peer) SwapDisk(swap func() error) error {
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	p.mu.Lock()
	p.generation++
	p.mu.Unlock()
	p.remembers, p.founds = false, false
	return swap()
}

// EditDisk changes the store of a peer that has been killed, as the peer might have just before.
func (p *Peer) EditDisk(edit func(store.Writer) error) error {
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	opened, err := p.Disk.Open()
	if err != nil {
		return err
	}
	return errors.Join(opened.Update(edit), opened.Close())
}

func (p *Peer) release() {
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	if p.kills--; p.kills > 0 {
		return
	}
	var ctx context.Context
	ctx, p.endStart = context.WithCancel(context.Background())
	p.starting.Go(func() { p.start(ctx) })
}

// start tries until the peer runs, as a service manager would, and then waits for it to be ready.
func (p *Peer) start(ctx context.Context) {
	for ctx.Err() == nil {
		var join []netip.AddrPort
		if !p.remembers && !p.founds {
			join = p.fleet.seeds(p.rng, p)
		}
		client, err := p.device.start(ctx, join)
		if err == nil {
			p.awaitReady(ctx, client)
			return
		}
		if ctx.Err() == nil {
			p.note(err)
		}
		async.Sleep(ctx, time.Second)
	}
}

func (p *Peer) awaitReady(ctx context.Context, client Client) {
	for wait := 20 * time.Millisecond; ctx.Err() == nil; wait = min(wait*5/4, 250*time.Millisecond) {
		if status, err := p.status(ctx, client); err == nil && status.Ready {
			p.remembers = true
			p.announce(status)
			p.setSession(client)
			return
		}
		async.Sleep(ctx, wait)
	}
}

// Status asks the peer how it is.
func (p *Peer) Status(ctx context.Context) (api.Status, error) {
	session := p.Session()
	if session == nil {
		return api.Status{}, ErrDown
	}
	return p.status(ctx, session.Client)
}

// status notes the peer's place, which it tells only once it knows that it may store.
func (p *Peer) status(ctx context.Context, client Client) (api.Status, error) {
	if _, inProcess := client.(*node.Node); inProcess {
		// With time to spare it would ask its neighbours, and thousands of peers are read in turn.
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(context.WithoutCancel(ctx))
		cancel()
	}
	status, err := client.Status(ctx)
	if err == nil && status.Role != api.Client {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.place, p.placed = status.Position, true
	}
	return status, err
}

func (p *Peer) announce(status api.Status) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.announced > p.generation {
		return
	}
	p.announced = p.generation + 1
	p.fleet.mu.Lock()
	defer p.fleet.mu.Unlock()
	p.fleet.members = append(p.fleet.members, history.Member{
		Peer: p.Index, Generation: p.generation, ID: status.Peer, ClientOnly: p.Link.NAT, Delay: p.Link.Delay, Hostile: p.Behaviour,
		Thin: p.Link.UpBitsPerSecond == plan.ThinSpeed, SlowTrip: p.SlowTrip,
	})
}

func (p *Peer) setSession(client Client) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.session, p.backAt = nil, time.Now()
	if client != nil {
		p.session = &Session{Client: client, Generation: p.generation}
		if d, ok := p.device.(*inProcess); ok {
			p.session.Store = d.store
		}
	}
}

// Freeze stops the peer until resume is called. Packets for it are held.
func (p *Peer) Freeze() (resume func()) { return p.pause(&p.freezes) }

// Suspend puts the peer to sleep until resume is called. Packets for it are lost.
func (p *Peer) Suspend() (resume func()) { return p.pause(&p.sleeps) }

func (p *Peer) pause(holds *int) func() {
	add := func(n int) {
		p.mu.Lock()
		defer p.mu.Unlock()
		*holds += n
		p.backAt = time.Now()
		state := simnet.Awake
		if p.sleeps > 0 {
			state = simnet.Asleep
		} else if p.freezes > 0 {
			state = simnet.Frozen
		}
		p.Host.SetState(state)
		p.device.pause(state != simnet.Awake)
	}
	add(1)
	return func() { add(-1) }
}

// ShiftClock moves the wall clock of a peer in this process.
func (p *Peer) ShiftClock(by time.Duration) { p.clockOffset.Add(int64(by)) }

// Session returns the running peer, or nil if it is down or has not become ready.
func (p *Peer) Session() *Session {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.session
}

// AwakeSince reports whether the peer has been ready and awake from t until now.
func (p *Peer) AwakeSince(t time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.session != nil && p.freezes+p.sleeps == 0 && !p.backAt.After(t)
}

// Awake reports whether the peer is ready and awake.
func (p *Peer) Awake() bool { return p.AwakeSince(time.Now()) }

// Asleep reports whether the peer is suspended.
func (p *Peer) Asleep() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sleeps > 0
}

// Usable reports whether the peer is awake and honest, and has no task of its own.
func (p *Peer) Usable() bool { return p.Behaviour == "" && p.Task == plan.NoTask && p.Awake() }

// Gone reports whether the peer has left for good.
func (p *Peer) Gone() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.gone
}

// Place is the peer's place on the ring, from 0 to 1. A peer that is behind NAT,
// has never stored or is gone has none.
func (p *Peer) Place() (float64, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.place, p.placed && !p.gone && !p.Link.NAT
}

// Problem returns the peer's latest failure to start, or its crash.
func (p *Peer) Problem() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.problem
}

func (p *Peer) note(problem error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if problem != nil {
		p.problem = fmt.Errorf("peer %d: %w", p.Index, problem)
	}
}
