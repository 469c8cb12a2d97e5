package account

import (
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// SurplusProfiles is for a gateway. It returns the profiles of the keys that do not write here, if those take more
// than so many bytes.
func (a *Account) SurplusProfiles(maxBytes int64) []*posting.Record {
	if a.store.Bytes() <= maxBytes {
		return nil
	}
	var size int64
	strangers := store.Peek(a.store, func(tx store.Reader) (profiles []*posting.Record) {
		for key, raw := range store.Under(tx, store.Profiles, nil) {
			if profile, err := posting.Parse(raw); err == nil && tx.Get(store.Meta, permitKey(posting.Key(key))) == nil {
				profiles, size = append(profiles, profile), size+int64(len(raw))
			}
		}
		return profiles
	})
	if size <= maxBytes {
		return nil
	}
	return strangers
}

// ForgetProfiles erases those of some versions that no later one has replaced.
func (a *Account) ForgetProfiles(versions []*posting.Record) { a.reader.ForgetSeen(versions) }
