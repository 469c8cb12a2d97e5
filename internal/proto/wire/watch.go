package wire

import (
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

var (
	// WatchMethod asks a holder for a shard's latest changes, and for tips. The same few are asked again and again.
	WatchMethod = transport.Method[Watch, Watching]{
		Code: opcode.Watch, Class: transport.Search, Spared: true, Habitual: true, Prompts: true,
	}
	// ChangesMethod asks a relay for the late posts and tombstones that have reached it. It keeps no watch.
	ChangesMethod = transport.Method[Watch, Watching]{
		Code: opcode.Changes, Class: transport.Search, Spared: true, Habitual: true, Prompts: true,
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

	// ChangesKept is how far back a holder or a relay can list changes.
	ChangesKept = 6 * time.Minute
	// LateAfter is how long after its date a post must be stored to count as late. Any other is due within 10 s more.
	LateAfter = 2 * time.Second
	// MaxChangedIDs keeps a list of changes within one message.
	MaxChangedIDs = 640
	// MaxChangedTombstones does so too. It counts deletes and edits, which are both short.
	MaxChangedTombstones = 160
	// LanesWatchedFor is how long after their epoch a home names lanes. Their writers go by the home before that ends.
	LanesWatchedFor = 30 * time.Minute
	// MaxWatchedEpochs are those of that time, the present one and the next.
	MaxWatchedEpochs = 4
	// MaxWatchedFilterBytes bounds the filter of a Watch.
	MaxWatchedFilterBytes = 2048
)

// Watch asks what has changed among a shard's matches, in order of arrival and whatever the dates.
type Watch struct {
	// Ticket, if set, is the caller's random name for a watch, which draws tips for WatchLife.
	Ticket uint64 `cbor:"1,keyasint,omitzero"`
	// Shard and Filter are left out when a watch is renewed.
	Shard  *shard.Shard `cbor:"2,keyasint,omitzero"`
	Filter shard.Filter `cbor:"3,keyasint,omitzero"`
	// Seconds is how far back the changes go. Unlike a place in one log, that means the same to every peer.
	Seconds uint16 `cbor:"4,keyasint,omitzero"`
	// LateOnly leaves out the posts that are not late.
	LateOnly bool `cbor:"5,keyasint,omitzero"`
	// Below, if set, is the Rest of a list that was full.
	Below uint64 `cbor:"6,keyasint,omitzero"`
}

// Span returns how far back the changes go.
func (w *Watch) Span() time.Duration { return time.Duration(w.Seconds) * time.Second }

// WholeSeconds rounds a span up, and brings it within what a message can hold.
func WholeSeconds(span time.Duration) uint16 {
	return uint16(min(max(math.Ceil(span.Seconds()), 0), math.MaxUint16))
}

// WatchState is what has become of a Watch.
type WatchState uint8

// The states of a watch.
const (
	// WatchRefused: the peer has no lease there, no room, or no recent news.
	WatchRefused WatchState = iota
	WatchKept
	// WatchUnproven: the caller must ask again, with the token that it has now.
	WatchUnproven
	// WatchForgotten: the peer does not know the ticket, so the caller must ask again with the shard.
	WatchForgotten
)

// Watching answers a Watch. Only its tombstones prove anything.
type Watching struct {
	State WatchState `cbor:"1,keyasint,omitzero"`
	// IDs are those of the posts that have come. A zero one stands for any other change, such as a hand-over.
	IDs []posting.ID `cbor:"2,keyasint,omitzero"`
	// Tombstones are deletes. A retraction can be as long as its edit, so Edits stand for those.
	Tombstones [][]byte `cbor:"3,keyasint,omitzero"`
	Edits      []Edited `cbor:"8,keyasint,omitzero"`
	// Lacks is how many of the oldest seconds may have had changes that are not listed.
	Lacks uint16 `cbor:"4,keyasint,omitzero"`
	// Rest, if set, is a place in a holder's log below which it can list more of those seconds.
	Rest uint64 `cbor:"9,keyasint,omitzero"`
	// Lanes are a home's latest widths, whose lanes have the changes of their epochs in their own logs.
	Lanes []shard.Handover `cbor:"7,keyasint,omitzero"`
	// Handed is the last order of any other hand-over. Changes up to that may go elsewhere.
	Handed uint64 `cbor:"5,keyasint,omitzero"`
	// Tipless is as Last in a Tip.
	Tipless bool `cbor:"6,keyasint,omitzero"`
}

// Edited names an edit, which is a reason to read its post again.
type Edited struct {
	_        struct{} `cbor:",toarray"`
	ID       posting.ID
	Revision posting.Revision
}

// IsFull reports whether the next change may not fit.
func (w *Watching) IsFull() bool {
	return len(w.IDs) >= MaxChangedIDs || len(w.Tombstones)+len(w.Edits) >= MaxChangedTombstones
}

// EndAt notes that changes of some age and older are not listed, although the request may go further back.
func (w *Watching) EndAt(age time.Duration, request *Watch) {
	w.Lacks = max(w.Lacks, WholeSeconds(request.Span()-age))
}

// Tip says that a watched shard has changed. It proves nothing: it is only a reason to read.
type Tip struct {
	Ticket uint64 `cbor:"1,keyasint,omitzero"`
	// ID is that of a post or, if Deleted, a tombstone. Any other change has none.
	ID      posting.ID `cbor:"3,keyasint,omitzero"`
	Deleted bool       `cbor:"4,keyasint,omitzero"`
	// Last says that no more may come for WatchRenewal.
	Last bool `cbor:"5,keyasint,omitzero"`
}
