package wire

import (
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// IntakeMethod asks a lane's replica how many new posts it has had. As a write, it would be turned away just when the
// lane needs others.
var IntakeMethod = transport.Method[Request[Intake], Reply[uint32]]{Code: opcode.Intake, Class: transport.Search}

// Intake asks about the last SpanMS.
type Intake struct {
	Lane   shard.Shard `cbor:"1,keyasint,omitzero"`
	SpanMS uint16      `cbor:"2,keyasint,omitzero"`
}
