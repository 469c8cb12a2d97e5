package transport

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"net/netip"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"golang.org/x/crypto/chacha20poly1305"
)

// A packet is the outside of a datagram:
//
//	version(1) kind(1) call(8) sender(32, 4 or 0) nonce(12) sealed frame(...) tag(16)
//
// Everything before the sealed frame is authenticated with it. The three kinds that are not
// sealed have their own body after the call id.

// WireVersion is the first byte of every datagram.
const WireVersion = 5

const (
	// maxDatagram fills the 1,280 bytes that every IPv6 path carries.
	maxDatagram = 1280 - ipv6Headers
	ipv4Headers = 20 + 8
	ipv6Headers = 40 + 8

	prefixBytes = 1 + 1 + 8
	hintBytes   = 4
	nonceBytes  = chacha20poly1305.NonceSize
	sealBytes   = nonceBytes + chacha20poly1305.Overhead
)

type packetKind uint8

const (
	kindHello   packetKind = iota // asks who listens; not sealed
	kindWelcome                   // answers a hello; signed
	kindKeyed                     // from a caller, who is named by its key
	kindHinted                    // from a caller, who is named by a hint of the pair key
	kindAnswer                    // to a caller; the call id implies the sender
	kindWho                       // to a caller whose hint we do not know; not sealed
	kindLetter                    // to the peer for whom another has called; the sender is named by its key
	numKinds
)

func (k packetKind) sealed() bool { return k != kindHello && k != kindWelcome && k != kindWho }

func (k packetKind) senderBytes() int {
	switch k {
	case kindKeyed, kindLetter:
		return len(peerid.ID{})
	case kindHinted:
		return hintBytes
	default:
		return 0
	}
}

// overhead is the size of a sealed packet without its frame.
func (k packetKind) overhead() int { return prefixBytes + k.senderBytes() + sealBytes }

type packet struct {
	local   netip.Addr // where it arrived, if the socket has several addresses
	version uint8
	kind    packetKind
	call    uint64
	sender  []byte
	header  []byte // all that precedes body
	body    []byte
}

// parsePacket splits a datagram without copying it.
func parsePacket(b []byte) (p packet, ok bool) {
	if len(b) < prefixBytes || len(b) > maxDatagram {
		return p, false
	}
	p = packet{version: b[0], kind: packetKind(b[1]), call: binary.BigEndian.Uint64(b[2:])}
	// Hellos cross versions, so that a joiner can be told why it cannot join.
	if p.kind >= numKinds || p.version != WireVersion && p.kind != kindHello && p.kind != kindWelcome {
		return p, false
	}
	end := prefixBytes
	if p.kind.sealed() {
		if len(b) <= p.kind.overhead() {
			return p, false
		}
		p.sender = b[end : end+p.kind.senderBytes()]
		end += len(p.sender) + nonceBytes
	}
	p.header, p.body = b[:end], b[end:]
	return p, true
}

func (p packet) nonce() []byte { return p.header[len(p.header)-nonceBytes:] }

// fingerprint is the same for copies of a sealed packet, and differs for a resend, which is sealed anew.
type fingerprint [4]byte

func (p packet) fingerprint() fingerprint { return fingerprint(p.nonce()) }

// open decrypts the packet in place and returns the frame's bytes.
func (p packet) open(key cipher.AEAD) ([]byte, error) {
	return key.Open(p.body[:0], p.nonce(), p.body, p.header)
}

func appendPrefix(b []byte, kind packetKind, call uint64) []byte {
	return binary.BigEndian.AppendUint64(append(b, WireVersion, byte(kind)), call)
}

// sealPacket builds a datagram in buf. The nonce is random because pair keys outlive
// restarts and counters do not.
func sealPacket(buf *[maxDatagram]byte, key cipher.AEAD, kind packetKind, call uint64, sender []byte, f *frame) []byte {
	b := append(appendPrefix(buf[:0], kind, call), sender...)
	header := b[:len(b)+nonceBytes]
	nonce := header[len(b):]
	rand.Read(nonce)
	plain := f.append(header)[len(header):]
	return buf[:len(header)+len(key.Seal(plain[:0], nonce, plain, header))]
}

// wireBytes is what a datagram of n bytes costs on the way to or from addr.
func wireBytes(n int, addr netip.AddrPort) int {
	if addr.Addr().Is4() {
		return n + ipv4Headers
	}
	return n + ipv6Headers
}
