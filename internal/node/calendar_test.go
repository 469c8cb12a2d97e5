package node_test

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
)

// calendar is a world in which hours can pass at once.
type calendar struct {
	*world
	skipped atomic.Int64
}

// overDays runs a test in a network that has settled.
func overDays(t *testing.T, size int, seed uint64, test func(*testing.T, *calendar)) {
	inWorld(t, 0, 1000, func(t *testing.T, w *world) {
		c := &calendar{world: w}
		w.rng, w.tune = rand.New(rand.NewPCG(seed, 77)), c.setClock
		w.grow(size)
		time.Sleep(2 * time.Minute)
		test(t, c)
	})
}

func (c *calendar) setClock(cfg *node.Config) {
	cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(c.skipped.Load())) }
}

// suspendFor passes time in which no peer runs: wall clocks move on, and timers do not.
func (c *calendar) suspendFor(d time.Duration) { c.skipped.Add(int64(d)) }

// runFor passes time in which the peers that are up run.
func (c *calendar) runFor(d time.Duration) {
	c.suspendFor(d)
	for _, p := range c.peers {
		p.Skip(d)
	}
}

func (p *peer) placeFrom(at ring.Position) ring.Position {
	self, _ := p.Client().Overlay.Self()
	return self.Pos - at
}

// rankedAt returns the peers in the order in which they come after a word's place.
func (c *calendar) rankedAt(word string) []*peer {
	home := shard.Word(word).Shard.Position()
	return slices.SortedFunc(slices.Values(c.peers), func(a, b *peer) int { return cmp.Compare(a.placeFrom(home), b.placeFrom(home)) })
}

func (w *world) part(one, other []*peer) (heal func()) {
	var sides [2][]netip.AddrPort
	for i, side := range [][]*peer{one, other} {
		for _, p := range side {
			sides[i] = append(sides[i], p.host.Addr())
		}
	}
	return w.net.Cut(sides[0], sides[1])
}

// wrongAnswers counts the words for which an answer is whole, and has another number of results.
func (c *calendar) wrongAnswers(reader *peer, words []string, want int) (wrong int) {
	for _, word := range words {
		if answer := must(reader.Search(c.ctx, api.Request{Query: word})); !answer.Partial && len(answer.Results) != want {
			wrong++
		}
	}
	return wrong
}
