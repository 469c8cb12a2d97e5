package world

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/node"
)

// The keys of an app that signs for itself.
var (
	AppSecret = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))
	AppKey    = AppSecret.Public().(ed25519.PublicKey)
)

// InWorldWithWork runs a test with a phone, in a network that asks for work which appKey lacks.
func InWorldWithWork(t *testing.T, rate int, test func(t *testing.T, w *World, phone *Peer)) {
	const work = 5
	t.Parallel()
	if network.HasWork(AppKey, work) {
		t.Fatal("the key has the work by chance")
	}
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, 0, rate)
		w.Tune = func(cfg *node.Config) { cfg.Work = new(work) }
		w.Grow(6)
		w.Tune = func(cfg *node.Config) { cfg.Work, cfg.ClientOnly = new(work), true }
		test(t, w, w.Add())
	})
}

// App is the peer as an app that signs for itself sees it.
func App(p *Peer) api.Peer { return Must(api.WithSigner(p, AppSecret)) }

// Phone adds a client-only peer, whose absence costs the network nothing.
func (w *World) Phone() *Peer {
	w.Tune = func(cfg *node.Config) { cfg.ClientOnly = true }
	p := w.Add()
	w.Eventually("the phone is ready", func() bool { return Must(p.Status(w.Ctx)).Ready })
	return p
}

// LaptopOf adds a second device with a peer's default identity.
func (w *World) LaptopOf(p *Peer) *Peer {
	laptop := w.Phone()
	Must(laptop.CreateIdentity(w.Ctx, api.DefaultIdentity, Must(p.Secret(w.Ctx, ""))))
	return laptop
}

// Restart cuts a peer's power and starts it again.
func (w *World) Restart(p *Peer) {
	w.Kill(p)
	w.Start(p)
}

// ClientOnly makes a peer store nothing.
func ClientOnly(cfg *node.Config) { cfg.ClientOnly = true }

// RestartWith restarts peers one by one, with no seeds and a change to their settings.
func (w *World) RestartWith(peers []*Peer, apart time.Duration, change func(*node.Config)) {
	usual := w.Tune
	defer func() { w.Tune = usual }()
	w.Tune = func(cfg *node.Config) {
		usual(cfg)
		if cfg.Join = nil; change != nil {
			change(cfg)
		}
	}
	for _, p := range peers {
		w.Kill(p)
		w.Start(p)
		time.Sleep(apart)
	}
}

// BackUp copies a device's folder, and returns a function that restores it.
func (w *World) BackUp(p *Peer) (restore func()) {
	copied := p.Disk.Snapshot()
	return func() {
		w.Kill(p)
		p.Disk = copied
		st := copied.Open()
		Must(0, errors.Join(st.Update(node.MarkCopied), st.Close()))
		w.Tune = func(cfg *node.Config) { cfg.ClientOnly = true }
		w.Start(p)
	}
}

// RestartAll restarts every peer with other settings.
func (w *World) RestartAll(tune func(*node.Config)) {
	w.Tune = tune
	for _, p := range w.Peers {
		w.Kill(p)
		w.Start(p)
		w.Settle()
	}
}

// AddWriter joins a client-only peer.
func (w *World) AddWriter(bitsPerSecond int) *Peer {
	w.Tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, bitsPerSecond }
	p := w.Add()
	w.Eventually("the writer has joined", func() bool { return Must(p.Status(w.Ctx)).Role == api.Client })
	return p
}

// RestartOffline starts a device anew with a wrong clock, and no peer to correct it.
func (w *World) RestartOffline(p *Peer, ahead time.Duration) {
	Offline(p, true)
	w.Tune = func(cfg *node.Config) {
		cfg.ClientOnly, cfg.Wall = true, func() time.Time { return time.Now().Add(ahead) }
	}
	w.Restart(p)
}

// AddOutsider starts a peer that stores no shards, and so outlasts what a test does to the replicas.
func (w *World) AddOutsider() *Peer {
	w.Tune = func(cfg *node.Config) { cfg.ClientOnly = true }
	writer := w.Add()
	w.Tune, w.Peers = nil, w.Peers[:len(w.Peers)-1]
	w.T.Cleanup(func() { w.Kill(writer) })
	w.Eventually("the writer has joined", func() bool { return Must(writer.Status(w.Ctx)).Ready })
	return writer
}
