package wire

import (
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// ShowMethod gives a claim to a fellow replica of its gate. Silence counts as no rival, so it is answered from the
// handlers and shares of polls, which no flood of claims can use up.
var ShowMethod = transport.Method[Show, Shown]{
	Code: opcode.Show, Class: transport.Membership, Habitual: true, Copies: true, Leases: true, Checks: true,
}

// Show is a claim that its sender has stored, and is about to sign as checked.
type Show struct {
	Claim []byte `cbor:"1,keyasint,omitzero"`
}

// Shown is the answer to a Show. It is empty if the slot has no other claim.
type Shown struct {
	Rival []byte `cbor:"1,keyasint,omitzero"`
	// Vacant is as in a Ruling.
	Vacant uint32 `cbor:"2,keyasint,omitzero"`
}
