package simdisk

import (
	"bytes"
	"errors"
	"slices"

	"github.com/google/btree"

	"github.com/murmur-search/murmur/internal/disk/store"
)

// image is the contents of a simulated disk. Once published it never changes, so readers need no lock.
type image struct {
	commits uint64
	tables  [store.TableCount]layers
	totals  store.Totals
}

// layers is a table: bulk-loaded runs, under a copy-on-write tree of later edits.
type layers struct {
	runs  []Run // Sorted, not empty, and not overlapping.
	edits *btree.BTreeG[store.Edit]
}

// editsDegree keeps the nodes small, since each commit copies a path of them.
const editsDegree = 8

func newEdits() *btree.BTreeG[store.Edit] {
	less := func(a, b store.Edit) bool { return bytes.Compare(a.Key(), b.Key()) < 0 }
	return btree.NewWithFreeListG(editsDegree, less, btree.NewFreeListG[store.Edit](0))
}

func (m *image) Get(t store.Table, key []byte) []byte {
	if t >= store.TableCount {
		return nil
	}
	l := &m.tables[t]
	if l.edits != nil {
		if e, ok := l.edits.Get(store.Probe(key)); ok {
			return e.Value()
		}
	}
	return l.loaded(key)
}

func (m *image) Ascend(t store.Table, from, to []byte, f func(k, v []byte) bool) {
	if t < store.TableCount {
		m.tables[t].scan(from, to, store.Upward, f)
	}
}

func (m *image) Descend(t store.Table, from, to []byte, f func(k, v []byte) bool) {
	if t < store.TableCount {
		m.tables[t].scan(from, to, store.Downward, f)
	}
}

func (l *layers) loaded(key []byte) []byte {
	for i := range l.runs {
		if v := l.runs[i].get(key); v != nil {
			return v
		}
	}
	return nil
}

// set needs a tree of edits that no published image shares.
func (l *layers) set(k, v []byte) {
	if v == nil && l.loaded(k) == nil {
		l.edits.Delete(store.Probe(k))
		return
	}
	l.edits.ReplaceOrInsert(store.NewEdit(k, v))
}

func within(k, from, to []byte) bool {
	return bytes.Compare(from, k) <= 0 && (to == nil || bytes.Compare(k, to) <= 0)
}

// scan merges the runs with the edits.
func (l *layers) scan(from, to []byte, dir store.Direction, f func(k, v []byte) bool) {
	loaded := runCursor{dir: dir}
	for i := range l.runs {
		if part := l.runs[i].between(from, to); len(part.slots) > 0 {
			loaded.runs = append(loaded.runs, part)
		}
	}
	if dir == store.Downward {
		slices.Reverse(loaded.runs)
	}
	more := true
	visit := func(e store.Edit) bool {
		if !within(e.Key(), from, to) {
			return false
		}
		more = loaded.visitBefore(e.Key(), f) && (e.Value() == nil || f(e.Key(), e.Value()))
		return more
	}
	switch {
	case l.edits == nil:
	case dir == store.Upward:
		l.edits.AscendGreaterOrEqual(store.Probe(from), visit)
	case to == nil:
		l.edits.Descend(visit)
	default:
		l.edits.DescendLessOrEqual(store.Probe(to), visit)
	}
	if more {
		loaded.visitBefore(nil, f)
	}
}

// runCursor walks through runs that are listed in the order of the scan.
type runCursor struct {
	runs  []Run
	dir   store.Direction
	taken int // From runs[0].
}

// visitBefore calls f for the entries that come before key, or for all if key is nil, and skips
// the entry at key. It reports whether f wants more.
func (c *runCursor) visitBefore(key []byte, f func(k, v []byte) bool) bool {
	for len(c.runs) > 0 {
		run, i := &c.runs[0], c.taken
		if c.dir == store.Downward {
			i = len(run.slots) - 1 - i
		}
		k, v := run.at(i)
		order := -1
		if key != nil {
			order = bytes.Compare(k, key) * int(c.dir)
		}
		if order > 0 {
			return true
		}
		if c.taken++; c.taken == len(run.slots) {
			c.runs, c.taken = c.runs[1:], 0
		}
		if order < 0 && !f(k, v) {
			return false
		}
	}
	return true
}

// ErrOccupied refuses to share a run among keys that are already there.
var ErrOccupied = errors.New("simdisk: the table already has keys in the range to be shared")

// withRun returns a copy of the image that also holds run, which is not empty.
func (m *image) withRun(t store.Table, run Run) (*image, error) {
	first, _ := run.at(0)
	last, _ := run.at(len(run.slots) - 1)
	next := *m
	l := &next.tables[t]
	occupied, place := false, 0
	for i := range l.runs {
		low, _ := l.runs[i].at(0)
		high, _ := l.runs[i].at(len(l.runs[i].slots) - 1)
		if bytes.Compare(high, first) < 0 {
			place++
		} else if bytes.Compare(low, last) <= 0 {
			occupied = true
		}
	}
	l.scan(first, last, store.Upward, func(_, _ []byte) bool { occupied = true; return false })
	if occupied {
		return nil, ErrOccupied
	}
	l.runs = slices.Insert(slices.Clone(l.runs), place, run)
	for k, v := range run.all() {
		next.totals.Replace(t, k, nil, v)
	}
	return &next, nil
}
