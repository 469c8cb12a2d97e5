package overlay

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// Record is a peer's own signed word that it is a member at an address. For one key, the
// higher incarnation wins.
type Record struct {
	_           struct{} `cbor:",toarray"`
	Peer        peerid.Peer
	Incarnation uint64
	Signature   [ed25519.SignatureSize]byte
}

// Vote is a member's signed word that one incarnation of a peer is silent. A peer's vote
// against itself is its resignation.
type Vote struct {
	_         struct{} `cbor:",toarray"`
	Voter     peerid.ID
	Signature [ed25519.SignatureSize]byte
}

// Fact is a record with the votes against it.
type Fact struct {
	_       struct{} `cbor:",toarray"`
	Record  Record
	Votes   []Vote
	Evicted bool // the sender found the votes enough; a receiver counts them again
}

// SignRecord returns the record of the key's owner on the network with the given ID.
func SignRecord(network [16]byte, key ed25519.PrivateKey, self peerid.Peer, incarnation uint64) Record {
	r := Record{Peer: self, Incarnation: incarnation}
	copy(r.Signature[:], ed25519.Sign(key, r.signed(network)))
	return r
}

// SignVote returns the key's vote against a record.
func SignVote(network [16]byte, key ed25519.PrivateKey, against Record) Vote {
	v := Vote{Voter: peerid.ID(key.Public().(ed25519.PublicKey))}
	copy(v.Signature[:], ed25519.Sign(key, against.accusation(network)))
	return v
}

// signed is what a member signs.
func (r Record) signed(network [16]byte) []byte {
	peer, _ := r.Peer.MarshalBinary() // it has no way to fail
	return r.statement("murmur member\x00", network, peer)
}

// accusation is what a voter signs.
func (r Record) accusation(network [16]byte) []byte {
	return r.statement("murmur silent\x00", network, r.Peer.ID[:])
}

func (r Record) statement(purpose string, network [16]byte, subject []byte) []byte {
	b := append(append(make([]byte, 0, 96), purpose...), network[:]...)
	return append(binary.BigEndian.AppendUint64(b, r.Incarnation), subject...)
}

// tag stands for a record in one exchange: 24 bits for its key, then 8 for its version.
// The salt is new each time, so a collision, chance or crafted, does not last.
type tag uint32

func (r Record) tag(in Span) tag {
	return tag(r.keyHash(in.Salt))&^0xff | tag(r.hash(in))&0xff
}

// key is the part of a tag that all incarnations of a peer share.
func (t tag) key() tag { return t >> 8 }

func (r Record) keyHash(salt uint32) uint64 { return mix(prefix(r.Peer.ID) ^ mix(uint64(salt))) }

func (r Record) hash(in Span) uint64 {
	version := r.Incarnation
	if in.Distant {
		ip := r.Peer.Addr.Addr().As16()
		version = mix(mix(binary.BigEndian.Uint64(ip[:]))+binary.BigEndian.Uint64(ip[8:])) + uint64(r.Peer.Addr.Port())
	}
	return mix(r.keyHash(in.Salt) + version)
}

// prefix is enough of an ID that no one can make another key with the same.
func prefix(id peerid.ID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
