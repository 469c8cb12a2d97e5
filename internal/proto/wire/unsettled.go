package wire

import (
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// UnsettledMethod asks the replicas of an author's shard, or of a child of it,
// for the posts that may show though that does not list them.
var UnsettledMethod = transport.Method[Request[shard.Shard], Reply[Unsettled]]{
	Code: opcode.Unsettled, Class: transport.Publish, Habitual: true,
}

// MaxUnsettled is the size at which a replica lists no more of those.
const MaxUnsettled = 4 << 10

// Unsettled holds only what proves itself, so one replica's word is enough.
type Unsettled struct {
	// Deleting are the posts whose tombstones the replica has yet to take to their terms.
	Deleting [][]byte `cbor:"1,keyasint,omitzero"`
}
