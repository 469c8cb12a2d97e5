package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/node"
)

// world is a small network of real peers in virtual time.
type world struct {
	t     *testing.T
	ctx   context.Context
	rng   *rand.Rand
	net   *simnet.Network
	rate  int
	peers []*peer
	// tune, if set, adjusts the peers that start from now on.
	tune func(*node.Config)
}

type peer struct {
	*node.Node
	id   string
	host *simnet.Host
	disk *simdisk.Disk
	up   bool
}

func newWorld(t *testing.T, size, rate int) *world {
	w := &world{t: t, ctx: t.Context(), rng: rand.New(rand.NewPCG(1, uint64(size))), net: simnet.New(1), rate: rate}
	t.Cleanup(func() {
		for _, p := range w.peers {
			w.kill(p)
		}
	})
	w.grow(size)
	return w
}

func (w *world) grow(by int) {
	for range by {
		w.add()
	}
	w.settle()
}

func (w *world) add() *peer {
	p := &peer{host: must(w.net.Add(simnet.Link{Delay: simnet.LogNormalDelay(w.rng, 10*time.Millisecond, 0.5), Loss: 0.005})), disk: simdisk.NewDisk()}
	w.peers = append(w.peers, p)
	w.start(p)
	return p
}

func (w *world) start(p *peer) {
	cfg := node.Config{
		Store: p.disk.Open(), Conn: p.host.Listen(), Rate: w.rate, Period: time.Minute, Work: new(0), UploadBitsPerSecond: -1,
		Rand: rand.NewChaCha8([32]byte{byte(w.rng.Uint32()), byte(w.rng.Uint32()), byte(w.rng.Uint32()), byte(w.rng.Uint32())}),
	}
	if p != w.peers[0] {
		cfg.Join = []netip.AddrPort{w.peers[0].host.Addr()}
	}
	if w.tune != nil {
		w.tune(&cfg)
	}
	if os.Getenv("MURMUR_TEST_LOG") != "" {
		cfg.Log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("peer", slices.Index(w.peers, p))
	}
	n, err := node.Start(w.ctx, cfg)
	if err != nil {
		w.t.Fatal(err)
	}
	p.Node, p.up = n, true
	p.id = must(n.Status(w.ctx)).Peer
}

func (w *world) kill(p *peer) {
	if p.up {
		p.host.Unplug()
		p.disk.PowerLoss()
		_ = p.Close() // it has lost its disk
		p.up = false
	}
}

// settle waits until every running peer stores.
func (w *world) settle() {
	w.t.Helper()
	w.eventually("every peer stores", func() bool {
		return !slices.ContainsFunc(w.peers, func(p *peer) bool { return p.up && must(p.Status(w.ctx)).Role != api.Storing })
	})
}

func (w *world) eventually(what string, holds func() bool) {
	w.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.t.Fatalf("never came to pass: %s", what)
		}
	}
}

func (w *world) anyUp() *peer {
	for {
		if p := w.peers[w.rng.IntN(len(w.peers))]; p.up {
			return p
		}
	}
}

func (w *world) replicasOf(receipt api.Receipt, term string) (replicas []*peer) {
	i := slices.IndexFunc(receipt.Shards, func(s api.ShardReceipt) bool { return s.Term == term })
	for _, id := range receipt.Shards[i].Replicas {
		replicas = append(replicas, w.peers[slices.IndexFunc(w.peers, func(p *peer) bool { return p.id == id })])
	}
	return replicas
}

// save publishes a post and waits until it is saved.
func (w *world) save(p *peer, draft api.Draft) api.Receipt {
	w.t.Helper()
	receipt := must(p.Publish(w.ctx, draft))
	w.eventually(fmt.Sprintf("%q is saved", draft.Text), func() bool {
		receipt = must(p.Receipt(w.ctx, receipt.ID))
		return receipt.State == api.Saved
	})
	return receipt
}

// findAll pages through a search, which must never be partial, and returns the ids.
func (w *world) findAll(p *peer, query string, limit int) (ids []string) {
	w.t.Helper()
	for request := (api.Request{Query: query, Limit: limit}); ; {
		answer := must(p.Search(w.ctx, request))
		if answer.Partial || answer.Next != nil && len(answer.Results) != limit {
			w.t.Fatalf("%q after %d results: partial %v, %d results, shards %+v", query, len(ids), answer.Partial, len(answer.Results), answer.Shards)
		}
		for _, post := range answer.Results {
			ids = append(ids, post.ID)
		}
		if answer.Next == nil {
			return ids
		}
		request.Cursor = *answer.Next
	}
}

// expect checks that a search finds exactly these posts, newest first.
func (w *world) expect(query string, receipts ...api.Receipt) {
	w.t.Helper()
	receipts = slices.SortedFunc(slices.Values(receipts), func(a, b api.Receipt) int { return b.Time.Compare(a.Time) })
	var want []string
	for _, r := range receipts {
		want = append(want, r.ID)
	}
	if got := w.findAll(w.anyUp(), query, 50); !slices.Equal(got, want) {
		w.t.Fatalf("%q found %d posts, want %d in order", query, len(got), len(want))
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
