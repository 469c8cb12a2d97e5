package account

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/clock"
	"github.com/murmur-search/murmur/internal/metakey"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/publish"
	"github.com/murmur-search/murmur/internal/store"
)

// purgeStage is where a purge stands. Only a running one deletes, and only a request makes one run.
//
//	request ──▶ running ──▶ ended
//	               ▲  └──▶ cancelled
//	      request  │          ▲
//	          unconfirmed ────┘
type purgeStage uint8

const (
	// unconfirmed is an order that may have ended: one in a restored folder, a resumed leaving, or one from the release that noted no stage.
	unconfirmed purgeStage = iota
	running
	ended
	cancelled
)

// purgeOrder is what the store holds of a purge. Its progress needs no record: a deleted post is not listed again.
type purgeOrder struct {
	Author posting.Key `cbor:"1,keyasint"`
	Import string      `cbor:"2,keyasint,omitzero"`
	// Until and Accepted are in microseconds since 1970.
	Until    uint64     `cbor:"3,keyasint"`
	Accepted int64      `cbor:"4,keyasint"`
	Stage    purgeStage `cbor:"5,keyasint,omitzero"`
	// Stamped says that the peer chose Until, so that a request which names it can only be a repeat.
	Stamped bool `cbor:"6,keyasint,omitzero"`
	// Settled says that an order for the same posts has ended before, so that none of them is still on its way.
	Settled bool `cbor:"7,keyasint,omitzero"`
	// Leaving keeps the identity from writing, until that is removed or the order is cancelled.
	Leaving bool `cbor:"8,keyasint,omitzero"`
	// Deleted is set at the end.
	Deleted int `cbor:"9,keyasint,omitzero"`
	// Spared counts the posts that are left to other imports.
	Spared int `cbor:"10,keyasint,omitzero"`
	// Doubt is set until the clock that gave Accepted is confirmed. Until is only an upper bound so long, and nothing is deleted.
	Doubt *clock.Moment `cbor:"11,keyasint,omitzero"`
	// Named, if set, is the until by which callers know such an order.
	Named uint64 `cbor:"12,keyasint,omitzero"`
	// Restored says that it was found in what may be a copy of the folder.
	Restored bool `cbor:"13,keyasint,omitzero"`
	// Own lies above this peer's posts from before the order. It is above Until if the clock has gone back since those.
	Own uint64 `cbor:"14,keyasint,omitzero"`
	// Redated says that a leaving has been dated anew, by a clock that the author's replicas did not find slow.
	Redated bool `cbor:"15,keyasint,omitzero"`
}

func (o purgeOrder) put(w store.Writer) error {
	encoded, err := cbor.Marshal(o)
	if err != nil {
		return err
	}
	return w.Put(store.Meta, []byte(metakey.PurgePrefix+o.id()), encoded)
}

var errPurgeCancelled = api.Errorf(api.ErrConflict, "the deleting was cancelled; to begin anew, give another until, or none")

func (o purgeOrder) named() time.Time { return posting.FirstAt(cmp.Or(o.Named, o.Until)).Time() }

func (o purgeOrder) id() string {
	name := fmt.Appendf(nil, "%s %d %s", o.Author, o.named().UnixMicro(), o.Import)
	if o.Leaving {
		name = append(name, 0)
	}
	sum := sha256.Sum256(name)
	return "d" + base64.RawURLEncoding.EncodeToString(sum[:15])
}

func (o purgeOrder) cutoff() posting.ID { return posting.CutoffID(o.Author, o.Until, o.Accepted) }

// isPending reports whether the order is listed, and can be cancelled.
func (o purgeOrder) isPending() bool {
	return o.Stage == unconfirmed || o.Stage == running || o.Stage == ended && o.Leaving
}

// repeated returns what stands when a request comes for the same posts as this order. A poll looks like a new order, so a cancel stands.
func (o purgeOrder) repeated(request purgeOrder) purgeOrder {
	if o.Stage == running || o.Stage == cancelled || o.Stamped {
		return o
	}
	// The member may mean posts that were published since, or may only be asking whether it has ended.
	request.Settled = o.Stage == ended
	return request
}

// doubted returns the order of a peer that does not know the time. until is that of the request.
func (o purgeOrder) doubted(moment *clock.Moment, until time.Time) purgeOrder {
	if o.Doubt, o.Named, o.Until = moment, max(o.Until, 1), math.MaxInt64; !until.IsZero() {
		o.Named, o.Until, o.Stamped = posting.OrderAt(until), posting.OrderAt(until), false
	}
	return o
}

// dated returns a doubted order once it is known when it was accepted. It covers the posts below an order at least.
func (o purgeOrder) dated(accepted time.Time, atLeast uint64) purgeOrder {
	o.Doubt, o.Accepted, o.Until = nil, accepted.UnixMicro(), min(o.Until, max(posting.OrderAt(accepted), atLeast))
	return o
}

// leavingAt returns the order of an identity that leaves at some time.
func (o purgeOrder) leavingAt(now time.Time) purgeOrder {
	o.Accepted, o.Until, o.Stamped = now.UnixMicro(), posting.OrderAt(now.Add(publish.FutureSlack))+1, true
	return o
}

// sparesNone reports whether the order takes posts of any date, whatever the clock said.
func (o purgeOrder) sparesNone() bool { return o.Leaving && !o.Restored }

// resumed returns an order that a start has found. A snapshot passes for a restart, and its leaving may have been
// cancelled since. So that one goes only up to its date until it is asked for again.
func (o purgeOrder) resumed() purgeOrder {
	if o = o.upgraded(); o.Stage == running && o.Leaving {
		o.Restored, o.Stamped = true, false
	}
	return o
}

// afterRun is the stage of an order that has deleted all within its reach.
func (o purgeOrder) afterRun() purgeStage {
	if o.Restored {
		return unconfirmed
	}
	return ended
}

// reach is the order below which it deletes the posts that it lists or knows.
func (o purgeOrder) reach() uint64 {
	if o.sparesNone() {
		return math.MaxInt64
	}
	return max(o.Until, o.Own)
}

// stampLag bounds the microseconds between a peer's choice of Until and its noting of Accepted. No repeat can come so soon.
const stampLag = 250

// upgraded lets an unconfirmed order run if it was never repeated, since only a repeat could leave a finished one behind.
func (o purgeOrder) upgraded() purgeOrder {
	if o.Stage == unconfirmed && !o.Restored && o.Accepted-int64(o.Until) < stampLag {
		o.Stage, o.Stamped = running, true
	}
	return o
}

// bars reports whether the order holds back a post in its scope, which the peer accepted at some time.
func (o purgeOrder) bars(id posting.ID, accepted int64) bool {
	return id.Order() < o.reach() && (o.Stage == running || o.Stage == unconfirmed && accepted <= o.Accepted)
}
