package wire

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// The methods by which a home's replicas tell its contacts that it is hot. They must pass just when upload is short.
var (
	// AttestMethod takes one replica's signature to a herald.
	AttestMethod = transport.Method[Attestation, struct{}]{Code: opcode.Attest, Class: transport.Membership}
	// NoticeMethod takes a quorum's to a member.
	NoticeMethod = transport.Method[Notice, struct{}]{Code: opcode.Notice, Class: transport.Membership}
)

// Heat is a fact about a term's home: either that it has handed a range to lanes, or that a query has a crowd.
type Heat struct {
	Home  ring.Position  `cbor:"1,keyasint,omitzero"`
	Lanes shard.Handover `cbor:"2,keyasint,omitzero"`
	// Query came at the rate of at least Level, in the numbered Period.
	Query  uint32 `cbor:"3,keyasint,omitzero"`
	Level  uint8  `cbor:"4,keyasint,omitzero"`
	Period uint64 `cbor:"5,keyasint,omitzero"`
}

// Message returns the bytes that replicas sign.
func (h Heat) Message(network [16]byte) []byte {
	message := binary.BigEndian.AppendUint64(append([]byte("heat "), network[:]...), uint64(h.Home))
	message = binary.BigEndian.AppendUint64(message, h.Lanes.Range.Start)
	message = append(message, h.Lanes.Range.Depth, h.Lanes.Width, h.Level)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(message, h.Query), h.Period)
}

// Attestation is its sender's signature of a Heat.
type Attestation struct {
	Heat      Heat   `cbor:"1,keyasint,omitzero"`
	Signature []byte `cbor:"2,keyasint,omitzero"`
}

// Notice is a Heat that a quorum of the home has signed. Its receiver passes it on to the other members on Arc.
type Notice struct {
	Heat    Heat         `cbor:"1,keyasint,omitzero"`
	Signers []peerid.Tag `cbor:"2,keyasint,omitzero"`
	// Signatures are the signers', one after another.
	Signatures []byte    `cbor:"3,keyasint,omitzero"`
	Arc        *ring.Arc `cbor:"4,keyasint,omitzero"`
}

// QueryOf names a first page's request. It is odd.
func QueryOf(home shard.Shard, filter shard.Filter) uint32 {
	head := append(binary.BigEndian.AppendUint64(nil, uint64(home.Home)), byte(filter.Mode))
	return crc32.ChecksumIEEE(append(append(head, filter.Text...), filter.Among...)) | 1
}
