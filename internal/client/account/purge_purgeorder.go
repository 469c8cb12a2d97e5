package account

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// This file is pure: an order takes an event and returns the next order.

// purgeStage is where a purge stands. Only a running one deletes.
//
//	                   ┌──reaches nobody──▶ offline ─────┐
//	request ──▶ running┼──may be in a copy─▶ unconfirmed ┴─confirmed─▶ running
//	                   └──▶ ended
type purgeStage uint8

const (
	unconfirmed purgeStage = iota
	running
	ended
	cancelled
	offline
)

// endless lies above every date.
const endless = math.MaxInt64

// purgeOrder is what the store holds of a purge. Its progress needs no record: a deleted post is not listed again.
// Its times are in microseconds since 1970.
type purgeOrder struct {
	Author posting.Key `cbor:"1,keyasint"`
	Import string      `cbor:"2,keyasint,omitzero"`
	Stage  purgeStage  `cbor:"5,keyasint,omitzero"`
	// Named is the until by which callers know it, and Accepted when they asked. Neither decides anything.
	Named    uint64 `cbor:"12,keyasint,omitzero"`
	Accepted int64  `cbor:"4,keyasint"`
	// Stamped says that the peer chose Named, so that a request which names it can only be a repeat.
	Stamped bool `cbor:"6,keyasint,omitzero"`

	// Limit is the until of the request, or endless.
	Limit uint64 `cbor:"34,keyasint,omitzero"`
	// It deletes the posts below Until, and this peer's below Own. The peer takes no new one of those meanwhile.
	Until uint64 `cbor:"3,keyasint"`
	Own   uint64 `cbor:"14,keyasint,omitzero"`
	// Listed are posts that it deletes though they are dated later. They are sorted.
	Listed []posting.ID `cbor:"17,keyasint,omitzero"`
	// Begun says that the network has told the time of the order, and Until is that.
	Begun bool `cbor:"32,keyasint,omitzero"`
	// Epoch is the one that it has announced, in which other devices sign what they backdate meanwhile.
	// Doubted says that the author's shard may have hidden an earlier purge with that epoch.
	Epoch   uint16 `cbor:"35,keyasint,omitzero"`
	Doubted bool   `cbor:"36,keyasint,omitzero"`
	// Record is the ID of its cutoff, once all that showed is deleted. From then on it cannot be cancelled.
	Record posting.ID `cbor:"33,keyasint,omitzero"`
	// Signed is that cutoff, if the purge is an app's. This peer lacks the key, and deletes only what that implies.
	Signed []byte `cbor:"37,keyasint,omitzero"`
	// given is when it was ordered or confirmed, by the lease clock.
	given time.Duration

	// Settled says that an order for the same posts has ended before, so that none of them is still on its way.
	Settled bool `cbor:"7,keyasint,omitzero"`
	// Leaving keeps the identity from writing, until that is removed or the order is cancelled.
	Leaving bool `cbor:"8,keyasint,omitzero"`
	// Restored says that it was found in what may be a copy of the folder.
	Restored bool `cbor:"13,keyasint,omitzero"`
	// Unchecked says that a start has found it running, and has yet to ask whether it was cancelled.
	Unchecked bool `cbor:"-"`
	// Untold says that the author's shard has yet to save its cancel. Cancels counts those that it has met there.
	Untold  bool `cbor:"30,keyasint,omitzero"`
	Cancels int  `cbor:"31,keyasint,omitzero"`
	// Deleted is brought up to date with each stage. Spared counts the posts that are left to other imports.
	Deleted int `cbor:"9,keyasint,omitzero"`
	Spared  int `cbor:"10,keyasint,omitzero"`

	// Doubt is found only in a store of version 3, and the others up to version 4.
	Doubt    *olderMoment `cbor:"11,keyasint,omitzero"`
	Spares   uint64       `cbor:"16,keyasint,omitzero"`
	Answered bool         `cbor:"18,keyasint,omitzero"`
	Cutoff   posting.ID   `cbor:"19,keyasint,omitzero"`
}

// ordering is what a peer knows as it takes a request.
type ordering struct {
	// stamp is its own time, and past one that the network has surely reached.
	stamp, past uint64
	// own lies above all of its posts that the request names.
	own uint64
	// elapsed is the lease clock's time.
	elapsed time.Duration
}

func limitOf(request api.Purge) uint64 {
	if request.Until.IsZero() {
		return endless
	}
	return max(posting.OrderAt(request.Until), 1)
}

func newOrder(author posting.Key, request api.Purge, at ordering) purgeOrder {
	limit := limitOf(request)
	o := purgeOrder{
		Author: author, Import: request.Import, Leaving: request.Leave, Named: limit, Limit: limit,
		Accepted: int64(at.stamp), Begun: request.Import != "",
	}
	if limit == endless || limit > at.stamp && at.stamp == at.past {
		o.Named, o.Stamped = at.stamp, true
	}
	return o.givenAt(at)
}

// appsOrder returns the order that sees an app's cutoff through.
func appsOrder(cutoff *posting.Record, now uint64) purgeOrder {
	until := cutoff.ID.Until()
	return purgeOrder{
		Author: cutoff.Author, Stage: running, Accepted: int64(now), Limit: until, Until: until, Begun: true,
		Record: cutoff.ID, Signed: cutoff.Raw,
	}
}

func (o purgeOrder) isApps() bool { return o.Signed != nil }

// givenAt takes in a request for an order that has not begun, or the member's word for one that was given offline.
func (o purgeOrder) givenAt(at ordering) purgeOrder {
	o.Stage, o.Restored, o.Unchecked, o.given = running, false, false, at.elapsed
	o.Own, o.Until = min(o.Limit, max(at.own, at.stamp, at.past)), min(o.Limit, at.past)
	return o
}

// begun takes in the network's time at the order, and the posts that were listed during its request.
func (o purgeOrder) begun(at uint64, listed []posting.ID) purgeOrder {
	o.Begun, o.Until = true, min(o.Limit, at)
	o.Listed = slices.SortedFunc(slices.Values(listed), posting.ID.Compare)
	decidedByDate := func(id posting.ID) bool { return id.Order() < o.Until || id.Order() >= o.Limit }
	o.Listed = slices.DeleteFunc(o.Listed, decidedByDate)
	return o
}

// recorded takes in the order's epoch, and the time.
func (o purgeOrder) recorded(epoch uint16, now uint64) purgeOrder {
	until := o.Until
	if o.sparesNone() {
		until = max(until, now)
	}
	o.Record = posting.PurgeID(o.Author, epoch, until, o.Until == o.Limit)
	return o
}

// heldOffline returns an order whose time the network has not told. No clock can say which posts came after it.
func (o purgeOrder) heldOffline() purgeOrder {
	o.Stage, o.Begun, o.Listed, o.Epoch, o.Record = offline, false, nil, 0, posting.ID{}
	return o
}

// done takes in that every post of the order is deleted.
func (o purgeOrder) done() purgeOrder {
	if o.Stage, o.Listed = ended, nil; o.Restored {
		o.Stage = unconfirmed
	}
	return o
}

// confirmed takes in the member's word for an order that may be in a copy.
func (o purgeOrder) confirmed() purgeOrder {
	o.Stage, o.Restored, o.Unchecked, o.Epoch, o.Record = running, false, false, 0, posting.ID{}
	return o
}

func (o purgeOrder) cancelled() purgeOrder {
	o.Stage, o.Listed, o.Untold = cancelled, nil, true
	return o
}

// cancelNote is what the author's shard keeps of the order's cancel.
func (o purgeOrder) cancelNote() posting.ID {
	return posting.NoteID(o.Author, fmt.Appendf(nil, "cancel %s %d %d", o.id(), o.Accepted, o.Cancels))
}

// checked takes in whether the author's shard has that note. If so, the folder is a copy.
func (o purgeOrder) checked(wasCancelled bool) purgeOrder {
	if o.Unchecked = false; wasCancelled {
		o.Cancels++ // so that the member's word overrules this one for good
		return o.copied()
	}
	return o
}

// copied returns an order that is found in a copy of the folder. It may have ended or been cancelled.
func (o purgeOrder) copied() purgeOrder {
	if o.Stage == running && !o.Begun {
		return o.heldOffline()
	}
	if o.Stage == running && !o.isApps() || o.Stage == unconfirmed { // an app's cannot be cancelled
		o.Stage, o.Restored, o.Spared = unconfirmed, true, 0
	}
	return o
}

// resumed returns an order that a start has found. A snapshot passes for a restart, and its leaving may have been
// cancelled since. So that one takes only what is older than it, until it is asked for again.
func (o purgeOrder) resumed() purgeOrder {
	if o.Stage == running && !o.Begun {
		return o.heldOffline()
	}
	o.Restored, o.Unchecked = o.Restored || o.Stage == running && o.Leaving, o.Stage == running
	return o
}

// repeat is what a request means that names an order's until.
type repeat uint8

const (
	polls repeat = iota
	confirms
	// renews may mean posts that were published since, or may only ask whether the order has ended.
	renews
)

func (o purgeOrder) repeated() repeat {
	switch {
	case o.Stage == unconfirmed || o.Stage == running && o.Restored:
		return confirms
	case o.Stage == offline && o.Leaving: // which spares nothing, whenever it begins
		return confirms
	case o.Stage == ended && !o.Stamped:
		return renews
	}
	return polls
}

// takes reports whether the order deletes a post, or would if it were confirmed. own says that this peer has made that.
func (o purgeOrder) takes(id posting.ID, own bool) bool {
	if o.isApps() {
		return o.Record.Purges(id)
	}
	_, listed := slices.BinarySearchFunc(o.Listed, id, posting.ID.Compare)
	epoch := o.Record.PurgeEpoch()
	if epoch == 0 && !own { // this peer makes none of those dates meanwhile
		epoch = o.Epoch
	}
	if o.Stage == running && epoch > 0 && epoch < posting.MaxEpoch && id.Epoch() >= epoch {
		return listed || o.sparesNone() // it was made after the purge began, whatever its date
	}
	date := id.Order()
	return listed || o.sparesNone() || date < o.Until || own && date < o.Own || o.Stage == offline && date < o.Limit
}

// sparesNone reports whether the order takes posts of any date.
func (o purgeOrder) sparesNone() bool { return o.Leaving && !o.Restored }

// standsFor reports whether a request with no until means no more than this order, if that is given anew.
func (o purgeOrder) standsFor(author posting.Key, request api.Purge) bool {
	alike := o.Author == author && request.All && request.Until.IsZero() && o.Leaving == request.Leave
	return alike && !o.Begun && o.Limit == endless && (o.Stage == running || o.Stage == offline)
}

// isCancellable is false once the cutoff may be out, since the holders then finish the work.
func (o purgeOrder) isCancellable() bool { return o.Stage != running || !o.Record.IsCutoff() }

// isPending reports whether the order is listed, and can be cancelled.
func (o purgeOrder) isPending() bool {
	return o.Stage == running || o.hold() != "" || o.Stage == ended && o.Leaving
}

func (o purgeOrder) hold() api.Hold {
	return map[purgeStage]api.Hold{unconfirmed: api.ByCopy, offline: api.ByOffline}[o.Stage]
}

func (o purgeOrder) named() time.Time { return posting.FirstAt(cmp.Or(o.Named, o.Until)).Time() }

func (o purgeOrder) id() string {
	name := fmt.Appendf(nil, "%s %d %s", o.Author, o.named().UnixMicro(), o.Import)
	if o.Leaving {
		name = append(name, 0)
	}
	if o.isApps() {
		name = append(name, o.Record[:]...)
	}
	sum := sha256.Sum256(name)
	return "d" + base64.RawURLEncoding.EncodeToString(sum[:15])
}

// purgeStep is a part of a running order's work. Each is safe to repeat.
type purgeStep uint8

const (
	// checking comes first after a start. It ends with the order replaced by a checked one.
	checking purgeStep = iota
	// beginning ends with the order replaced by a begun one.
	beginning
	// sweeping deletes what the author's shard lists, and after the cutoff also what that may leave out.
	sweeping
	// numbering ends with the order replaced by a recorded one, and recording saves its cutoff.
	numbering
	recording
	deletingSaved
	// deletingOwn comes last, since the posts in the outbox are barred meanwhile. It ends with the order done.
	deletingOwn
)

func (o purgeOrder) firstStep() purgeStep {
	switch {
	case o.Unchecked:
		return checking
	case o.Import != "":
		return deletingSaved
	case !o.Begun:
		return beginning
	case o.Record.IsCutoff():
		return recording
	}
	return sweeping
}

// stepAfter returns the next step, and the wait before it.
func (o purgeOrder) stepAfter(last purgeStep, succeeded bool) (purgeStep, time.Duration) {
	switch {
	case !succeeded:
		return last, purgePause
	case last == sweeping && !o.Record.IsCutoff():
		return numbering, 0
	case last == recording && o.Settled:
		return sweeping, 0
	case last == recording:
		return sweeping, api.PurgeSettles // for the posts that other devices saved before the cutoff
	}
	return deletingOwn, 0
}
