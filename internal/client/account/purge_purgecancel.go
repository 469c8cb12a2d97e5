package account

import (
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A snapshot passes for a restart, so no disk can be trusted to remember a cancel. The author's shard is told of
// each, and a purge that a start has found asks there before it deletes.

// tellCancel goes on until the author's shard has saved an order's cancel, or the peer stops.
func (a *Account) tellCancel(order purgeOrder) {
	signer, signs := a.keyring.byKey(order.Author)
	if !order.Untold || !signs || a.purges.ctx.Err() != nil {
		return
	}
	a.purges.runners.Go(func() {
		note, err := signer.Tombstone(order.cancelNote())
		if err != nil || a.publisher.SaveCutoff(a.purges.ctx, note) != nil {
			return
		}
		order.Untold = false
		_ = a.store.Update(func(w store.Writer) error { // or else the next start tells it again
			if w.Get(store.Meta, orderKey(order.id())) == nil {
				return nil // it went with its identity
			}
			return order.put(w)
		})
	})
}

// checkForCancel replaces the order by a checked one.
func (r *purgeRun) checkForCancel(ctx context.Context) error {
	recalls, whole := r.account.reader.RecallsBy(ctx, r.Author)
	note := r.cancelNote()
	found := slices.ContainsFunc(recalls, func(recall *posting.Record) bool { return recall.ID == note })
	if !found && !whole {
		return errUnlisted
	}
	return r.account.replacePurge(r.purge, r.checked(found))
}
