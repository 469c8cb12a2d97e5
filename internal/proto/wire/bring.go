package wire

import (
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// MaxLacking bounds Brought.Lacking.
const MaxLacking = 64

// The methods by which a copy outside a set reaches its replicas.
var (
	// BringMethod asks a replica to compare a span with the caller's copy, and to take what it may of the difference.
	BringMethod = transport.Method[Request[Bring], Reply[Brought]]{
		Code: opcode.Bring, Class: transport.Repair, Habitual: true, Prompts: true,
	}
	// PresenceMethod asks a visitor's neighbour whether that peer is a member, or has been one.
	PresenceMethod = transport.Method[peerid.Peer, bool]{Code: opcode.Presence, Class: transport.Repair, Habitual: true}
)

// Bring begins a comparison, or asks how it has ended. It stops where the replica's set does.
type Bring struct {
	Span Span `cbor:"1,keyasint,omitzero"`
	// Visit is a random number. Another calls for a new comparison.
	Visit uint32 `cbor:"2,keyasint,omitzero"`
	// Returning says that the caller may hold writes that were saved without these replicas.
	Returning bool `cbor:"3,keyasint,omitzero"`
	// Alibis are those of the members of its side that are missing.
	Alibis []Alibi `cbor:"4,keyasint,omitzero"`
	// Checking says that the caller only asks whether its copy is needed. A whole replica then compares nothing:
	// what it lacks was never saved, or has moved on.
	Checking bool `cbor:"5,keyasint,omitzero"`
}

// Brought is a replica's answer to a Bring.
type Brought struct {
	// Done says that it now holds all of the caller's entries, or later versions, except in Lacking.
	Done    bool   `cbor:"1,keyasint,omitzero"`
	Lacking []Span `cbor:"2,keyasint,omitzero"`
	// Waits says that its copy does. See Completeness.
	Waits bool `cbor:"3,keyasint,omitzero"`
}
