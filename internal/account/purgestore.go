package account

import (
	"cmp"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/metakey"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/publish"
	"github.com/murmur-search/murmur/internal/store"
)

func orderKey(id string) []byte { return []byte(metakey.PurgePrefix + id) }

// put also keeps the order's cutoff from holding this peer's posts, which the order sees to itself.
func (o purgeOrder) put(w store.Writer) error {
	err := store.PutCBOR(w, store.Meta, orderKey(o.id()), o)
	if err == nil && o.Cutoff.IsCutoff() {
		err = publish.Lift(w, o.Author, o.Cutoff)
	}
	return err
}

func decodeOrder(encoded []byte) (order purgeOrder, err error) {
	if err := cbor.Unmarshal(encoded, &order); err != nil {
		return order, fmt.Errorf("%w: a pending delete of many posts: %w", store.ErrDamaged, err)
	}
	return order, nil
}

func ordersIn(tx store.Reader) (orders []purgeOrder, err error) {
	for _, key := range keysUnder(tx, store.Meta, orderKey("")) {
		order, err := decodeOrder(tx.Get(store.Meta, key))
		if err != nil {
			return nil, err
		}
		orders = append(orders, order)
	}
	return orders, nil
}

// isOld reports whether a pending order is from a store of version 2 or 3.
func (o purgeOrder) isOld() bool { return o.Spares == 0 && o.isPending() }

// stampLag bounds the microseconds between the choice of Until and the noting of Accepted in a store of version 2.
// No repeat can come so soon.
const stampLag = 250

// upgraded returns an old order in today's form.
func (o purgeOrder) upgraded() purgeOrder {
	// Version 2 noted no stage, and only a repeat could leave a finished order behind.
	if o.Stage == unconfirmed && !o.Restored && o.Accepted-int64(o.Until) < stampLag {
		o.Stage, o.Stamped = running, true
	}
	o.Named, o.Own, o.Spares = cmp.Or(o.Named, o.Until), max(o.Own, o.Until), max(o.Until, 1)
	if o.Doubt != nil { // its Until was only an upper bound
		o.Until, o.Doubt = min(o.Until, uint64(o.Doubt.Floor)), nil
	} else if o.Import == "" {
		o.Cutoff = posting.CutoffID(o.Author, o.Spares, uint64(o.Accepted))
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
		if order = order.upgraded(); order.Stage == unconfirmed && api.CheckImportName(order.Import) == nil {
			p := purge{purgeOrder: order, members: membersOf(w, order)}
			err = cmp.Or(err, publish.HoldWrites(w, func(r *posting.Record) bool {
				return r.Author == p.Author && r.Kind == posting.Post && p.covers(r.ID)
			}))
		}
		err = cmp.Or(err, order.put(w))
	}
	return err
}

// suspendPurges has each purge in a copy of the folder wait for the member's word.
func suspendPurges(w store.Writer) error {
	if err := upgradeOrders(w); err != nil {
		return err
	}
	orders, err := ordersIn(w)
	for _, order := range orders {
		if order = order.copied(); err == nil && order.Stage == unconfirmed {
			err = cmp.Or(settleNotes(w, &order), order.put(w))
		}
	}
	return err
}

// forgetPurgesOf erases an author's orders as part of an update.
func forgetPurgesOf(w store.Writer, author posting.Key) error {
	orders, err := ordersIn(w)
	for _, order := range orders {
		if err == nil && order.Author == author {
			err = w.Delete(store.Meta, orderKey(order.id()))
		}
	}
	return err
}
