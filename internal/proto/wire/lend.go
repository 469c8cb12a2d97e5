package wire

import (
	"encoding/binary"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// LendMethod replies with a signature of the Lend's admission, or with nothing.
var LendMethod = transport.Method[Request[Lend], Reply[[]byte]]{
	Code: opcode.Lend, Class: transport.Publish, Habitual: true, Prompts: true,
}

// Lend asks a gate to admit a stored record again, on a slot that its author has let lapse.
type Lend struct {
	Record []byte `cbor:"1,keyasint,omitzero"`
	// Period has just ended.
	Period uint64 `cbor:"2,keyasint,omitzero"`
	// Lacking is the home of one of the record's terms that lacks it.
	Lacking ring.Position `cbor:"3,keyasint,omitzero"`
	// Child is the one of the author's shard in which the asker holds the post, if it is not in the home.
	Child *shard.Shard `cbor:"4,keyasint,omitzero"`
}

// MayBorrow reports whether a record is of a kind that gates lend for.
func MayBorrow(r *posting.Record) bool {
	return r.Kind == posting.Post || r.Kind == posting.Profile || r.Kind == posting.Tombstone && !r.ID.IsCutoff()
}

// Admission returns what the replicas of a gate sign. The record and the period fix the slot, so those who ask
// side by side do not waste several. Where there are only three replicas all sign, which leaves none for a rival.
func (l *Lend) Admission(rate, replicas int) Admission {
	drawn := ring.Place("lend", binary.BigEndian.AppendUint64(nil, l.Period), l.Record)
	slot := posting.Slot{Period: l.Period, Number: uint32(uint64(drawn) % uint64(rate))}
	return Admission{Slot: slot, Checked: replicas <= ring.Quorum}
}
