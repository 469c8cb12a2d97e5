package reconcile

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

var everything = prefix{}.span()

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// testSet is a sorted slice with its index.
type testSet struct {
	*Index
	mu         sync.RWMutex
	items      []Item
	reads      atomic.Int64
	beforeScan func() error
}

func byKey(a, b Item) int { return bytes.Compare(a.Key[:], b.Key[:]) }

func newSet(items []Item) *testSet {
	s := &testSet{items: slices.Clone(items)}
	slices.SortFunc(s.items, byKey)
	s.items = slices.CompactFunc(s.items, func(a, b Item) bool { return a.Key == b.Key })
	s.Index = NewIndex(s)
	return s
}

func (s *testSet) find(k Key) (int, bool) {
	return slices.BinarySearchFunc(s.items, Item{Key: k}, byKey)
}

func (s *testSet) between(from, to Key) []Item {
	start, _ := s.find(from)
	end, found := s.find(to)
	if found {
		end++
	}
	return s.items[start:max(start, end)]
}

func (s *testSet) has(it Item) bool { return slices.Contains(s.between(it.Key, it.Key), it) }

func (s *testSet) Ascend(from, to Key, f func(Item) bool) error {
	if s.beforeScan != nil {
		if err := s.beforeScan(); err != nil {
			return err
		}
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	items := s.between(from, to)
	if i := slices.IndexFunc(items, func(it Item) bool { return !f(it) }); i >= 0 {
		items = items[:i+1]
	}
	s.reads.Add(int64(len(items)))
	return nil
}

// toggle takes sorted items. It deletes the keys that are there and adds the other items.
func (s *testSet) toggle(items ...Item) {
	s.mu.Lock()
	next := make([]Item, 0, len(s.items)+len(items))
	for _, it := range items {
		i, found := s.find(it.Key)
		next = append(next, s.items[:i]...)
		if found {
			i++
		} else {
			next = append(next, it)
		}
		s.items = s.items[i:]
	}
	s.items = append(next, s.items...)
	s.mu.Unlock()
	for _, it := range items {
		s.Touch(it.Key)
	}
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func randomItem(rng *rand.Rand) (it Item) {
	for i := 0; i < keyBytes; i += 8 {
		binary.BigEndian.PutUint64(it.Key[i:], rng.Uint64())
	}
	binary.BigEndian.PutUint64(it.Sum[:], rng.Uint64())
	return it
}

// postings returns n items shaped like a peer's: on a short arc, with ids that begin with a time in
// the past year. Most positions hold one id, and a few up to 4,096. They are shuffled.
func postings(rng *rand.Rand, n int) []Item {
	const now, year = 1_800_000_000_000, 31_536_000_000
	items := make([]Item, 0, n)
	for len(items) < n {
		position := 0x5A5A<<48 + rng.Uint64()>>16
		for range min(int(1/(rng.Float64()+1e-9)), 4096, n-len(items)) {
			it := randomItem(rng)
			binary.BigEndian.PutUint64(it.Key[:], position)
			binary.BigEndian.PutUint64(it.Key[8:], now-rng.Uint64N(year))
			items = append(items, it)
		}
	}
	return shuffled(rng, items)
}

// chains returns about n items that make the deepest trees: each parts from a common key one bit later.
func chains(rng *rand.Rand, n int) (items []Item) {
	for len(items) < n {
		trunk := randomItem(rng)
		for bit := 24; bit < keyBits; bit++ {
			for twig := range 2 {
				it := trunk
				it.Key[bit/8] ^= 0x80 >> (bit % 8)
				if twig == 0 || bit < keyBits-8 {
					it.Key[keyBytes-1] ^= byte(twig)
					items = append(items, it)
				}
			}
		}
	}
	return shuffled(rng, items)
}

func shuffled(rng *rand.Rand, items []Item) []Item {
	rng.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

// randomSpan ends on an item, near one or at the end of the keys.
func randomSpan(rng *rand.Rand, items []Item) span {
	ends := [2]Key{everything.from, everything.to}
	for i := range ends {
		if rng.IntN(3) > 0 {
			ends[i] = items[rng.IntN(len(items))].Key
			ends[i][rng.IntN(keyBytes)] += byte(rng.IntN(2))
		}
	}
	if ends[1].before(&ends[0]) {
		return span{ends[1], ends[0]}
	}
	return span{ends[0], ends[1]}
}

// exchange is the record of one Missing, whose messages went through CBOR.
type exchange struct {
	rounds, bytes int
	gaps          []Gap
}

func transmit[T any](tb testing.TB, e *exchange, message T) (received T) {
	encoded, err := cbor.Marshal(message)
	must(tb, err)
	if len(encoded) > MaxReplyBytes {
		tb.Fatalf("a message of %d bytes", len(encoded))
	}
	e.bytes += len(encoded)
	must(tb, cbor.Unmarshal(encoded, &received))
	return received
}

func pullFrom(tb testing.TB, local, remote *testSet, s span) (e exchange) {
	tb.Helper()
	ask := func(_ context.Context, req Request) (Reply, error) {
		e.rounds++
		reply, err := remote.Answer(transmit(tb, &e, req))
		return transmit(tb, &e, reply), err
	}
	must(tb, local.Missing(tb.Context(), s.from, s.to, ask, func(g Gap) error {
		e.gaps = append(e.gaps, g)
		return nil
	}))
	return e
}

// fetch returns what the gaps lead to, sorted.
func (e exchange) fetch(remote *testSet) (items []Item) {
	for _, g := range e.gaps {
		if items = append(items, g.Items...); g.Items == nil {
			items = append(items, remote.between(g.From, g.To)...)
		}
	}
	slices.SortFunc(items, byKey)
	return items
}
