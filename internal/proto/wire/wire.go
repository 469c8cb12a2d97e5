// Package wire declares the requests that readers, writers and replicas send to each other.
// docs/design/protocol.md describes them.
//
// Fields go by number. A peer skips those that it does not know and takes missing ones as zero, so a
// new field takes the next number, and its zero must mean what peers did without it. A number is never
// reused. Structs marked toarray are values of a fixed shape, some of which are also on disk.
package wire

import (
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/net/upload"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
)

// The methods that replicas and relays serve. Codes below 16 are the overlay's.
var (
	ReadMethod = transport.Method[Request[Read], Reply[Page]]{
		Code: opcode.Read, Class: transport.Search, Sort: sortHoldersReads,
	}
	RelayMethod   = transport.Method[Request[Read], Reply[Page]]{Code: opcode.Relay, Class: transport.Search, Sort: sortReads(upload.Crowds)}
	AdmitMethod   = transport.Method[Request[Admit], Reply[Ruling]]{Code: opcode.Admit, Class: transport.Publish, Stores: true, Habitual: true}
	OwesMethod    = transport.Method[Request[Owes], Reply[bool]]{Code: opcode.Owes, Class: transport.Publish, Habitual: true}
	ClearedMethod = transport.Method[Cleared, struct{}]{Code: opcode.Cleared, Class: transport.Publish, Habitual: true}

	WriteMethod = transport.Method[Request[Write], Reply[Written]]{
		Code: opcode.Write, Class: transport.Publish, Stores: true, Prompts: true,
	}
	OfferMethod = transport.Method[Request[Offer], Reply[Written]]{
		Code: opcode.Offer, Class: transport.Publish, Stores: true, Prompts: true,
	}
	// MoveMethod is part of the cost of writes, which fill shards. No loss causes it.
	MoveMethod = transport.Method[Request[Move], Reply[Moved]]{
		Code: opcode.Move, Class: transport.Publish, Stores: true, Habitual: true, Prompts: true,
	}

	PollMethod = transport.Method[Poll, Polled]{Code: opcode.Poll, Class: transport.Membership, ReplyBytes: 400, Quick: true}
	// PullMethod fetches by tag. It has a share of its own, or a batch of copies would hold up the acknowledgements.
	PullMethod = transport.Method[Fetch, Fetched]{
		Code: opcode.Pull, Class: transport.Membership, Habitual: true, Copies: true, Urgent: true, ReplyBytes: 1000,
	}
	CompareMethod = transport.Method[reconcile.Request, reconcile.Reply]{Code: opcode.Compare, Class: transport.Repair, ReplyBytes: 1000}
	FetchMethod   = transport.Method[Fetch, Fetched]{Code: opcode.Fetch, Class: transport.Repair, ReplyBytes: 1000}
)

// Request is addressed to the replicas of a position.
type Request[T any] struct {
	// Named is the set that the sender believes in.
	Named lease.Name `cbor:"1,keyasint,omitzero"`
	Body  T          `cbor:"2,keyasint,omitzero"`
}

// Reply is one replica's answer to a Request.
type Reply[T any] struct {
	// Serving is false if the peer is not a replica there, or has no lease.
	Serving bool `cbor:"1,keyasint,omitzero"`
	// Down says that this is not about to change, so that asking again at once would only add to the trouble.
	Down bool `cbor:"2,keyasint,omitzero"`
	// Set is the set that the peer names, unless that is the one in the request.
	Set  lease.Set `cbor:"3,keyasint,omitzero"`
	Body T         `cbor:"4,keyasint,omitzero"`
}

// sortReads makes the readers of a shard one crowd, whose records come out of the given share.
func sortReads(records upload.Share) func(peerid.Peer, *Request[Read]) upload.Work {
	return func(_ peerid.Peer, request *Request[Read]) upload.Work {
		read, topic := &request.Body, uint64(request.Body.Shard.Position())
		switch {
		case read.Relaying && read.Filter.IsPlain(read.Shard):
			// Its pages are the largest, so in one crowd with other queries' they would be turned away first.
			return upload.Work{Share: upload.Relaying}
		case read.Relaying:
			return upload.Work{Share: upload.Relaying, Topic: topic}
		case read.Brief, read.Spare: // references cost little more than a refusal
			return upload.Work{Share: upload.Pages}
		}
		return upload.Work{Share: records, Topic: topic}
	}
}
