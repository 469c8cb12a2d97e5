// Package world runs small networks of real peers in virtual time, for the tests under internal/tests.
package world

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

// World is a small network of real peers in virtual time.
type World struct {
	T     *testing.T
	Ctx   context.Context
	Rand  *rand.Rand
	Net   *simnet.Network
	Rate  int
	Peers []*Peer
	// Tune, if set, adjusts the peers that start from now on.
	Tune func(*node.Config)
}

// Peer is a device, which outlasts the runs of its node.
type Peer struct {
	*node.Node
	ID   string
	Host *simnet.Host
	Disk *simdisk.Disk
	Up   bool
}

// NewWorld starts a network and waits until it has settled.
func NewWorld(t *testing.T, size, rate int) *World {
	w := &World{T: t, Ctx: t.Context(), Rand: rand.New(rand.NewPCG(1, uint64(size))), Net: simnet.New(1), Rate: rate}
	t.Cleanup(func() {
		for _, p := range w.Peers {
			w.Kill(p)
		}
	})
	w.Grow(size)
	return w
}

// Grow adds peers and waits until they store.
func (w *World) Grow(by int) {
	for range by {
		w.Add()
	}
	w.Settle()
}

// Add starts a new peer.
func (w *World) Add() *Peer {
	p := &Peer{Host: Must(w.Net.Add(simnet.Link{Delay: simnet.LogNormalDelay(w.Rand, 10*time.Millisecond, 0.5), Loss: 0.005})), Disk: simdisk.NewDisk()}
	w.Peers = append(w.Peers, p)
	w.Start(p)
	return p
}

// Start runs a node on a device.
func (w *World) Start(p *Peer) {
	cfg := node.Config{
		Store: p.Disk.Open(), Conn: p.Host.Listen(), Rate: w.Rate, Period: time.Minute, Work: new(0), UploadBitsPerSecond: -1,
		Rand: rand.NewChaCha8([32]byte{byte(w.Rand.Uint32()), byte(w.Rand.Uint32()), byte(w.Rand.Uint32()), byte(w.Rand.Uint32())}),
	}
	cfg.SmallShards = true
	if p != w.Peers[0] {
		cfg.Join = []netip.AddrPort{w.Peers[0].Host.Addr()}
	}
	if w.Tune != nil {
		w.Tune(&cfg)
	}
	if os.Getenv("MURMUR_TEST_LOG") != "" {
		cfg.Log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("peer", slices.Index(w.Peers, p))
	}
	n, err := node.Start(w.Ctx, cfg)
	if err != nil {
		w.T.Fatal(err)
	}
	p.Node, p.Up = n, true
	p.ID = Must(n.Status(w.Ctx)).Peer
}

// Kill cuts a peer's power.
func (w *World) Kill(p *Peer) {
	if p.Up {
		p.Host.Unplug()
		p.Disk.PowerLoss()
		_ = p.Close() // it has lost its disk
		p.Up = false
	}
}

// Settle waits until every running peer stores.
func (w *World) Settle() {
	w.T.Helper()
	w.Eventually("every peer stores", func() bool {
		return !slices.ContainsFunc(w.Peers, func(p *Peer) bool { return p.Up && Must(p.Status(w.Ctx)).Role != api.Storing })
	})
}

// Eventually fails the test unless a condition holds within two minutes.
func (w *World) Eventually(what string, holds func() bool) {
	w.T.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.T.Fatalf("never came to pass: %s", what)
		}
	}
}

// AnyUp draws a running peer.
func (w *World) AnyUp() *Peer {
	for {
		if p := w.Peers[w.Rand.IntN(len(w.Peers))]; p.Up {
			return p
		}
	}
}

// Must panics on an error.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// InWorld runs a test in a network that has settled.
func InWorld(t *testing.T, size, rate int, test func(*testing.T, *World)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, NewWorld(t, size, rate)) })
}

// InEmptyWorld gives the peers spare sockets, as processes have, and then applies tune.
func InEmptyWorld(t *testing.T, tune func(*node.Config), test func(*testing.T, *World)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := NewWorld(t, 0, 1000)
		w.Tune = func(cfg *node.Config) {
			cfg.SpareSocket = func() (transport.PacketConn, error) { return Must(w.Net.Add(HomeLink)).Listen(), nil }
			if tune != nil {
				tune(cfg)
			}
		}
		test(t, w)
	})
}

// Long is long.Test, in the words of these stories.
var Long = long.Test
