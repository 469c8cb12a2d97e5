package account

import (
	"context"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/store"
)

// mutedKeys mirrors the store's table of them.
type mutedKeys struct{ keys sync.Map }

func (m *mutedKeys) load(st store.Store) error {
	return st.View(func(tx store.Reader) error {
		tx.Ascend(store.Muted, nil, nil, func(k, _ []byte) bool {
			if len(k) == len(posting.Key{}) {
				m.keys.Store(posting.Key(k), nil)
			}
			return true
		})
		return nil
	})
}

// IsMuted reports whether searches here hide a key.
func (a *Account) IsMuted(key posting.Key) bool {
	_, muted := a.muted.keys.Load(key)
	return muted
}

func (a *Account) setMuted(hexKey string, muted bool) error {
	key, err := parseKey(hexKey)
	if err != nil {
		return err
	}
	err = a.store.Update(func(w store.Writer) error {
		if muted {
			return w.Put(store.Muted, key[:], nil)
		}
		return w.Delete(store.Muted, key[:])
	})
	if err == nil && muted {
		a.muted.keys.Store(key, nil)
	} else if err == nil {
		a.muted.keys.Delete(key)
	}
	return err
}

// Muted lists the muted keys.
func (a *Account) Muted(context.Context) ([]string, error) {
	keys := []string{}
	for key := range a.muted.keys.Range {
		keys = append(keys, key.(posting.Key).String())
	}
	slices.Sort(keys)
	return keys, nil
}
