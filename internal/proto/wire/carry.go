package wire

import (
	"encoding/binary"

	"github.com/murmur-search/murmur/internal/base/codec"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// CarryMethod asks any member to write a post for a peer that is short of upload.
var CarryMethod = transport.Method[Carry, []Receipts]{
	Code: opcode.Carry, Class: transport.Publish, Habitual: true, Prompts: true,
}

// MaxCarried bounds Carry.Homes.
const MaxCarried = 16

// Carry names an admitted post, and the homes of some of its terms.
type Carry struct {
	Record []byte          `cbor:"1,keyasint,omitzero"`
	Pass   Pass            `cbor:"2,keyasint,omitzero"`
	Homes  []ring.Position `cbor:"3,keyasint,omitzero"`
	// Nonce shows the writer that the receipts are new.
	Nonce uint64 `cbor:"4,keyasint,omitzero"`
}

// Receipts are the like answers of one shard's replicas to a carried post.
type Receipts struct {
	_      struct{} `cbor:",toarray"`
	Shard  shard.Shard
	Hinted bool
	Set    lease.Set
	// Handovers are empty if the replicas have stored the post.
	Handovers []shard.Handover
	// Signatures has one for each of Set, which is empty if that has not answered so.
	Signatures [][]byte
}

// Message returns the bytes that a replica signs, which has the set only by its name.
func (r *Receipts) Message(nonce uint64, post Ref, set lease.Name) []byte {
	answer := Receipts{Shard: r.Shard, Hinted: r.Hinted, Handovers: append([]shard.Handover{}, r.Handovers...)}
	said, _ := codec.Marshal(&answer) // never fails
	message := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("receipt "), nonce), uint64(set))
	return append(append(message, post[:]...), said...)
}

// ReplyOf returns a replica's answer, if it has signed that.
func (r *Receipts) ReplyOf(replica peerid.ID, nonce uint64, post Ref) (reply Reply[Written], signed bool) {
	reply = Reply[Written]{Serving: true, Set: r.Set, Body: Written{Outcome: Stored, Handovers: r.Handovers}}
	if len(r.Handovers) > 0 {
		reply.Body.Outcome = Redirected
	}
	i, message := r.Set.Rank(replica), r.Message(nonce, post, r.Set.Name())
	return reply, i >= 0 && i < len(r.Signatures) && network.Verify(replica[:], message, r.Signatures[i])
}
