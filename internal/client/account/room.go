package account

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// submitters counts each key's signed writes that have begun, and may not be in the outbox yet.
// The one map in the channel is taken out while it is used.
type submitters chan map[posting.Key]int

func newSubmitters() submitters {
	s := make(submitters, 1)
	s <- map[posting.Key]int{}
	return s
}

func (s submitters) add(key posting.Key, change int) {
	counts := <-s
	if counts[key] += change; counts[key] == 0 {
		delete(counts, key)
	}
	s <- counts
}

// ForgetRequestIDs is for a gateway. It erases those whose posts are dated before a time, and counts the rest.
func (a *Account) ForgetRequestIDs(before time.Time) (kept int) {
	old := store.Peek(a.store, func(tx store.Reader) (keys [][]byte) {
		for key, made := range store.Under(tx, store.Meta, []byte(metakey.RequestPrefix)) {
			if kept++; len(made) >= len(posting.ID{}) && posting.ID(made).Time().Before(before) {
				keys = append(keys, bytes.Clone(key))
			}
		}
		return keys
	})
	return kept - a.erase(store.Meta, old)
}

// erase deletes any number of keys, in commits that a full store's reserve has room for, and counts those that went.
func (a *Account) erase(table store.Table, all [][]byte) (erased int) {
	const perCommit = 1000
	for keys := range slices.Chunk(all, perCommit) {
		if store.UpdateFromReserve(a.store, func(w store.Writer) error { return deleteAll(w, table, keys) }) == nil {
			erased += len(keys)
		}
	}
	return erased
}

// MakeRoom is for a gateway, whose store strangers fill. It erases the older half of the receipts, and each key that
// then has nothing here, which is thus as new as on another gateway.
// Pending writes stay. Request ids and the profiles seen have limits of their own.
func (a *Account) MakeRoom() error {
	_, err := unlessStalled(a, func() (any, error) {
		submitting := <-a.submitters
		defer func() { a.submitters <- submitting }()
		busy := a.publisher.AuthorsUnderWay() // before the update, since a job may yet enter the outbox
		for key := range submitting {
			busy[key] = true
		}
		return nil, store.UpdateFromReserve(a.store, func(w store.Writer) error {
			publish.AddAuthorsWithWork(w, busy)
			return cmp.Or(forgetEndedPurges(w, busy), forgetEdits(w), forgetOldReceipts(w), forgetIdleApps(w, busy))
		})
	})
	return err
}

// forgetEndedPurges erases those of apps, and adds the keys of the others to busy.
func forgetEndedPurges(w store.Writer, busy map[posting.Key]bool) error {
	orders, err := ordersIn(w)
	for _, order := range orders {
		if order.isPending() {
			busy[order.Author] = true
		} else if order.isApps() {
			err = cmp.Or(err, w.Delete(store.Meta, orderKey(order.id())))
		}
	}
	return err
}

func forgetOldReceipts(w store.Writer) error {
	ids := keysUnder(w, store.Receipts, nil) // an id begins with its date
	return deleteAll(w, store.Receipts, ids[:(len(ids)+1)/2])
}

func forgetIdleApps(w store.Writer, busy map[posting.Key]bool) error {
	hasReceipt := map[posting.AuthorTag]bool{}
	for id := range store.Under(w, store.Receipts, nil) {
		hasReceipt[posting.ID(id).Author()] = true
	}
	var notes [][]byte
	for _, permit := range keysUnder(w, store.Meta, []byte(metakey.PermitPrefix)) {
		app := posting.Key(permit[len(metakey.PermitPrefix):])
		if busy[app] || hasReceipt[app.Tag()] {
			continue
		}
		notes = append(notes, permit)
		for _, prefix := range publish.PrefixesOf(app) {
			notes = append(notes, keysUnder(w, store.Meta, prefix)...)
		}
	}
	return deleteAll(w, store.Meta, notes)
}

// forgetEdits erases the notes of the profiles that were submitted, once they take more room than the receipts.
func forgetEdits(w store.Writer) error {
	edits := []byte(metakey.EditPrefix)
	if bytesUnder(w, store.Meta, edits) <= bytesUnder(w, store.Receipts, nil) {
		return nil
	}
	return deleteAll(w, store.Meta, keysUnder(w, store.Meta, edits))
}

func bytesUnder(tx store.Reader, table store.Table, prefix []byte) (size int) {
	for key, value := range store.Under(tx, table, prefix) {
		size += len(key) + len(value)
	}
	return size
}

func deleteAll(w store.Writer, table store.Table, keys [][]byte) (err error) {
	for _, key := range keys {
		err = cmp.Or(err, w.Delete(table, key))
	}
	return err
}
