package account

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"

	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// MarkCopied prepares the account in a copy of a store, which cannot know what the original has done since.
func MarkCopied(w store.Writer) error {
	all := func(*posting.Record) bool { return true }
	return cmp.Or(shareIdentities(w), suspendPurges(w), publish.HoldWrites(w, all))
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
