package wire

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// The methods by which a writer reaches a replica that ignores it.
var (
	// AppealMethod asks a replica's neighbour to summon it.
	AppealMethod = transport.Method[Summons, Return]{Code: opcode.Appeal, Class: transport.Publish, Habitual: true, ReplyBytes: 600}
	// SummonMethod is served however short the upload, so that no honest replica is too busy for it.
	SummonMethod = transport.Method[Summons, Return]{Code: opcode.Summon, Class: transport.Membership, Habitual: true, ReplyBytes: 600}
	// TryMethod asks a juror to summon the replica itself. The reply is its vote, if it has one.
	TryMethod = transport.Method[Summons, Finding]{Code: opcode.Try, Class: transport.Membership, Habitual: true}
)

// maxSummoned bounds a summoned request, so that a whole jury's are no burden on a slow link.
const maxSummoned = 2 << 10

// Summons is a writer's request to one replica, in a form that others can deliver.
type Summons struct {
	Replica peerid.Peer     `cbor:"1,keyasint,omitzero"`
	Code    uint8           `cbor:"2,keyasint,omitzero"`
	Request cbor.RawMessage `cbor:"3,keyasint,omitzero"`
	// Nonce shows the writer that the answer is new.
	Nonce uint64 `cbor:"4,keyasint,omitzero"`
	// Precedent, if set, leaves the replica no excuse.
	Precedent *Precedent `cbor:"5,keyasint,omitzero"`
	// Early says that the replica has not held the writer up for long, so that any excuse will do.
	Early bool `cbor:"6,keyasint,omitzero"`
}

// Precedent shows that two of a set have served the request of a Summons, under its nonce.
type Precedent struct {
	Set     lease.Set    `cbor:"1,keyasint,omitzero"`
	Fellows [2]Testimony `cbor:"2,keyasint,omitzero"`
}

// Testimony is one replica's Return.
type Testimony struct {
	From      peerid.ID `cbor:"1,keyasint,omitzero"`
	Reply     []byte    `cbor:"2,keyasint,omitzero"`
	Signature []byte    `cbor:"3,keyasint,omitzero"`
}

// Valid reports whether the request is one that a replica can be summoned with.
func (s *Summons) Valid() bool {
	if p := s.Precedent; p != nil && (len(p.Set) > ring.Replicas || len(p.Fellows[0].Reply)+len(p.Fellows[1].Reply) > 2*maxSummoned ||
		len(p.Fellows[0].Signature)+len(p.Fellows[1].Signature) > 2*ed25519.SignatureSize) {
		return false
	}
	return Summonable(s.Code) && len(s.Request) > 0 && len(s.Request) <= maxSummoned
}

// Summonable reports whether a method is a writer's, and is answered alike whoever asks.
func Summonable(code uint8) bool {
	return code == AdmitMethod.Code || code == WriteMethod.Code || code == OfferMethod.Code || code == OwesMethod.Code
}

// Message returns the bytes that the replica signs to give a reply.
func (s *Summons) Message(reply []byte) []byte {
	request := sha256.Sum256(s.Request)
	message := binary.BigEndian.AppendUint64(append([]byte("murmur return\x00"), s.Code), s.Nonce)
	return append(append(message, request[:]...), reply...)
}

// Return is a replica's signed answer to a Summons.
type Return struct {
	// Reply is the method's own. It is empty if the replica could not give one.
	Reply     []byte `cbor:"1,keyasint,omitzero"`
	Signature []byte `cbor:"2,keyasint,omitzero"`
}

// Finding is the end of one juror's trial.
type Finding struct {
	// Vote is nil unless the replica is guilty.
	Vote *jury.Vote `cbor:"1,keyasint,omitzero"`
}
