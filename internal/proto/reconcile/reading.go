package reconcile

import (
	"cmp"
	"slices"
)

// reading is one use of a locked index. After an error it reads no more, and its results mean nothing.
//
// The set may change between two scans. A tree built from such scans still has every item that stayed
// and none that stayed away, and the Touch that follows the change makes it exact again.
type reading struct {
	*Index
	scanned int // Items read from the set.
	err     error
	builder *builder // Kept for its buffers.
}

func (r *reading) scan(s span, f func(*Item) bool) {
	if r.err != nil || s.empty() {
		return
	}
	var current Item
	err := r.set.Ascend(s.from, s.to, func(it Item) bool {
		r.scanned++
		current = it
		return f(&current)
	})
	r.err = cmp.Or(r.err, err)
}

// items returns the first items of s, up to limit.
func (r *reading) items(s span, limit int) (items []Item) {
	r.scan(s, func(it *Item) bool {
		items = append(items, *it)
		return len(items) < limit
	})
	return items
}

// build reads s into a new tree.
func (r *reading) build(s span) *node { return r.feed(s).finish() }

func (r *reading) feed(s span) *builder {
	b := r.builder
	*b = builder{stack: b.stack[:0], loose: b.loose[:0]}
	r.scan(s, func(it *Item) bool {
		r.err = b.add(it)
		return r.err == nil
	})
	return b
}

// refresh returns the cached tree n, which answers for all keys in slot, with nothing stale in it.
func (r *reading) refresh(n *node, slot prefix) *node {
	if n == nil || !n.stale {
		return n
	}
	if n.forked() {
		fresh := join(r.refresh(n.halves[0], n.half(0)), r.refresh(n.halves[1], n.half(1)))
		if fresh == nil || !fresh.stale {
			return fresh
		}
	}
	fresh := r.build(slot.span())
	r.nodes += prune(fresh, 0)
	return fresh
}

// summarise returns the tree of the items of s that have the prefix p.
func (r *reading) summarise(s span, p prefix) *node {
	// Whole ranges are compared again and again, but their parts only while they differ.
	c := cut{r, s.within(p), p.bits == 0}
	return c.settle(c.clip(r.root))
}

// cut takes the part of the cached tree that lies in a span.
type cut struct {
	*reading
	span     span
	remember bool
}

// clip returns n's items in the span, sharing n's nodes where it can. A small result may be stale:
// it is hashed only when it is known not to be part of a larger leaf.
func (c *cut) clip(n *node) *node {
	if n == nil {
		return nil
	}
	switch part := c.span.within(n.prefix); {
	case part.empty():
		return nil
	case part == n.span():
		return n
	case !n.forked():
		return c.load(part)
	}
	low, high := c.clip(n.halves[0]), c.clip(n.halves[1])
	if low != nil && high != nil && low.Count+high.Count > leafItems {
		low, high = c.settle(low), c.settle(high)
	}
	return join(low, high)
}

func (c *cut) settle(n *node) *node {
	if n == nil || !n.stale {
		return n
	}
	return c.load(c.span.within(n.prefix))
}

func (c *cut) load(s span) *node {
	if !c.remember {
		return c.build(s)
	}
	if i := slices.IndexFunc(c.edges, func(e edge) bool { return e.span == s }); i >= 0 {
		return c.edges[i].node
	}
	n := c.build(s)
	if c.err == nil && (n == nil || !n.forked()) {
		if len(c.edges) == maxEdges {
			c.edges = slices.Delete(c.edges, 0, 1)
		}
		c.edges = append(c.edges, edge{s, n})
	}
	return n
}
