package copymark

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A backup that is written over its own folder finds its mark still there, unless that has been replaced since.
// Only some systems show signs of that.

// RenewEvery is how far such a backup may lag behind a peer that has crashed, and pass for a restart.
const RenewEvery = 5 * time.Second

type kept struct {
	store.Store
	renewals async.Group
}

// Keep returns a store whose folder gets a new mark after changes: regularly, and as it is closed.
func Keep(dir string, st store.Store) store.Store {
	k, marked := &kept{Store: st}, st.Changes()
	ctx := k.renewals.Open()
	k.renewals.Go(func() { k.renew(ctx, dir, marked) })
	return k
}

func (k *kept) renew(ctx context.Context, dir string, marked uint64) {
	for open := true; open; {
		open = async.Sleep(ctx, RenewEvery)
		// If this fails the last mark stays, and the next round tries again.
		if changes := k.Changes(); changes != marked && !k.Stalled() && k.Check() == nil && Put(dir, k.Store) == nil {
			marked = changes + 1 // its own
		}
	}
}

func (k *kept) Close() error {
	k.renewals.Close()
	return k.Store.Close()
}
