package transport

import (
	"encoding/binary"
	"math/bits"
)

// A frame is the inside of a sealed packet. It begins with type(3 bits) flags(5 bits) and,
// if flagToken is set, token(8). Then, by type:
//
//	request       date(6) code(1) class(2 bits) window(6 bits) piece padding
//	reply         piece
//	pull, status  set of pieces(uvarint)
//	stale         date(6)
//	others        nothing
//
// where piece is: message size(uvarint) index(1, only if the message has several) data.
type frame struct {
	typ   frameType
	flags frameFlags
	token Token
	// date is in Unix milliseconds: when a call began, or the time of a server that calls one stale.
	date int64

	code   uint8
	class  Class
	window int // how many pieces of the reply may be sent unasked

	size    int // of the whole message
	index   int
	data    []byte
	padding int

	pieces pieceSet
}

type frameType uint8

const (
	frameRequest frameType = iota // a piece of a request
	framePull                     // the pieces of the reply that the caller wants next
	frameReply                    // a piece of a reply
	frameStatus                   // the pieces of the request that have arrived
	frameBusy                     // ErrBusy
	frameRefused                  // ErrRefused
	frameStale                    // the call may have been forgotten; ask again under a new id and date
	numFrameTypes
)

type frameFlags uint8

const (
	flagToken frameFlags = 1 << iota
	flagLast             // ends a burst; on a status, the reply is ready to be pulled

	flagWantToken // request: send a fresh token
	flagAgain     // request: repeated after silence
	flagTimely    // to a caller: prompted at once by its first transmission, so it measures the round trip

	flagBits = iota

	flagStrained = flagWantToken // to a caller: the server is short of upload or disk
	flagMissed   = flagAgain     // to a caller: its first transmission never came
	flagNoParity = flagTimely    // request: a Search reply needs no parity piece
)

const (
	windowBits = 6
	dateBytes  = 6
	// maxFrameHeader is a request's: type, token, date, code, class, size and index.
	maxFrameHeader = 1 + len(Token{}) + dateBytes + 1 + 1 + 3 + 1
)

func (f *frame) has(flag frameFlags) bool { return f.flags&flag != 0 }

func (f *frame) isDated() bool { return f.typ == frameRequest || f.typ == frameStale }

func (f *frame) setToken(t Token) {
	f.token = t
	f.flags |= flagToken
}

func (f *frame) append(b []byte) []byte {
	b = append(b, byte(f.typ)<<flagBits|byte(f.flags))
	if f.has(flagToken) {
		b = append(b, f.token[:]...)
	}
	if f.isDated() {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, uint16(f.date>>32)), uint32(f.date))
	}
	switch f.typ {
	case frameRequest:
		b = f.appendPiece(append(b, f.code, byte(f.class)<<windowBits|byte(f.window)))
		return append(b, make([]byte, f.padding)...)
	case frameReply:
		return f.appendPiece(b)
	case framePull, frameStatus:
		return binary.AppendUvarint(b, uint64(f.pieces))
	default:
		return b
	}
}

func (f *frame) appendPiece(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(f.size))
	if f.size > pieceBytes {
		b = append(b, byte(f.index))
	}
	return append(b, f.data...)
}

// encodedBytes is the length of what append adds.
func (f *frame) encodedBytes() int {
	var scratch [maxFrameHeader + binary.MaxVarintLen64]byte
	header := *f
	header.data, header.padding = nil, 0
	return len(header.append(scratch[:0])) + len(f.data) + f.padding
}

// parseFrame decodes b. The frame's data points into b.
func parseFrame(b []byte) (f frame, ok bool) {
	if len(b) == 0 {
		return f, false
	}
	f.typ, f.flags, b = frameType(b[0]>>flagBits), frameFlags(b[0]&(1<<flagBits-1)), b[1:]
	if f.has(flagToken) {
		if len(b) < len(f.token) {
			return f, false
		}
		f.token, b = Token(b), b[len(f.token):]
	}
	if f.isDated() {
		if len(b) < dateBytes {
			return f, false
		}
		f.date, b = int64(binary.BigEndian.Uint16(b))<<32|int64(binary.BigEndian.Uint32(b[2:])), b[dateBytes:]
	}
	ok = f.parseBody(b)
	return f, ok
}

func (f *frame) parseBody(b []byte) (ok bool) {
	switch f.typ {
	case frameRequest:
		if len(b) < 2 {
			return false
		}
		f.code, f.class, f.window = b[0], Class(b[1]>>windowBits), int(b[1]&(1<<windowBits-1))
		f.padding, ok = f.parsePiece(b[2:])
		return ok && f.window > 0 && f.index < pieceCount(f.size)
	case frameReply:
		rest, ok := f.parsePiece(b)
		return ok && rest == 0
	case framePull, frameStatus:
		set, n := binary.Uvarint(b)
		f.pieces = pieceSet(set)
		return n > 0 && n == len(b)
	default:
		return f.typ < numFrameTypes && len(b) == 0
	}
}

// parsePiece reports how many bytes follow the piece.
func (f *frame) parsePiece(b []byte) (rest int, ok bool) {
	size, n := binary.Uvarint(b)
	if n <= 0 || size == 0 || size > MaxMessageBytes {
		return 0, false
	}
	f.size, b = int(size), b[n:]
	if f.size > pieceBytes {
		if len(b) == 0 || int(b[0]) > pieceCount(f.size) {
			return 0, false
		}
		f.index, b = int(b[0]), b[1:]
	}
	length := pieceLength(f.size, f.index)
	if len(b) < length {
		return 0, false
	}
	f.data = b[:length]
	return len(b) - length, true
}

// pieceSet has bit i set for piece i of a message.
type pieceSet uint64

func (s pieceSet) count() int { return bits.OnesCount64(uint64(s)) }

func (s pieceSet) lowest() int { return bits.TrailingZeros64(uint64(s)) }

func (s pieceSet) highest() int { return bits.Len64(uint64(s)) - 1 }

// first returns the n lowest members.
func (s pieceSet) first(n int) pieceSet {
	rest := s
	for ; n > 0 && rest != 0; n-- {
		rest &= rest - 1
	}
	return s &^ rest
}
