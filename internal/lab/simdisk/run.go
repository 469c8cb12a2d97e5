package simdisk

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"iter"
	"sort"

	"github.com/murmur-search/murmur/internal/disk/store"
)

// Run is an immutable sorted list of entries that any number of simulated disks can share.
// It costs 16 bytes an entry beyond the keys and values, and holds just two pointers.
type Run struct {
	data  []byte
	slots []slot
}

type slot struct{ key, value extent }

// extent is an offset into a run's data, above a length of lengthBits.
type extent uint64

const lengthBits = 24

// NewRun copies entries, whose keys must rise. It keeps equal values once.
func NewRun(entries iter.Seq2[[]byte, []byte]) (*Run, error) {
	r := &Run{}
	seed, seen := maphash.MakeSeed(), map[uint64]extent{}
	return r, r.fill(entries, func(v []byte) extent {
		hash := maphash.Bytes(seed, v)
		value, ok := seen[hash]
		if !ok || !bytes.Equal(r.read(value), v) {
			value = r.add(v)
			seen[hash] = value
		}
		return value
	})
}

// NewSizedRun is NewRun for so many entries, with so many bytes in their keys and values. It keeps every
// value, and is many times quicker.
func NewSizedRun(entries iter.Seq2[[]byte, []byte], count, size int) (*Run, error) {
	r := &Run{data: make([]byte, 0, size), slots: make([]slot, 0, count)}
	return r, r.fill(entries, r.add)
}

func (r *Run) fill(entries iter.Seq2[[]byte, []byte], addValue func([]byte) extent) error {
	var last []byte
	for k, v := range entries {
		if err := cmp.Or(store.CheckEntry(store.Meta, k, v), checkOrder(last, k)); err != nil {
			return err
		}
		key := r.add(k)
		r.slots, last = append(r.slots, slot{key, addValue(v)}), r.read(key)
	}
	return nil
}

func (r *Run) add(b []byte) extent {
	e := extent(len(r.data))<<lengthBits | extent(len(b))
	r.data = append(r.data, b...)
	return e
}

func (e extent) length() int { return int(e & (1<<lengthBits - 1)) }

func (r *Run) read(e extent) []byte {
	start := int(e >> lengthBits)
	end := start + e.length()
	return r.data[start:end:end]
}

func (r *Run) at(i int) (k, v []byte) { return r.read(r.slots[i].key), r.read(r.slots[i].value) }

func (r *Run) all() iter.Seq2[[]byte, []byte] {
	return func(yield func(k, v []byte) bool) {
		for i := range r.slots {
			if !yield(r.at(i)) {
				return
			}
		}
	}
}

// between is the part of the run with from <= key <= to. A nil bound is open.
func (r *Run) between(from, to []byte) Run {
	slots := r.slots
	slots = slots[sort.Search(len(slots), func(i int) bool { return bytes.Compare(r.read(slots[i].key), from) >= 0 }):]
	if to != nil {
		slots = slots[:sort.Search(len(slots), func(i int) bool { return bytes.Compare(r.read(slots[i].key), to) > 0 })]
	}
	return Run{r.data, slots}
}

func (r *Run) get(key []byte) []byte {
	i, found := sort.Find(len(r.slots), func(i int) int { return bytes.Compare(key, r.read(r.slots[i].key)) })
	if !found {
		return nil
	}
	return r.read(r.slots[i].value)
}
