package wire

import "github.com/murmur-search/murmur/internal/data/shard"

// Countersignature is another holder's signature of the hand-over that has most lanes among a shard's. It shows
// a reader that the shard has handed something over, and how widely, though the other pages deny it.
type Countersignature struct {
	_        struct{} `cbor:",toarray"`
	Handover shard.Handover
	By       shard.Endorsement
}
