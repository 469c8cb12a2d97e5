package account

import (
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// LimitProfiles is for a gateway, whose apps remember the versions that they have seen. If the profiles of keys that
// do not write here take more than so many bytes, it erases them.
func (a *Account) LimitProfiles(maxBytes int64) {
	if a.store.Bytes() <= maxBytes {
		return
	}
	var size int64
	strangers := store.Peek(a.store, func(tx store.Reader) (keys [][]byte) {
		for key, profile := range store.Under(tx, store.Profiles, nil) {
			if author := posting.Key(key); tx.Get(store.Meta, permitKey(author)) == nil {
				keys, size = append(keys, author[:]), size+int64(len(profile))
			}
		}
		return keys
	})
	if size > maxBytes {
		a.erase(store.Profiles, strangers)
	}
}
