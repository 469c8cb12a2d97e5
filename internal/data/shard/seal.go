package shard

import (
	"crypto/ed25519"
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// Seal is different peers' signatures of one hand-over. It is stored only if it has a quorum of them.
type Seal []Endorsement

// Endorsement is one signature of a SealMessage.
type Endorsement struct {
	_         struct{} `cbor:",toarray"`
	Signer    peerid.ID
	Signature [ed25519.SignatureSize]byte
}

const (
	endorsementSize = len(peerid.ID{}) + ed25519.SignatureSize
	sealSize        = ring.Quorum * endorsementSize
)

// SealMessage returns the bytes that a shard's holders sign for one of its hand-overs.
func (s Shard) SealMessage(network [16]byte, h Handover) []byte {
	id := HandoverID(h)
	return s.appendTo(slices.Concat([]byte("hand-over "), network[:], id[:]))
}

// Endorse signs one of the shard's hand-overs.
func (s Shard) Endorse(network [16]byte, h Handover, key ed25519.PrivateKey) Endorsement {
	return Endorsement{
		Signer:    peerid.ID(key[ed25519.SeedSize:]),
		Signature: [ed25519.SignatureSize]byte(ed25519.Sign(key, s.SealMessage(network, h))),
	}
}

// Has reports whether a peer is among the signers.
func (s Seal) Has(signer peerid.ID) bool {
	return slices.ContainsFunc(s, func(e Endorsement) bool { return e.Signer == signer })
}

func (s Seal) appendTo(b []byte) []byte {
	for _, e := range s[:ring.Quorum] {
		b = append(append(b, e.Signer[:]...), e.Signature[:]...)
	}
	return b
}

func readSeal(b []byte) (s Seal) {
	for one := range slices.Chunk(b[:sealSize], endorsementSize) {
		var e Endorsement
		copy(e.Signature[:], one[copy(e.Signer[:], one):])
		s = append(s, e)
	}
	return s
}
