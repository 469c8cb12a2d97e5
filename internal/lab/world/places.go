package world

import (
	"cmp"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/node"
)

// ReplicasOf returns the peers that a receipt names for a term.
func (w *World) ReplicasOf(receipt api.Receipt, term string) (replicas []*Peer) {
	i := slices.IndexFunc(receipt.Shards, func(s api.ShardReceipt) bool { return s.Term == term })
	for _, id := range receipt.Shards[i].Replicas {
		replicas = append(replicas, w.Peers[slices.IndexFunc(w.Peers, func(p *Peer) bool { return p.ID == id })])
	}
	return replicas
}

// HoldersOf returns a shard's replicas and standbys.
func (w *World) HoldersOf(s shard.Shard) (holders []*Peer) {
	for at := s.Position(); len(holders) < overlay.RoutePeers; at += 1 << 48 {
		replicas, _ := w.Peers[0].Serving(at)
		for _, p := range w.Peers {
			if !slices.Contains(holders, p) && slices.ContainsFunc(replicas, func(id peerid.ID) bool { return id.String() == p.ID }) {
				holders = append(holders, p)
			}
		}
	}
	return holders
}

// PlaceFrom is how far the peer lies after a position.
func (p *Peer) PlaceFrom(at ring.Position) ring.Position {
	self, _ := p.Client().Overlay.Self()
	return self.Pos - at
}

// RankedAt returns the peers in the order in which they come after a word's place.
func (c *Calendar) RankedAt(word string) []*Peer {
	home := shard.Word(word).Shard.Position()
	return slices.SortedFunc(slices.Values(c.Peers), func(a, b *Peer) int { return cmp.Compare(a.PlaceFrom(home), b.PlaceFrom(home)) })
}

// JoinAhead adds peers between a word's place and a peer's.
func (c *Calendar) JoinAhead(word string, of, seed *Peer, n int) {
	home := shard.Word(word).Shard.Position()
	defer func() { c.Tune = c.SetClock }()
	for i := 0; n > 0; i++ {
		source := [32]byte{byte(i), byte(i >> 8), 31: 1}
		key := Must(network.NewKey(c.Ctx, rand.NewChaCha8(source), 0))
		if seed.Rules().Position(peerid.Peer{ID: peerid.ID(key[ed25519.SeedSize:])})-home >= of.PlaceFrom(home) {
			continue
		}
		c.Tune = func(cfg *node.Config) {
			c.SetClock(cfg)
			cfg.Rand, cfg.Join = rand.NewChaCha8(source), []netip.AddrPort{seed.Host.Addr()}
		}
		c.Grow(1)
		time.Sleep(30 * time.Second)
		n--
	}
}

// Contact is how others call the peer.
func (p *Peer) Contact() peerid.Peer {
	return peerid.Peer{ID: p.Client().Endpoint.ID(), Addr: p.Addr()}
}
