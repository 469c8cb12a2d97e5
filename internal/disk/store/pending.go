package store

import (
	"bytes"
	"slices"
	"sort"
)

// pending is the edits that bbolt does not have yet, in the order of their keys.
type pending [TableCount][]Edit

func (p *pending) find(t Table, key []byte) (int, bool) {
	return slices.BinarySearchFunc(p[t], key, func(e Edit, key []byte) int { return bytes.Compare(e.Key(), key) })
}

// set needs a table that no reader shares.
func (p *pending) set(t Table, e Edit) {
	if i, found := p.find(t, e.Key()); found {
		p[t][i] = e
	} else {
		p[t] = slices.Insert(p[t], i, e)
	}
}

// revertedTo returns the edits that give each of p's keys the value that it has in old.
func (p *pending) revertedTo(old Reader) *pending {
	var reverting pending
	for t := range TableCount {
		for _, e := range p[t] {
			reverting[t] = append(reverting[t], NewEdit(e.Key(), old.Get(t, e.Key())))
		}
	}
	return &reverting
}

func (p *pending) between(t Table, from, to []byte) []Edit {
	first, _ := p.find(t, from)
	edits := p[t][first:]
	if to == nil {
		return edits
	}
	return edits[:sort.Search(len(edits), func(i int) bool { return bytes.Compare(edits[i].Key(), to) > 0 })]
}

// mergedReader reads pending edits on top of a bbolt transaction.
type mergedReader struct {
	base  fileReader
	edits *pending
}

func (r *mergedReader) Get(t Table, key []byte) []byte {
	if t >= TableCount {
		return nil
	}
	if i, found := r.edits.find(t, key); found {
		return r.edits[t][i].Value()
	}
	return r.base.get(t, key)
}

func (r *mergedReader) Ascend(t Table, from, to []byte, f func(k, v []byte) bool) {
	r.scan(t, from, to, Upward, f)
}

func (r *mergedReader) Descend(t Table, from, to []byte, f func(k, v []byte) bool) {
	r.scan(t, from, to, Downward, f)
}

func (r *mergedReader) scan(t Table, from, to []byte, dir Direction, f func(k, v []byte) bool) {
	if t >= TableCount {
		return
	}
	m := merger{edits: r.edits.between(t, from, to), dir: dir, f: f}
	if len(m.edits) > 0 {
		f = m.visit
	}
	if dir == Upward {
		r.base.ascend(t, from, to, f)
	} else {
		r.base.descend(t, from, to, f)
	}
	m.visit(nil, nil)
}

// merger weaves edits into a scan of the entries under them.
type merger struct {
	edits   []Edit // Those not yet passed.
	dir     Direction
	f       func(k, v []byte) bool
	stopped bool
}

// visit passes on the edits up to an entry, and the entry unless one replaces it. A nil key ends the scan.
func (m *merger) visit(k, v []byte) bool {
	for len(m.edits) > 0 && !m.stopped {
		e, rest := m.edits[0], m.edits[1:]
		if last := len(rest); m.dir == Downward {
			e, rest = m.edits[last], m.edits[:last]
		}
		order := -1
		if k != nil {
			order = bytes.Compare(e.Key(), k) * int(m.dir)
		}
		if order > 0 {
			break
		}
		m.edits, m.stopped = rest, !e.deleted && !m.f(e.Key(), e.Value())
		if order == 0 {
			return !m.stopped
		}
	}
	m.stopped = m.stopped || k == nil || !m.f(k, v)
	return !m.stopped
}
