package transport

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
)

// Some paths drop large packets without a word. So a sealed datagram that keeps being lost is sent as two halves:
//
//	version(1) kind(1) the end of the datagram's tag(8) half of the datagram(...)
//
// They are joined before anything else is done, so only the whole is authentic.
const (
	kindFirstHalf packetKind = 0x80 + iota
	kindSecondHalf
)

const (
	// maxHalf is the size of the longest half. No shorter datagram is halved.
	maxHalf = prefixBytes + maxDatagram/2
	// Halves leave together, so few wait for their other.
	maxLoneHalves = 64
	// lossesToHalve in a row are seldom chance.
	lossesToHalve = 2
)

// sizing chooses the form in which one message's datagrams are sent. It keeps to one that makes progress.
// Otherwise the two take turns, since halves are lost more often by chance, and earlier releases ignore them.
type sizing struct {
	halved bool
	losses uint8
}

func (s *sizing) note(lost bool) {
	if !lost {
		s.losses = 0
	} else if s.losses = min(s.losses+1, lossesToHalve); s.losses == lossesToHalve {
		s.halved = !s.halved
	}
}

// noteAsked takes it for a loss if a caller that has been sent pieces still lacks the same one first.
func (x *exchange) noteAsked(pieces pieceSet) {
	lacks := 0
	if pieces != 0 {
		lacks = pieces.lowest()
	}
	x.sizing.note(x.sent > 0 && lacks == x.lacks)
	x.lacks = lacks
}

func (b *burst) halves(datagramBytes int) bool { return b.halved && datagramBytes > maxHalf }

func halve(datagram []byte) [2][]byte {
	id, middle := binary.BigEndian.Uint64(datagram[len(datagram)-8:]), len(datagram)/2
	return [2][]byte{
		append(appendPrefix(nil, kindFirstHalf, id), datagram[:middle]...),
		append(appendPrefix(nil, kindSecondHalf, id), datagram[middle:]...),
	}
}

func isHalf(datagram []byte) bool {
	return len(datagram) > prefixBytes && len(datagram) <= maxHalf && datagram[0] == WireVersion &&
		packetKind(datagram[1])|1 == kindSecondHalf
}

type loneHalf struct {
	from netip.AddrPort
	kind packetKind
	id   uint64
	data []byte
}

// loneHalves wait for their others, the oldest first.
type loneHalves []loneHalf

// join returns the datagram that a half completes, or nil.
func (l *loneHalves) join(half []byte, from netip.AddrPort) []byte {
	h := loneHalf{from, packetKind(half[1]), binary.BigEndian.Uint64(half[2:]), bytes.Clone(half[prefixBytes:])}
	i := slices.IndexFunc(*l, func(o loneHalf) bool { return o.id == h.id && o.from == from && o.kind != h.kind })
	if i < 0 {
		*l = append((*l)[max(len(*l)+1-maxLoneHalves, 0):], h)
		return nil
	}
	first, second := (*l)[i], h
	if *l = slices.Delete(*l, i, i+1); h.kind == kindFirstHalf {
		first, second = second, first
	}
	return append(first.data, second.data...)
}
