package transport

import (
	"crypto/subtle"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// MaxMessageBytes bounds an encoded request or reply.
const MaxMessageBytes = 64 << 10

// pieceBytes is what fits under the longest header.
const pieceBytes = maxDatagram - prefixBytes - len(peerid.ID{}) - sealBytes - maxFrameHeader

// A message travels as pieces of equal length, the last perhaps a little shorter. The piece
// after the last is parity: the XOR of the others, which stands in for any one of them.

func pieceCount(size int) int { return (size + pieceBytes - 1) / pieceBytes }

func allPieces(size int) pieceSet { return 1<<pieceCount(size) - 1 }

func parityPiece(size int) pieceSet { return 1 << pieceCount(size) }

// stride spreads a message evenly over its pieces, which keeps the parity piece short.
func stride(size int) int { return (size + pieceCount(size) - 1) / pieceCount(size) }

func pieceLength(size, index int) int {
	if index == pieceCount(size)-1 {
		return size - index*stride(size)
	}
	return stride(size)
}

// piece returns a part of message, or its parity.
func piece(message []byte, index int) []byte {
	size := len(message)
	if index < pieceCount(size) {
		return message[index*stride(size):][:pieceLength(size, index)]
	}
	parity := make([]byte, stride(size))
	for i := range index {
		subtle.XORBytes(parity, parity, piece(message, i))
	}
	return parity
}

// assembly collects the pieces of one message.
type assembly struct {
	message []byte
	parity  []byte
	have    pieceSet
}

// add stores the piece in f and reports whether it was news.
func (a *assembly) add(f *frame) bool {
	if a.message == nil {
		a.message = make([]byte, f.size)
	}
	if f.size != len(a.message) || a.have&(1<<f.index) != 0 || a.complete() {
		return false
	}
	a.have |= 1 << f.index
	if f.index < pieceCount(f.size) {
		copy(piece(a.message, f.index), f.data)
	} else {
		a.parity = append(a.parity, f.data...)
	}
	if lost := a.missing(); lost.count() == 1 && a.parity != nil {
		// The lost piece is still zero, so the two parities differ by exactly its content.
		gap := piece(a.message, lost.lowest())
		subtle.XORBytes(gap, a.parity[:len(gap)], piece(a.message, pieceCount(f.size)))
		a.have |= lost
	}
	return true
}

func (a *assembly) started() bool { return a.message != nil }

func (a *assembly) missing() pieceSet { return allPieces(len(a.message)) &^ a.have }

func (a *assembly) complete() bool { return a.started() && a.missing() == 0 }
