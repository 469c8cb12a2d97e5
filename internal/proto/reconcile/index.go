// Package reconcile finds the items that a remote set has and ours lacks, at a cost that grows with
// the difference. The two sides compare Merkle digests of key prefixes, and look closer where they differ.
package reconcile

import (
	"slices"
	"sync"
)

const (
	// maxNodes caps the cached tree at 1.5 MB, which is enough for over a million items.
	maxNodes = 1 << 14
	// maxEdges is the number of cached leaves cut by the end of a range, about two for each range in use.
	maxEdges = 64
	// maxTouches is how many touches can wait for a busy index. After more, the cache starts afresh.
	maxTouches = 4096
)

// Set is the items to reconcile.
type Set interface {
	// Ascend calls f for the items with from <= key <= to, in order, until f returns false.
	// It is called under a mutex, so it must not sleep.
	Ascend(from, to Key, f func(Item) bool) error
}

// Index caches the summaries of a Set, which may change at any time. It is safe for concurrent use.
type Index struct {
	set Set

	mu    sync.Mutex // Guards the cache.
	root  *node
	edges []edge // Oldest first.
	nodes int    // At least the number of nodes under root.

	touchMu  sync.Mutex // Guards the touches that found mu taken.
	touches  []Key
	overflow bool
}

// edge is the summary of a span that is not a whole node. It spares equal sets any reading.
type edge struct {
	span span
	node *node
}

// NewIndex returns an index of set. It reads the whole set once, at its first use.
func NewIndex(set Set) *Index { return &Index{set: set, root: unread()} }

func unread() *node { return &node{stale: true} }

// Touch must follow each committed put or delete. It neither reads the set nor waits for a read.
func (x *Index) Touch(k Key) {
	if x.mu.TryLock() {
		defer x.mu.Unlock()
		x.invalidate(&k)
		return
	}
	x.touchMu.Lock()
	defer x.touchMu.Unlock()
	if len(x.touches) < maxTouches {
		x.touches = append(x.touches, k)
	} else {
		x.overflow = true
	}
}

// Summary summarises the items with from <= key <= to.
func (x *Index) Summary(from, to Key) (Summary, error) {
	return x.summary(span{from, to}, prefix{})
}

func (x *Index) summary(s span, p prefix) (sum Summary, err error) {
	err = x.read(func(r *reading) { sum = r.summarise(s, p).summary() })
	return sum, err
}

// invalidate marks the path to k as stale.
func (x *Index) invalidate(k *Key) {
	x.edges = slices.DeleteFunc(x.edges, func(e edge) bool { return e.span.has(k) })
	if x.root == nil {
		x.root = unread()
	}
	link := &x.root
	for (*link).forked() {
		n := *link
		if !n.has(k) {
			// The key leaves n's prefix early. A new fork there keeps n's summaries good.
			fork := &node{prefix: prefix{*k, sharedBits(k, &n.key)}, halves: [2]*node{n, n}}
			fork.halves[k.bit(fork.bits)] = unread()
			*link, n = fork, fork
			x.nodes += 2
		}
		n.stale = true
		link = &n.halves[k.bit(n.bits)]
	}
	(*link).stale = true
	x.trim()
}

// trim forgets the halves of ever larger nodes until the tree is well under its cap.
func (x *Index) trim() {
	if x.nodes <= maxNodes {
		return
	}
	x.nodes = prune(x.root, 0)
	for grain := uint64(leafItems); x.nodes > maxNodes*7/8; grain *= 2 {
		x.nodes = prune(x.root, grain)
	}
}

// prune forgets the halves of nodes with fewer than grain items, and counts the nodes left.
func prune(n *node, grain uint64) int {
	if n == nil {
		return 0
	}
	// A fork that Touch made has no count yet.
	if count := uint64(n.Count); count < grain && (count > 0 || grain > maxNodes*leafItems) {
		n.halves = [2]*node{}
	}
	return 1 + prune(n.halves[0], grain) + prune(n.halves[1], grain)
}

var builders = sync.Pool{New: func() any { return new(builder) }}

// read brings the cache up to date with every Touch so far, and runs f on it.
func (x *Index) read(f func(*reading)) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.touchMu.Lock()
	touches, overflow := x.touches, x.overflow
	x.touches, x.overflow = nil, false
	x.touchMu.Unlock()
	if overflow {
		x.root, x.edges = unread(), nil
	}
	for i := range touches {
		x.invalidate(&touches[i])
	}
	b, _ := builders.Get().(*builder)
	defer builders.Put(b)
	r := &reading{Index: x, builder: b}
	root := r.refresh(x.root, prefix{})
	if r.err != nil {
		return r.err
	}
	x.root, r.scanned = root, 0
	x.trim()
	f(r)
	return r.err
}
