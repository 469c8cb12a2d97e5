package wire

import (
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

var (
	// WatchMethod asks a holder to send the caller tips for WatchLife. The same few are asked again and again.
	WatchMethod = transport.Method[Watch, Watching]{
		Code: opcode.Watch, Class: transport.Search, Spared: true, Habitual: true, Prompts: true,
	}
	// TipMethod is sent twice, to the address that has asked for it, and is not answered.
	TipMethod = transport.Method[Tip, struct{}]{
		Code: opcode.Tip, Class: transport.Search, Habitual: true, Exact: true, Quick: true,
	}
)

const (
	// WatchRenewal keeps open a NAT that forgets after 30 s.
	WatchRenewal = 28 * time.Second
	// WatchLife is how long a holder keeps a watch that is not renewed.
	WatchLife = WatchRenewal + 10*time.Second
	// MaxTips is the most that a watch draws in each WatchRenewal.
	MaxTips = 8
	// TipRepeat is the pause before a tip's second copy. The other holders may withhold theirs.
	TipRepeat = 500 * time.Millisecond
)

// Watch begins a watch on a shard's matches, or renews one if it has no shard.
type Watch struct {
	// Ticket is the caller's random name for it.
	Ticket uint64       `cbor:"1,keyasint,omitzero"`
	Shard  *shard.Shard `cbor:"2,keyasint,omitzero"`
	Filter shard.Filter `cbor:"3,keyasint,omitzero"`
	// Heard is the highest count of news that the caller has had.
	Heard uint32 `cbor:"4,keyasint,omitzero"`
}

// WatchState is what has become of a Watch.
type WatchState uint8

// The states of a watch.
const (
	// WatchRefused: the peer has no lease there, or no room.
	WatchRefused WatchState = iota
	WatchKept
	// WatchUnproven: the caller must ask again, with the token that it has now.
	WatchUnproven
	// WatchForgotten: the peer does not know the ticket, so news may have passed untold.
	WatchForgotten
)

// Watching answers a Watch.
type Watching struct {
	State WatchState `cbor:"1,keyasint,omitzero"`
	// News is as in a Tip.
	News uint32 `cbor:"2,keyasint,omitzero"`
	// Missed is the latest tip, if the caller has not heard it.
	Missed *Tip `cbor:"3,keyasint,omitzero"`
}

// Tip says that a watched shard has changed. It proves nothing: it is only a reason to read.
type Tip struct {
	Ticket uint64 `cbor:"1,keyasint,omitzero"`
	// News counts the changes since the watch began, so that a lost tip shows.
	News uint32 `cbor:"2,keyasint,omitzero"`
	// ID is that of a post or, if Deleted, a tombstone. Any other change has none.
	ID      posting.ID `cbor:"3,keyasint,omitzero"`
	Deleted bool       `cbor:"4,keyasint,omitzero"`
	// Last says that no more may come for WatchRenewal.
	Last bool `cbor:"5,keyasint,omitzero"`
}
