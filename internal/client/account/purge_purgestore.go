package account

import (
	"cmp"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

func orderKey(id string) []byte { return []byte(metakey.PurgePrefix + id) }

// put also keeps the order's cutoff from holding the posts that this peer takes from now on.
func (o purgeOrder) put(w store.Writer) error {
	err := store.PutCBOR(w, store.Meta, orderKey(o.id()), o)
	if err == nil && o.isOver() {
		err = o.forgetCount(w)
	}
	if err == nil && o.Begun && o.Import == "" && o.Until < o.Limit {
		err = publish.NoteHeard(w, o.Author, o.Until)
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

// suspendPurges has each purge in a copy of the folder wait for the member's word.
func suspendPurges(w store.Writer) error {
	if err := upgradeOrders(w); err != nil {
		return err
	}
	orders, err := ordersIn(w)
	for _, order := range orders {
		if order = order.copied(); err == nil && order.hold() != "" {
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
			err = cmp.Or(order.forgetCount(w), w.Delete(store.Meta, orderKey(order.id())))
		}
	}
	return err
}
