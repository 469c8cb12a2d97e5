package wire

import (
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// Bounds of Brought.Lacking and of Polled.Restorers.
const (
	MaxLacking   = 64
	MaxRestorers = 32
)

// The methods by which a copy outside a set reaches its replicas.
var (
	// BringMethod asks a replica to compare a span with the caller's copy, and to take what it may of the difference.
	BringMethod = transport.Method[Request[Bring], Reply[Brought]]{
		Code: opcode.Bring, Class: transport.Repair, Habitual: true, Prompts: true,
	}
	// LostMethod asks whether a member has been away for over a day.
	LostMethod = transport.Method[peerid.ID, bool]{Code: opcode.Lost, Class: transport.Repair, Habitual: true}
	// PresenceMethod asks a restorer's neighbour what it knows of that peer.
	PresenceMethod = transport.Method[peerid.Peer, Presence]{
		Code: opcode.Presence, Class: transport.Repair, Habitual: true,
	}
)

// Presence is what a member knows of another.
type Presence uint8

// A Missed member has left the table, and a LongGone one did so over a day ago.
const (
	Stranger Presence = iota
	Listed
	Missed
	LongGone
)

// Bring begins a comparison, or asks how it has ended. It stops where the replica's set does.
type Bring struct {
	Span Span `cbor:"1,keyasint,omitzero"`
	// Visit is a random number. Another calls for a new comparison.
	Visit uint32 `cbor:"2,keyasint,omitzero"`
	// Restoring says that the caller will write anew what the replica lacks and may not take.
	Restoring bool `cbor:"3,keyasint,omitzero"`
	// Alibis are those of the members of its side that are missing.
	Alibis []Alibi `cbor:"4,keyasint,omitzero"`
	// Elsewhere makes Restoring about the home at Span.Lo, whose records it has in other shards. Nothing is compared.
	Elsewhere bool `cbor:"5,keyasint,omitzero"`
	// Posts are all that this home lacks, if the caller knows them and they are up to MaxLacking.
	Posts []posting.ID `cbor:"6,keyasint,omitzero"`
}

// Restorer is a member that has yet to write what a replica lacks in some spans. It also speaks for the Signers.
type Restorer struct {
	Member  peerid.Peer   `cbor:"1,keyasint,omitzero"`
	Where   []Span        `cbor:"2,keyasint,omitzero"`
	Signers []peerid.Peer `cbor:"3,keyasint,omitzero"`
	// Listed are the homes whose flags end with some posts that only this replica has been told of.
	Listed []Span `cbor:"4,keyasint,omitzero"`
}

// Oversized reports whether it lists more than a poll's reply may.
func (r Restorer) Oversized() bool {
	return max(len(r.Where), len(r.Listed)) > MaxLacking || len(r.Signers) > MaxAlibis
}

// Brought is a replica's answer to a Bring.
type Brought struct {
	// Done says that it now holds all of the caller's entries, or later versions, except in Lacking.
	Done    bool   `cbor:"1,keyasint,omitzero"`
	Lacking []Span `cbor:"2,keyasint,omitzero"`
	// Partial says that its answers are.
	Partial bool `cbor:"3,keyasint,omitzero"`
}
