package account

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"

	"github.com/murmur-search/murmur/internal/publish"
	"github.com/murmur-search/murmur/internal/store"
)

// MarkCopied prepares the account in a copy of a store, which cannot know what the original has done since.
func MarkCopied(w store.Writer) error {
	return cmp.Or(shareIdentities(w), suspendPurges(w), publish.SuspendDeletes(w))
}

func shareIdentities(w store.Writer) error {
	for _, name := range keysUnder(w, store.Identities, nil) {
		value := bytes.Clone(w.Get(store.Identities, name))
		if len(value) != ed25519.SeedSize+1 {
			continue // the start refuses it
		}
		if err := w.Put(store.Identities, name, slices.Concat(value[:ed25519.SeedSize], []byte{1})); err != nil {
			return err
		}
	}
	return nil
}

// suspendPurges has each purge wait for the member's word, since it may have ended or been cancelled.
func suspendPurges(w store.Writer) error {
	orders, err := ordersIn(w)
	for _, order := range orders {
		if err == nil && (order.Stage == running || order.Stage == unconfirmed) {
			order.Stage, order.Restored, order.Stamped, order.Spared = unconfirmed, true, false, 0
			err = cmp.Or(settleNotes(w, &order), order.put(w))
		}
	}
	return err
}
