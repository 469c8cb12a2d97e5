package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"runtime"

	bolt "go.etcd.io/bbolt"
)

// A stored value ends with a checksum of its table, key and value, because bbolt has none.
const checksumBytes = 4

func castagnoli() *crc32.Table { return crc32.MakeTable(crc32.Castagnoli) } // Built once by the library.

func checksum(t Table, k, v []byte) uint32 {
	table := castagnoli()
	return crc32.Update(crc32.Update(uint32(t), table, k), table, v)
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
	buckets [TableCount]*bolt.Bucket
	scanned int
}

// entriesPerTurn is a scan's work of about 0.1 ms. Go would let it keep a peer's only thread for 10 ms,
// which on a starved device is long enough to make an answer late.
const entriesPerTurn = 256

// next returns the value of an entry that a scan has come to.
func (r *fileReader) next(t Table, k, stored []byte) []byte {
	if r.scanned++; r.scanned%entriesPerTurn == 0 {
		runtime.Gosched()
	}
	return unseal(t, k, stored)
}

// bucket returns nil for a table that the file's version does not have.
func (r *fileReader) bucket(t Table) *bolt.Bucket {
	if r.buckets[t] == nil {
		if r.buckets[t] = r.tx.Bucket([]byte{byte(t)}); r.buckets[t] == nil && (t < Sieves || !predatesSieves(r.tx)) {
			panic(damaged("table %d is missing", t))
		}
	}
	return r.buckets[t]
}

func (r *fileReader) get(t Table, key []byte) []byte {
	if r.bucket(t) == nil {
		return nil
	}
	stored := r.bucket(t).Get(key)
	if stored == nil {
		return nil
	}
	return unseal(t, key, stored)
}

func (r *fileReader) ascend(t Table, from, to []byte, f func(k, v []byte) bool) {
	if r.bucket(t) == nil {
		return
	}
	c := r.bucket(t).Cursor()
	k, v := c.Seek(from)
	for k != nil && (to == nil || bytes.Compare(k, to) <= 0) && f(k, r.next(t, k, v)) {
		k, v = c.Next()
	}
}

func (r *fileReader) descend(t Table, from, to []byte, f func(k, v []byte) bool) {
	if r.bucket(t) == nil {
		return
	}
	c := r.bucket(t).Cursor()
	// The scan stops at the lowest key by itself, so that an end before it shows as damage.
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
			panic(damaged("empty page in table %d", t))
		case to != nil && bytes.Compare(k, to) > 0:
		case !f(k, r.next(t, k, v)) || bytes.Compare(k, lowest) <= 0:
			return
		}
	}
}
