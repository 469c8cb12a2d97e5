package account

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// This file brings what earlier releases have stored up to date.

const reindexEvery = 30 * time.Second

// ReindexProfiles saves again each profile of this peer's identities that is found by its username
// alone, so that its other names find it too. It goes on in the background until none is left.
func (a *Account) ReindexProfiles() {
	left := slices.DeleteFunc(a.keyring.list(), func(identity api.Identity) bool {
		key, _ := posting.ParseKey(identity.Key)     // the keyring wrote it
		_, public, _ := a.publisher.Device(key, nil) // a store that has failed can save nothing
		return !slices.ContainsFunc(public, func(p *posting.Record) bool { return p.UsernameOnly })
	})
	a.chores.Go(func() {
		for len(left) > 0 && async.Sleep(a.ctx, reindexEvery) {
			left = slices.DeleteFunc(left, func(identity api.Identity) bool { return a.reindex(a.ctx, identity) })
		}
	})
}

var (
	errNotYet  = errors.New("the profile may yet change")
	errIndexed = errors.New("the profile is found by all its names")
)

// reindex waits for the network's word on the current version. The copy has the same counters, so it is in the way of
// no edit.
func (a *Account) reindex(ctx context.Context, identity api.Identity) (done bool) {
	author, release, err := a.keyring.hold(ctx, identity.Key)
	if err != nil {
		return true
	}
	defer release()
	_, err = a.updateProfile(ctx, author.Key(), func(known versions) (update publish.Update, err error) {
		switch {
		case !known.sure || len(known.Edits) > 0:
			return update, errNotYet
		case known.current == nil || !known.current.UsernameOnly:
			return update, errIndexed
		}
		update.Profile, err = author.ProfileOf(known.Public.Shown())
		return update, err
	})
	return err == nil || errors.Is(err, errIndexed)
}

// isOld reports whether a pending order is from a store of version 4 or earlier.
func (o purgeOrder) isOld() bool { return o.Limit == 0 && o.isPending() }

// olderMoment is how a store of version 3 notes a time that was not confirmed. Floor had surely come by then.
type olderMoment struct {
	_                        struct{} `cbor:",toarray"`
	Wall, Run, Passed, Floor int64
	Uptime                   any
}

// stampLag bounds the microseconds between the choice of Until and the noting of Accepted in a store of version 2.
// No repeat can come so soon.
const stampLag = 250

// upgraded returns an old order in today's form. own lies above all of this peer's posts.
// One that had yet to learn which posts it takes is held, and then takes those before its peer's time at the order.
func (o purgeOrder) upgraded(own uint64) purgeOrder {
	// Spares was lowered to the time at which the order reached the network.
	sure := o.Cutoff.IsCutoff() && (o.Spares == o.Until || o.Answered) && o.Stage != offline
	if o.Spares == 0 {
		// Those stores do not say whether it reached anybody. One that may have ended is held already.
		dated := o.Doubt == nil
		o = o.upgradedFromThird()
		if sure = dated && o.Stage != running; dated && !sure {
			o.Spares = o.Own // which is the later if the clock had gone back
		}
	}
	if o.Own == endless {
		o.Own = max(o.Until, own, uint64(o.Accepted))
	}
	o.Limit, o.Begun = o.Spares, true
	o.Spares, o.Cutoff, o.Answered = 0, posting.ID{}, false
	if sure || o.Import != "" || o.Leaving {
		return o
	}
	o.Limit = min(o.Limit, max(o.Own, 1))
	return o.heldOffline()
}

func (o purgeOrder) upgradedFromThird() purgeOrder {
	// Version 2 noted no stage, and only a repeat could leave a finished order behind.
	if o.Stage == unconfirmed && !o.Restored && o.Accepted-int64(o.Until) < stampLag {
		o.Stage, o.Stamped = running, true
	}
	o.Named, o.Own, o.Spares = cmp.Or(o.Named, o.Until), max(o.Own, o.Until), max(o.Until, 1)
	if o.Doubt != nil { // its Until was only an upper bound
		o.Until, o.Doubt = min(o.Until, uint64(o.Doubt.Floor)), nil
	}
	return o
}

// upgradeOrders is part of an update. An old order that waits for the member has held its posts back, so they wait too.
func upgradeOrders(w store.Writer) error {
	orders, err := ordersIn(w)
	for _, order := range orders {
		if !order.isOld() {
			continue
		}
		order = order.upgraded(aboveStoredPosts(w, order.Author))
		if order.Stage == unconfirmed && api.CheckImportName(order.Import) == nil {
			p := purge{purgeOrder: order, members: membersOf(w, order)}
			err = cmp.Or(err, publish.HoldWrites(w, func(r *posting.Record) bool {
				return r.Author == p.Author && r.Kind == posting.Post && p.covers(r.ID)
			}))
		}
		err = cmp.Or(err, order.put(w))
	}
	return err
}

// aboveStoredPosts returns a date above those of all of an author's posts that have a receipt or are pending.
func aboveStoredPosts(tx store.Reader, author posting.Key) (above uint64) {
	for _, key := range slices.Concat(keysUnder(tx, store.Receipts, nil), keysUnder(tx, store.Outbox, nil)) {
		if id := posting.ID(key); id.By(author) {
			above = max(above, id.Order()+1)
		}
	}
	return above
}

// sharedMutes returns the keys that earlier releases muted for all identities.
func sharedMutes(tx store.Reader) (keys [][]byte) {
	for _, key := range keysUnder(tx, store.Muted, nil) {
		if len(key) == len(posting.Key{}) {
			keys = append(keys, key)
		}
	}
	return keys
}

// moveMutesOfHexNames is for a book in which an earlier release took a name of 64 hex digits for a key.
func (a *Account) moveMutesOfHexNames(book *muteBook) {
	for _, identity := range a.keyring.list() {
		name, err := posting.ParseKey(identity.Name)
		if _, has := book.ByOwner[name]; has && err == nil && !slices.Contains(a.authors(), name) {
			owner, _ := posting.ParseKey(identity.Key) // the keyring wrote it
			book.handOn(name, owner)
			book.unstored = true
		}
	}
}
