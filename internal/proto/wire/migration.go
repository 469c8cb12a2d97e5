package wire

import (
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// MigratedMethod asks a replica of a position how far the migration of earlier releases' posts has come from there on.
var MigratedMethod = transport.Method[ring.Position, Migrated]{
	Code: opcode.Migrated, Class: transport.Repair, Habitual: true,
}

// Migrated is its reply.
type Migrated struct {
	// Reach has, for each kind of gap that waits for nobody, the length of the ring that is done but for such gaps.
	Reach [GapUnreachable]ring.Position `cbor:"1,keyasint,omitzero"`
	// Until is the date of the gap that the replica's words name, if it has come round the ring past one.
	Until int64 `cbor:"2,keyasint,omitzero"`
}
