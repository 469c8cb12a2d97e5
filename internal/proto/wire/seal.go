package wire

import (
	"crypto/ed25519"

	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// The methods by which a shard's holders sign its hand-overs. They must pass just when upload is short.
var (
	// EndorseMethod asks for signatures.
	EndorseMethod = transport.Method[Endorse, Endorsed]{Code: opcode.Endorse, Class: transport.Membership, Habitual: true}
	// SealedMethod gives a fellow a new hand-over sooner than its next poll would.
	SealedMethod = transport.Method[Sealed, struct{}]{Code: opcode.Sealed, Class: transport.Membership, Habitual: true}
)

// MaxEndorsed bounds Endorse.Handovers.
const MaxEndorsed = 64

// Endorse asks a holder to sign those of some hand-overs that it has, or that its own records call for.
type Endorse struct {
	Shard     shard.Shard      `cbor:"1,keyasint,omitzero"`
	Handovers []shard.Handover `cbor:"2,keyasint,omitzero"`
}

// Endorsed is a holder's answer to an Endorse.
type Endorsed struct {
	Signed []SignedHandover `cbor:"1,keyasint,omitzero"`
	// Witness says that the holder's history of the shard goes back to the founding, without a break.
	Witness bool `cbor:"2,keyasint,omitzero"`
}

// SignedHandover is a signature of the hand-over at an index of the request.
type SignedHandover struct {
	_         struct{} `cbor:",toarray"`
	Index     uint8
	Signature [ed25519.SignatureSize]byte
}

// Sealed is a hand-over that a quorum has signed.
type Sealed struct {
	Shard    shard.Shard    `cbor:"1,keyasint,omitzero"`
	Handover shard.Handover `cbor:"2,keyasint,omitzero"`
	Seal     shard.Seal     `cbor:"3,keyasint,omitzero"`
}
