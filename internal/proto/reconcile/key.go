package reconcile

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

const (
	keyBytes  = 40
	keyBits   = 8 * keyBytes
	sumBytes  = 16
	itemBytes = keyBytes + sumBytes
)

// Key is a ring position (8 bytes) followed by an id (32 bytes). Keys order as byte strings.
type Key [keyBytes]byte

// Item is one entry of a set. Sum is a hash of its version.
type Item struct {
	Key Key
	Sum [sumBytes]byte
}

func (it *Item) appendTo(b []byte) []byte { return append(append(b, it.Key[:]...), it.Sum[:]...) }

func (k *Key) before(other *Key) bool { return bytes.Compare(k[:], other[:]) < 0 }

func (k *Key) bit(i uint16) int { return int(k[i/8] >> (7 - i%8) & 1) }

// sharedBits is the number of leading bits in which two keys agree.
func sharedBits(a, b *Key) uint16 {
	for i := 0; i < keyBytes; i += 8 {
		if diff := binary.BigEndian.Uint64(a[i:]) ^ binary.BigEndian.Uint64(b[i:]); diff != 0 {
			return uint16(8*i + bits.LeadingZeros64(diff))
		}
	}
	return keyBits
}

// span is the keys with from <= key <= to.
type span struct{ from, to Key }

func (s *span) empty() bool { return s.to.before(&s.from) }

func (s *span) has(k *Key) bool { return !k.before(&s.from) && !s.to.before(k) }

// within is the part of s that has the prefix p.
func (s span) within(p prefix) span {
	limits := p.span()
	if s.from.before(&limits.from) {
		s.from = limits.from
	}
	if limits.to.before(&s.to) {
		s.to = limits.to
	}
	return s
}

// prefix is the first bits of key. The rest of key means nothing.
type prefix struct {
	key  Key
	bits uint16
}

func (p *prefix) has(k *Key) bool { return sharedBits(&p.key, k) >= p.bits }

func (p prefix) span() span {
	s := span{p.key, p.key}
	rest := byte(0xFF) >> (p.bits % 8)
	for i := p.bits / 8; i < keyBytes; i++ {
		s.from[i] &^= rest
		s.to[i] |= rest
		rest = 0xFF
	}
	return s
}

// half extends p, which is shorter than a key, by one bit.
func (p prefix) half(side int) prefix {
	mask := byte(0x80) >> (p.bits % 8)
	p.key[p.bits/8] = p.key[p.bits/8]&^mask | mask*byte(side)
	p.bits++
	return p
}

// encode writes the bits, then a one, then zeros up to a whole byte.
func (p prefix) encode() []byte {
	lowest := p.span().from
	encoded := make([]byte, p.bits/8+1)
	copy(encoded, lowest[:])
	encoded[p.bits/8] |= 0x80 >> (p.bits % 8)
	return encoded
}

func decodePrefix(encoded []byte) (p prefix, ok bool) {
	if len(encoded) == 0 || encoded[len(encoded)-1] == 0 {
		return p, false
	}
	length := 8*len(encoded) - 1 - bits.TrailingZeros8(encoded[len(encoded)-1])
	copy(p.key[:], encoded)
	p.bits = uint16(length)
	return p, length <= keyBits
}

// encode leaves out the trailing 0x00 bytes of from and the trailing 0xFF bytes of to.
func (s span) encode() (from, to []byte) {
	to = s.to[:]
	for len(to) > 0 && to[len(to)-1] == 0xFF {
		to = to[:len(to)-1]
	}
	return bytes.TrimRight(s.from[:], "\x00"), to
}

func decodeSpan(from, to []byte) (s span, ok bool) {
	s = prefix{}.span()
	copy(s.from[:], from)
	copy(s.to[:], to)
	return s, len(from) <= keyBytes && len(to) <= keyBytes
}
