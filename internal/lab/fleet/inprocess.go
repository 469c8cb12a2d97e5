package fleet

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net/netip"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

// inProcess runs a peer in the lab's own process. A goroutine cannot be stopped
// from outside, so a paused peer is held at its only ways to affect anything:
// its connection and its store's updates.
type inProcess struct {
	peer   *Peer
	starts int
	node   *node.Node
	store  store.Store
	// misbehaving is closed when a hostile peer's own goroutine has ended.
	misbehaving chan struct{}
}

func (d *inProcess) start(ctx context.Context, join []netip.AddrPort) (Client, error) {
	p := d.peer
	opened, err := p.Disk.Open()
	if err != nil {
		return nil, err
	}
	conn := p.Host.Listen()
	config := d.config(join, conn)
	d.store = gatedStore{opened, conn}
	config.Store = d.store
	d.starts++

	captive := Captive{Peer: p.Index, Behaviour: p.Behaviour, Conn: conn, Config: &config}
	captive.KeyTime = p.fleet.config.Plan.Settings.KeyTime
	var misbehave Misbehaviour
	if p.Behaviour != "" {
		misbehave = p.fleet.config.Adversary.Corrupt(&captive)
	}
	tuneMore := config.TuneTransport
	config.TuneTransport = func(c *transport.Config) {
		captive.Key = c.Key
		captive.Rules, _ = network.Decode(c.Greeting) // the peer has just encoded them
		d.tune(c, captive.Rules)
		if tuneMore != nil {
			tuneMore(c)
		}
	}
	started, err := node.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	if d.node = started; misbehave != nil {
		done := make(chan struct{})
		d.misbehaving = done
		go func() {
			defer close(done)
			misbehave(ctx, started)
		}()
	}
	return started, nil
}

func (d *inProcess) config(join []netip.AddrPort, conn *simnet.Conn) node.Config {
	p, f := d.peer, d.peer.fleet
	s := &f.config.Plan.Settings
	config := node.Config{
		Conn: conn, Join: join, Work: &s.Work, UploadBitsPerSecond: 1000 * s.Upload,
		Rand: f.config.Plan.Source("start", p.Index<<20|d.starts),
		Wall: func() time.Time { return time.Now().Add(time.Duration(p.clockOffset.Load())) },
		Log:  slog.New(slog.DiscardHandler),
	}
	if p.Task == plan.Extra {
		config.UploadBitsPerSecond = plan.ExtraSpeed
	}
	config.Rate, config.Period, _ = network.ParseRate(s.Rate) // checked with the settings
	if f.config.Log != nil {
		config.Log = slog.New(slog.NewTextHandler(f.config.Log, &slog.HandlerOptions{Level: slog.LevelDebug})).With("lab", p.Index)
	}
	if f.shared != nil {
		config.Verify = f.shared.verify
	}
	return config
}

func (d *inProcess) tune(c *transport.Config, rules network.Rules) {
	f := d.peer.fleet
	c.Meter = meter{d.peer}
	if f.shared != nil {
		c.Agree = f.shared.agree
	}
	if s := &f.config.Plan.Settings; s.Cold {
		self := peerid.ID(c.Key.Public().(ed25519.PublicKey))
		c.Cold = newColdRule(self, rules, s.Peers, s.NAT, d.peer.Link.NAT).meet
	}
}

func (d *inProcess) halt() {
	d.peer.Host.Unplug()
	if disk, ok := d.peer.Disk.(*MemoryDisk); ok {
		disk.Device().PowerLoss()
	}
}

func (d *inProcess) stop() error {
	if d.misbehaving != nil {
		<-d.misbehaving
	}
	if d.node != nil {
		_ = d.node.Close() // it fails to save its state, as a crash should
	}
	d.node, d.misbehaving = nil, nil
	return nil
}

func (*inProcess) pause(bool) {} // the host's state does it

// gatedStore makes updates wait while the peer is paused, and fail once it is killed.
type gatedStore struct {
	store.Store
	conn *simnet.Conn
}

func (g gatedStore) Update(f func(store.Writer) error) error {
	if !g.conn.WaitAwake() {
		return store.ErrClosed
	}
	err := g.Store.Update(f)
	g.conn.WaitAwake()
	return err
}
