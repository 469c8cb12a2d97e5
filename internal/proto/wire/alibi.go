package wire

import (
	"encoding/binary"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// MaxAlibis bounds Bring.Alibis.
const MaxAlibis = 4

// AlibiMethod asks a member for an Alibi about the caller. The reply is nil unless their side has started over.
var AlibiMethod = transport.Method[struct{}, *Alibi]{
	Code: opcode.Alibi, Class: transport.Repair, Habitual: true,
}

// Alibi is a member's word that it was saving writes beside another, on a side that had retired the rest.
type Alibi struct {
	By peerid.Peer `cbor:"1,keyasint,omitzero"`
	// At is the Unix time.
	At        int64  `cbor:"2,keyasint,omitzero"`
	Signature []byte `cbor:"3,keyasint,omitzero"`
}

// Message returns the bytes that are signed.
func (a *Alibi) Message(network [16]byte, about peerid.ID) []byte {
	message := append(append([]byte("alibi "), network[:]...), about[:]...)
	return binary.BigEndian.AppendUint64(message, uint64(a.At))
}
