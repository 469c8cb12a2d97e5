package wire

import (
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// MigratedMethod asks a replica of a position over what length of the ring, from there on, the migration of earlier
// releases' posts is complete.
var MigratedMethod = transport.Method[ring.Position, ring.Position]{
	Code: opcode.Migrated, Class: transport.Repair, Habitual: true,
}
