package wire

import (
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// SeekMethod asks the replicas of any range for an author's records, under whichever terms those lie there.
var SeekMethod = transport.Method[Request[Seek], Reply[Sought]]{
	Code: opcode.Seek, Class: transport.Publish, Habitual: true,
}

// Seek asks for an author's posts with Low <= ID <= High. If that is one ID, it asks for its records of any kind.
type Seek struct {
	Author posting.Key `cbor:"1,keyasint,omitzero"`
	Low    posting.ID  `cbor:"2,keyasint,omitzero"`
	High   posting.ID  `cbor:"3,keyasint,omitzero"`
	// From is the key of the first entry to look at.
	From shard.Key `cbor:"4,keyasint,omitzero"`
}

// Wants reports whether a record of the author's is one of those.
func (s *Seek) Wants(id posting.ID, kind posting.Kind) bool {
	within := id.Compare(s.Low) >= 0 && id.Compare(s.High) <= 0
	return within && (kind == posting.Post || s.Low == s.High)
}

// Sought is the answer to a Seek.
type Sought struct {
	Records [][]byte `cbor:"1,keyasint,omitzero"`
	// Through is the last key up to which the replica holds no others. It is zero if the replica is in doubt.
	Through shard.Key `cbor:"2,keyasint,omitzero"`
}
