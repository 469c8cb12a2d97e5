// Package sieve is a replica's own index of the other terms of a shard's posts. It is never sent, and any part of it
// may be missing: a scan then looks at each entry there. docs/design/storage.md gives the reasons and the costs.
//
// A block describes every entry of one shard between two IDs, and knows each by its place, 0 being the highest.
// Whoever changes a shard's entry must call Forget in the same update. A block's parts are in the table store.Sieves:
//
//	key     = the shard's position (8) | part (1) | the block's lowest ID (32)
//	head    = its highest ID (32) | the number of entries (2) | a bit for each place, set for a tombstone (128)
//	stems   = the first 16 bytes of each entry's ID, which give its time and author
//	bucket  = for each post and term, 14 more bits of the term's home and 10 of the post's place, in rising order
package sieve

import (
	"encoding/binary"
	"sort"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

const (
	placeBits  = 10
	maxEntries = 1 << placeBits
	// The store checks the whole of each value that is read, so the terms are spread over buckets of about 1.5 kB.
	bucketBits = 5
	rowBytes   = 3
	hashBits   = 8*rowBytes - placeBits
	stemBytes  = 16
)

// The parts of a block.
const (
	headPart = iota
	stemsPart
	firstBucket
	parts = firstBucket + 1<<bucketBits
)

// places is a set of a block's entries.
type places [maxEntries / 64]uint64

func (p *places) add(place int)      { p[place/64] |= 1 << (place % 64) }
func (p *places) has(place int) bool { return p[place/64]&(1<<(place%64)) != 0 }

func (p *places) unite(other *places) {
	for i := range p {
		p[i] |= other[i]
	}
}

func (p *places) intersect(other *places) {
	for i := range p {
		p[i] &= other[i]
	}
}

func (p *places) complement() (rest places) {
	for i := range p {
		rest[i] = ^p[i]
	}
	return rest
}

// block is what a head says.
type block struct {
	at         ring.Position
	low, high  posting.ID
	entries    int
	tombstones places
}

func keyOf(at ring.Position, part int, low posting.ID) []byte {
	key := binary.BigEndian.AppendUint64(make([]byte, 0, 9+len(low)), uint64(at))
	return append(append(key, byte(part)), low[:]...)
}

func (b *block) key(part int) []byte { return keyOf(b.at, part, b.low) }

func (b *block) head() []byte {
	head := binary.BigEndian.AppendUint16(b.high[:], uint16(b.entries))
	for _, word := range b.tombstones {
		head = binary.BigEndian.AppendUint64(head, word)
	}
	return head
}

// eachBlock calls f for the blocks that overlap some IDs, highest first, until it returns false.
func eachBlock(tx store.Reader, at ring.Position, low, high posting.ID, f func(block) bool) {
	tx.Descend(store.Sieves, keyOf(at, headPart, posting.ID{}), keyOf(at, headPart, high), func(key, head []byte) bool {
		b := block{at: at, low: posting.ID(key[9:]), high: posting.ID(head)}
		head = head[len(b.high):]
		b.entries = int(binary.BigEndian.Uint16(head))
		for i := range b.tombstones {
			b.tombstones[i] = binary.BigEndian.Uint64(head[2+8*i:])
		}
		return b.high.Compare(low) >= 0 && f(b)
	})
}

// rowOf gives a term's bucket, and below that its row for a place.
func rowOf(term ring.Position, place int) uint32 {
	return uint32(term>>(64-bucketBits-hashBits))<<placeBits | uint32(place)
}

func partOf(row uint32) int { return firstBucket + int(row>>(8*rowBytes)) }

// holding returns the posts that may have a term. About one in 35,000 of the others is among them.
func (b *block) holding(tx store.Reader, term ring.Position) (found places) {
	first := rowOf(term, 0)
	bucket, hash := tx.Get(store.Sieves, b.key(partOf(first))), int(first>>placeBits)%(1<<hashBits)
	row := func(i int) int {
		return int(bucket[rowBytes*i])<<16 | int(binary.BigEndian.Uint16(bucket[rowBytes*i+1:]))
	}
	rows := len(bucket) / rowBytes
	for i := sort.Search(rows, func(i int) bool { return row(i)>>placeBits >= hash }); i < rows; i++ {
		if row(i)>>placeBits != hash {
			break
		}
		found.add(row(i) % maxEntries)
	}
	return found
}

// Forget removes the block that covers a key of the table store.Postings, if there is one.
func Forget(w store.Writer, key shard.Key) error {
	at, id := shard.SplitKey(key[:])
	return forgetBetween(w, at, id, id)
}

func forgetBetween(w store.Writer, at ring.Position, low, high posting.ID) error {
	var blocks []block
	eachBlock(w, at, low, high, func(b block) bool {
		blocks = append(blocks, b)
		return true
	})
	for _, b := range blocks {
		for part := range parts {
			if err := w.Delete(store.Sieves, b.key(part)); err != nil {
				return err
			}
		}
	}
	return nil
}

// eachEntry calls f for a shard's entries between two IDs, highest first. It reports false if f did.
func eachEntry(tx store.Reader, at ring.Position, low, high posting.ID, f func(posting.ID, shard.Value) bool) bool {
	from, to, more := shard.KeyAt(at, low), shard.KeyAt(at, high), true
	if low.Compare(high) <= 0 {
		tx.Descend(store.Postings, from[:], to[:], func(key, value []byte) bool {
			more = f(posting.ID(key[8:]), value)
			return more
		})
	}
	return more
}
