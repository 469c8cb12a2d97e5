package reconcile

import (
	"crypto/sha256"
	"errors"
)

// leafItems is the most items that are hashed as one list. It is part of the protocol.
const leafItems = 256

// Digest is a Merkle hash that depends only on a set's items. The empty set's is zero. Up to
// leafItems items are hashed as a sorted list. A larger set is cut at the first bit in which its
// keys differ, and the digests of the two sides are hashed.
type Digest [20]byte

// The first byte that is hashed, so that a list is never taken for a pair of digests.
const (
	leafTag = iota
	forkTag
)

// Summary describes the items in a range of keys. Two ranges hold the same items if their summaries are equal.
type Summary struct {
	_      struct{} `cbor:",toarray"`
	Count  uint32
	Digest Digest
}

// node summarises the items under a prefix, the longest that they share. Nil is no items.
type node struct {
	prefix
	stale bool // The summary has to be computed again.
	Summary
	halves [2]*node // Both or neither.
}

func (n *node) summary() Summary {
	if n == nil {
		return Summary{}
	}
	return n.Summary
}

func (n *node) forked() bool { return n.halves[0] != nil }

func digest(input []byte) Digest {
	sum := sha256.Sum256(input)
	return Digest(sum[:len(Digest{})])
}

// newLeaf summarises from 1 to leafItems sorted items.
func newLeaf(items []Item) *node {
	var buffer [1 + leafItems*itemBytes]byte
	input := append(buffer[:0], leafTag)
	for i := range items {
		input = items[i].appendTo(input)
	}
	shared := prefix{items[0].Key, sharedBits(&items[0].Key, &items[len(items)-1].Key)}
	return &node{prefix: shared, Summary: Summary{Count: uint32(len(items)), Digest: digest(input)}}
}

// join combines the two sides of a bit. If they are small enough to be one leaf, the result is
// stale: its digest takes the items themselves.
func join(low, high *node) *node {
	if low == nil {
		return high
	}
	if high == nil {
		return low
	}
	n := &node{prefix: prefix{low.key, sharedBits(&low.key, &high.key)}}
	n.Count = low.Count + high.Count
	if n.stale = n.Count <= leafItems; !n.stale {
		input := append(make([]byte, 0, 1+2*len(Digest{})), forkTag)
		n.Digest = digest(append(append(input, low.Digest[:]...), high.Digest[:]...))
		n.halves = [2]*node{low, high}
	}
	return n
}

// builder makes a tree from sorted items in one pass, keeping only those not yet in a leaf.
type builder struct {
	stack []branch // The finished subtrees to the left of the path to the latest key.
	loose []Item
	last  Key
	count int
}

// branch is a subtree: a node, or count loose items while they may still join a larger leaf.
type branch struct {
	node  *node
	count int
	fork  uint16 // The bit at which it parts from the branch before it.
}

var errUnsorted = errors.New("reconcile: the set's keys do not rise")

func (b *builder) add(it *Item) error {
	var fork uint16
	if len(b.stack) > 0 {
		if !b.last.before(&it.Key) {
			return errUnsorted
		}
		fork = sharedBits(&b.last, &it.Key)
	}
	for len(b.stack) > 1 && b.stack[len(b.stack)-1].fork > fork {
		b.mergeTop()
	}
	b.stack, b.loose, b.last = append(b.stack, branch{count: 1, fork: fork}), append(b.loose, *it), it.Key
	b.count++
	return nil
}

func (b *builder) mergeTop() {
	top := len(b.stack) - 1
	low, high := &b.stack[top-1], &b.stack[top]
	if low.count+high.count > leafItems {
		b.seal(high)
		b.seal(low)
		low.node = join(low.node, high.node)
	}
	low.count += high.count
	b.stack = b.stack[:top]
}

// seal turns the last loose items into br's leaf, unless it has a node.
func (b *builder) seal(br *branch) {
	if br.node == nil {
		start := len(b.loose) - br.count
		br.node, b.loose = newLeaf(b.loose[start:]), b.loose[:start]
	}
}

func (b *builder) finish() *node {
	if len(b.stack) == 0 {
		return nil
	}
	for len(b.stack) > 1 {
		b.mergeTop()
	}
	b.seal(&b.stack[0])
	return b.stack[0].node
}
