package store

import "slices"

// Edit is a write or a delete. It holds its key and value in one allocation.
type Edit struct {
	data    []byte
	keyLen  uint32
	deleted bool // Hides the key in the layer below.
}

// NewEdit copies k and v. A nil v deletes.
func NewEdit(k, v []byte) Edit { return Edit{slices.Concat(k, v), uint32(len(k)), v == nil} }

// Probe is an Edit to search by. It does not copy the key.
func Probe(key []byte) Edit { return Edit{data: key, keyLen: uint32(len(key))} }

// Key is read-only.
func (e Edit) Key() []byte { return e.data[:e.keyLen:e.keyLen] }

// Value is read-only, and nil for a delete.
func (e Edit) Value() []byte {
	if e.deleted {
		return nil
	}
	return slices.Clip(e.data[e.keyLen:])
}

// Direction is the sign of bytes.Compare(later, earlier) along a scan.
type Direction int

// The directions of Ascend and Descend.
const (
	Upward   Direction = 1
	Downward Direction = -1
)
