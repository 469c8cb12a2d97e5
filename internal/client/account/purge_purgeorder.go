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
	"github.com/murmur-search/murmur/internal/dht/clock"
)

// This file is pure: an order takes an event and returns the next order.

// purgeStage is where a purge stands. Only a running one deletes. Any that is pending can be cancelled.
//
//	                   ┌──has left posts──▶ asking ──────┐
//	request ──▶ running┼──may be in a copy─▶ unconfirmed ┴─confirmed─▶ running
//	                   └──▶ ended
type purgeStage uint8

const (
	unconfirmed purgeStage = iota
	running
	ended
	cancelled
	asking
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

	// Own lies above this peer's posts from before the order. The peer takes no new one below it meanwhile.
	Own uint64 `cbor:"14,keyasint,omitzero"`
	// Of other devices' posts, those below Until are older than the order, and those from Spares on are not its business.
	Until  uint64 `cbor:"3,keyasint"`
	Spares uint64 `cbor:"16,keyasint,omitzero"`
	// Listed are posts that it deletes whatever their dates, or that it asks about. They are sorted.
	Listed []posting.ID `cbor:"17,keyasint,omitzero"`
	// Answered says that only those are left.
	Answered bool `cbor:"18,keyasint,omitzero"`
	// Cutoff is set once the author's shard has been reached.
	Cutoff posting.ID `cbor:"19,keyasint,omitzero"`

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

	// Doubt is found only in a store of version 3.
	Doubt *clock.Moment `cbor:"11,keyasint,omitzero"`
}

// ordering is what a peer knows as it takes a request.
type ordering struct {
	// stamp is its own time, and past one that the network has surely reached.
	stamp, past uint64
	// own lies above all of its posts that the request names.
	own uint64
}

// survey is a whole answer from the author's shard. Replicas give none to a peer whose time lags.
type survey struct {
	now uint64
	// number is the highest of the cutoffs there, and newest the first page of its posts.
	number uint64
	newest []posting.ID
}

// nextNumber is above all that were found. The time only lifts it above some that the shard may have lost.
func (s survey) nextNumber() uint64 { return max(s.number+1, s.now) }

func limitOf(request api.Purge) uint64 {
	if request.Until.IsZero() {
		return endless
	}
	return max(posting.OrderAt(request.Until), 1)
}

func newOrder(author posting.Key, request api.Purge, at ordering) purgeOrder {
	limit := limitOf(request)
	o := purgeOrder{
		Author: author, Import: request.Import, Leaving: request.Leave, Stage: running,
		Named: limit, Accepted: int64(at.stamp),
		Own: min(limit, max(at.own, at.stamp, at.past)), Until: min(limit, at.past), Spares: limit,
	}
	if limit == endless || limit > at.stamp && at.stamp == at.past {
		o.Named, o.Stamped = at.stamp, true
	}
	return o
}

// reached takes in the first survey after the request was answered. Whatever is dated later than that is newer.
func (o purgeOrder) reached(s survey) purgeOrder {
	until := uint64(posting.AnyDate)
	if o.Spares <= s.now && !o.Leaving {
		until = o.Spares
	}
	o.Cutoff = posting.CutoffID(o.Author, until, s.nextNumber())
	above := s.now
	for _, id := range s.newest {
		above = max(above, id.Order()+1)
	}
	o.Spares = min(o.Spares, max(above, o.Until))
	return o
}

// reachedAtOnce takes in a survey that was made during the request. All that it lists is older than the order.
func (o purgeOrder) reachedAtOnce(s survey) purgeOrder {
	o.Listed = slices.DeleteFunc(slices.Clone(s.newest), func(id posting.ID) bool { return o.judge(id, false) != ask })
	slices.SortFunc(o.Listed, posting.ID.Compare)
	o = o.reached(s)
	o.Spares = o.Until
	return o
}

// told takes in the network's time. If that has gone back, a date no longer shows that a post is older than the order.
func (o purgeOrder) told(now time.Time) purgeOrder {
	if o.Until > posting.OrderAt(now.Add(posting.ClockSlack)) {
		o.Until = 0
	}
	return o
}

// done takes in that every post is deleted which the order is sure of.
func (o purgeOrder) done(undecided []posting.ID) purgeOrder {
	switch {
	case o.Restored:
		o.Stage = unconfirmed
	case len(undecided) > 0:
		o.Stage, o.Listed = asking, slices.SortedFunc(slices.Values(undecided), posting.ID.Compare)
	default:
		o.Stage, o.Listed = ended, nil
	}
	return o
}

// confirmed takes in the member's word.
func (o purgeOrder) confirmed() purgeOrder {
	if o.Stage == asking {
		o.Answered = true
	} else {
		o.Restored, o.Cutoff = false, posting.ID{}
	}
	o.Stage, o.Unchecked = running, false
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
	if o.Stage == running || o.Stage == unconfirmed {
		o.Stage, o.Restored, o.Spared = unconfirmed, true, 0
	}
	return o
}

// resumed returns an order that a start has found. A snapshot passes for a restart, and its leaving may have been
// cancelled since. So that one takes only what is older than it, until it is asked for again.
func (o purgeOrder) resumed() purgeOrder {
	o.Restored, o.Unchecked = o.Restored || o.Stage == running && o.Leaving, o.Stage == running
	if o.Stage == unconfirmed && o.Own == endless { // as the fourth release upgraded one that had no date
		o.Own = max(o.Until, uint64(o.Accepted))
	}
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
	case o.Stage == ended && !o.Stamped && !o.Answered:
		return renews
	}
	return polls
}

// verdict is what an order makes of a post.
type verdict uint8

const (
	spare verdict = iota
	ask
	take
)

// judge is told whether this peer has made the post.
func (o purgeOrder) judge(id posting.ID, own bool) verdict {
	_, listed := slices.BinarySearchFunc(o.Listed, id, posting.ID.Compare)
	switch date := id.Order(); {
	case listed || o.sparesNone():
		return take
	case o.Answered:
		return spare
	case date < o.Until || own && date < o.Own:
		return take
	case date < o.Spares && !own:
		return ask
	}
	return spare
}

// sparesNone reports whether the order takes posts of any date.
func (o purgeOrder) sparesNone() bool { return o.Leaving && !o.Restored }

// isLike reports whether two orders differ only in when they were given.
func (o purgeOrder) isLike(other purgeOrder) bool {
	return o.Stamped && other.Stamped && o.Import == "" && other.Import == "" &&
		o.Author == other.Author && o.Leaving == other.Leaving && o.Restored == other.Restored
}

// mayWait reports whether the order names no date, and has not been reached.
func (o purgeOrder) mayWait() bool { return o.Spares == endless }

// includes reports whether the order, if it is begun now, does all the work of another that waits.
func (o purgeOrder) includes(other purgeOrder) bool {
	return o.isLike(other) && o.mayWait() && other.mayWait() && o.Until >= other.Until && o.Own >= other.Own
}

// isPending reports whether the order is listed, and can be cancelled.
func (o purgeOrder) isPending() bool {
	return o.Stage == running || o.hold() != "" || o.Stage == ended && o.Leaving
}

func (o purgeOrder) hold() api.Hold {
	return map[purgeStage]api.Hold{unconfirmed: api.ByCopy, asking: api.ByPosts}[o.Stage]
}

func (o purgeOrder) named() time.Time { return posting.FirstAt(cmp.Or(o.Named, o.Until)).Time() }

func (o purgeOrder) id() string {
	name := fmt.Appendf(nil, "%s %d %s", o.Author, o.named().UnixMicro(), o.Import)
	if o.Leaving {
		name = append(name, 0)
	}
	sum := sha256.Sum256(name)
	return "d" + base64.RawURLEncoding.EncodeToString(sum[:15])
}

// purgeStep is a part of a running order's work. Each is safe to repeat.
type purgeStep uint8

const (
	// surveying ends with the order replaced by a reached one.
	surveying purgeStep = iota
	// sweepingEarly deletes what shows, while the survey fails.
	sweepingEarly
	// cuttingOff saves the cutoff, and deletes what shows meanwhile.
	cuttingOff
	// sweeping needs a whole list of the author's shard.
	sweeping
	deletingSaved
	// deletingOwn comes last, since the posts in the outbox are barred meanwhile. It ends with the order done.
	deletingOwn
	// checking comes before all others after a start. It ends with the order replaced by a checked one.
	checking
)

func (o purgeOrder) firstStep() purgeStep {
	switch {
	case o.Unchecked:
		return checking
	case o.Import != "":
		return deletingSaved
	case o.Answered:
		return sweeping
	case o.Cutoff.IsCutoff():
		return cuttingOff
	}
	return surveying
}

// stepAfter returns the next step, and the wait before it.
func (o purgeOrder) stepAfter(last purgeStep, succeeded bool) (purgeStep, time.Duration) {
	switch {
	case last == surveying:
		return sweepingEarly, 0
	case last == sweepingEarly:
		return surveying, purgePause
	case !succeeded:
		return last, purgePause
	case last == cuttingOff && o.Settled:
		return sweeping, 0
	case last == cuttingOff:
		return sweeping, api.PurgeSettles // any folder may have been copied, so there may be posts on their way
	}
	return deletingOwn, 0
}
