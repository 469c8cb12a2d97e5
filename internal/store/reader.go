package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	bolt "go.etcd.io/bbolt"
)

// A stored value ends with a checksum of its table, key and value, because bbolt has none.
const checksumBytes = 4

func checksum(t Table, k, v []byte) uint32 {
	castagnoli := crc32.MakeTable(crc32.Castagnoli) // Built once by the library.
	return crc32.Update(crc32.Update(uint32(t), castagnoli, k), castagnoli, v)
}

func seal(t Table, k, v []byte) []byte {
	stored := append(make([]byte, 0, len(v)+checksumBytes), v...)
	return binary.BigEndian.AppendUint32(stored, checksum(t, k, v))
}

func unseal(t Table, k, stored []byte) []byte {
	n := len(stored) - checksumBytes
	if n < 0 || binary.BigEndian.Uint32(stored[n:]) != checksum(t, k, stored[:n]) {
		panic(damaged("wrong checksum in table %d", t))
	}
	return stored[:n:n]
}

// fileReader reads a bbolt transaction. Like bbolt it panics on damage, and file.guard catches that.
type fileReader struct {
	tx      *bolt.Tx
	buckets [tableCount]*bolt.Bucket
}

func (r *fileReader) bucket(t Table) *bolt.Bucket {
	if r.buckets[t] == nil {
		if r.buckets[t] = r.tx.Bucket([]byte{byte(t)}); r.buckets[t] == nil {
			panic(damaged("table %d is missing", t))
		}
	}
	return r.buckets[t]
}

func (r *fileReader) Get(t Table, key []byte) []byte {
	if t >= tableCount {
		return nil
	}
	stored := r.bucket(t).Get(key)
	if stored == nil {
		return nil
	}
	return unseal(t, key, stored)
}

func (r *fileReader) Ascend(t Table, from, to []byte, f func(k, v []byte) bool) {
	if t >= tableCount {
		return
	}
	c := r.bucket(t).Cursor()
	k, v := c.Seek(from)
	for k != nil && (to == nil || bytes.Compare(k, to) <= 0) && f(k, unseal(t, k, v)) {
		k, v = c.Next()
	}
}

func (r *fileReader) Descend(t Table, from, to []byte, f func(k, v []byte) bool) {
	if t >= tableCount {
		return
	}
	c := r.bucket(t).Cursor()
	// The scan stops at the lowest key by itself, since bbolt's backward steps return nil, or never
	// return, at pages that this transaction has emptied.
	lowest, _ := c.Seek(from)
	if lowest == nil || (to != nil && bytes.Compare(lowest, to) > 0) {
		return
	}
	var k, v []byte
	if to != nil {
		k, v = c.Seek(to)
	}
	if k == nil {
		k, v = c.Last()
	}
	for ; ; k, v = c.Prev() {
		switch {
		case k == nil:
			if !r.tx.Writable() {
				panic(damaged("empty page in table %d", t))
			}
		case to != nil && bytes.Compare(k, to) > 0:
		case !f(k, unseal(t, k, v)) || bytes.Compare(k, lowest) <= 0:
			return
		}
	}
}
