package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/google/btree"
)

// image is the contents of a simulated disk. Once published it never changes, so readers need no lock.
type image struct {
	commits uint64
	tables  [tableCount]layers
	totals  totals
}

// layers is a table: bulk-loaded runs, under a copy-on-write tree of later edits.
type layers struct {
	runs  []Run // Sorted, not empty, and not overlapping.
	edits *btree.BTreeG[edit]
}

// edit holds its key and value in one allocation.
type edit struct {
	data    []byte
	keyLen  uint32
	deleted bool // Hides the key in the layer below.
}

// editsDegree keeps the nodes small, since each commit copies a path of them.
const editsDegree = 8

func newEdit(k, v []byte) edit { return edit{slices.Concat(k, v), uint32(len(k)), v == nil} }

func probe(key []byte) edit { return edit{data: key, keyLen: uint32(len(key))} }

func (e edit) key() []byte { return e.data[:e.keyLen:e.keyLen] }

func (e edit) value() []byte {
	if e.deleted {
		return nil
	}
	return slices.Clip(e.data[e.keyLen:])
}

func newEdits() *btree.BTreeG[edit] {
	less := func(a, b edit) bool { return bytes.Compare(a.key(), b.key()) < 0 }
	return btree.NewWithFreeListG(editsDegree, less, btree.NewFreeListG[edit](0))
}

func (m *image) Get(t Table, key []byte) []byte {
	if t >= tableCount {
		return nil
	}
	l := &m.tables[t]
	if l.edits != nil {
		if e, ok := l.edits.Get(probe(key)); ok {
			return e.value()
		}
	}
	return l.loaded(key)
}

func (m *image) Ascend(t Table, from, to []byte, f func(k, v []byte) bool) {
	if t < tableCount {
		m.tables[t].scan(from, to, upward, f)
	}
}

func (m *image) Descend(t Table, from, to []byte, f func(k, v []byte) bool) {
	if t < tableCount {
		m.tables[t].scan(from, to, downward, f)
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
		l.edits.Delete(probe(k))
		return
	}
	l.edits.ReplaceOrInsert(newEdit(k, v))
}

// direction is the sign of bytes.Compare(later, earlier) along a scan.
type direction int

const (
	upward   direction = 1
	downward direction = -1
)

func within(k, from, to []byte) bool {
	return bytes.Compare(from, k) <= 0 && (to == nil || bytes.Compare(k, to) <= 0)
}

// scan merges the runs with the edits.
func (l *layers) scan(from, to []byte, dir direction, f func(k, v []byte) bool) {
	loaded := runCursor{dir: dir}
	for i := range l.runs {
		if part := l.runs[i].between(from, to); len(part.slots) > 0 {
			loaded.runs = append(loaded.runs, part)
		}
	}
	if dir == downward {
		slices.Reverse(loaded.runs)
	}
	more := true
	visit := func(e edit) bool {
		if !within(e.key(), from, to) {
			return false
		}
		more = loaded.visitBefore(e.key(), f) && (e.deleted || f(e.key(), e.value()))
		return more
	}
	switch {
	case l.edits == nil:
	case dir == upward:
		l.edits.AscendGreaterOrEqual(probe(from), visit)
	case to == nil:
		l.edits.Descend(visit)
	default:
		l.edits.DescendLessOrEqual(probe(to), visit)
	}
	if more {
		loaded.visitBefore(nil, f)
	}
}

// runCursor walks through runs that are listed in the order of the scan.
type runCursor struct {
	runs  []Run
	dir   direction
	taken int // From runs[0].
}

// visitBefore calls f for the entries that come before key, or for all if key is nil, and skips
// the entry at key. It reports whether f wants more.
func (c *runCursor) visitBefore(key []byte, f func(k, v []byte) bool) bool {
	for len(c.runs) > 0 {
		run, i := &c.runs[0], c.taken
		if c.dir == downward {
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

var errOccupied = errors.New("store: the table already has keys in the range to be shared")

// withRun returns a copy of the image that also holds run, which is not empty.
func (m *image) withRun(t Table, run Run) (*image, error) {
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
	l.scan(first, last, upward, func(_, _ []byte) bool { occupied = true; return false })
	if occupied {
		return nil, errOccupied
	}
	l.runs = slices.Insert(slices.Clone(l.runs), place, run)
	for k, v := range run.all() {
		next.totals.replace(t, k, nil, v)
	}
	return &next, nil
}
