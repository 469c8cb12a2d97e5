package wire

import (
	"encoding/binary"
	"math/bits"

	"github.com/murmur-search/murmur/internal/base/ring"
)

// Places say where on a polled arc each of the changes lies, to within a 16,000th of it, in two bytes each.
type Places []byte

// cellBits is the width of the cells into which the ring is cut for an arc. It touches under 2^16 of them.
func cellBits(arc ring.Arc) int { return max(bits.Len64(uint64(arc.To-arc.From-1))-15, 0) }

// Add appends a position on the arc.
func (p Places) Add(arc ring.Arc, at ring.Position) Places {
	return binary.BigEndian.AppendUint16(p, uint16(at>>cellBits(arc)))
}

// At returns a span that holds the position at an index. If there is none, that is the whole ring.
func (p Places) At(arc ring.Arc, i int) Span {
	if len(p) < 2*i+2 {
		return Span{Hi: ^ring.Position(0)}
	}
	width := cellBits(arc)
	first := (arc.From + 1) >> width
	lo := (first + ring.Position(binary.BigEndian.Uint16(p[2*i:])-uint16(first))) << width
	return Span{Lo: lo, Hi: lo + 1<<width - 1}
}
