package wire

import (
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// FoldMethod is how the holders of a cool term's home take its newest records back from a lane.
var FoldMethod = transport.Method[Request[Fold], Reply[Tail]]{
	Code: opcode.Fold, Class: transport.Publish, Habitual: true,
}

// MaxTail bounds the references of a Fold and of a Tail.
const MaxTail = 1024

// Fold asks a lane's replica to close it from an order on, or with From 0 only for its turns.
type Fold struct {
	Shard  shard.Shard `cbor:"1,keyasint,omitzero"`
	From   uint64      `cbor:"2,keyasint,omitzero"`
	Wanted Refs        `cbor:"3,keyasint,omitzero"`
}

// Tail is the newest part of a lane.
type Tail struct {
	// Turns are the latest in which it has records, newest first.
	Turns []Turn `cbor:"1,keyasint,omitzero"`
	// From is 0 while the lane is open. Refs are all of its records from there on, and Records some that were wanted.
	From    uint64  `cbor:"2,keyasint,omitzero"`
	Refs    Refs    `cbor:"3,keyasint,omitzero"`
	Records Records `cbor:"4,keyasint,omitzero"`
	// SettlesInMS is 0 once it has been closed for so long that no more can be saved.
	SettlesInMS uint16 `cbor:"5,keyasint,omitzero"`
}

// Turn counts the records of the turn that begins at an order.
type Turn struct {
	_       struct{} `cbor:",toarray"`
	Start   uint64
	Records uint32
}

// MaxUnfolded is the most lanes that a Folded excepts.
const MaxUnfolded = 8

// Folded says that a home has every record that some lanes have or will save, from an order on.
type Folded struct {
	_     struct{} `cbor:",toarray"`
	Lanes shard.Handover
	From  uint64
	// Except are the numbers of the lanes for which that does not hold yet.
	Except []uint8
}
