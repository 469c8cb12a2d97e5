package account

import (
	"bytes"
	"cmp"
	"context"
	"math"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

var errKeyRemoved = api.Errorf(api.ErrConflict, "a key of this write has been taken off the list since it was made")

// isWithdrawn reports whether the network has a withdrawal that voids a pending set record. While the record gives way
// to a later removal, it fails.
func (a *Account) isWithdrawn(ctx context.Context, post *posting.Record) (bool, error) {
	a.watchWithdrawal(post) // it may be from before a restart
	name, record := setName{post.Author, posting.SetOf(post.Text, post.Labels)}, a.setRecord(post)
	if name.label == api.MuteListLabel { // no other set is ever withdrawn
		labels := name.label + " " + keyset.WithdrawalLabel
		withdrawals, err := api.ReadSet(ctx, a.searchSet, name.owner.String(), labels, math.MaxInt)
		if isVoid := record.Epoch() < withdrawals.Epoch(); isVoid || err != nil {
			return isVoid, err
		}
	}
	keys, err := a.removedKeys(ctx, name, record)
	if len(keys) == 0 {
		return false, err
	}
	a.clearUp(post.ID, func() { _ = a.takeOff(a.ctx, name, record, keys) }) // or the next try comes here again
	return false, errKeyRemoved
}

// clearUp begins some work for a record's sake, unless that is under way.
func (a *Account) clearUp(id posting.ID, work func()) {
	if _, begun := a.withdrawals.LoadOrStore(id, nil); !begun {
		a.chores.TryGo(func() {
			defer a.withdrawals.Delete(id)
			work()
		})
	}
}

// watchWithdrawal begins to clear up after a set record, if that is a withdrawal or a removal whose secret is here.
func (a *Account) watchWithdrawal(post *posting.Record) {
	ends := a.setRecord(post).IsWithdrawal() || posting.RemovesFrom(post.Text, post.Labels) != ""
	_, here := a.keyring.byKey(post.Author)
	if _, begun := a.withdrawals.Load(post.ID); here && ends && !begun {
		note := func(w store.Writer) error { return w.Put(store.Meta, clearUpKey(post.ID), post.Raw) }
		_ = a.store.Update(func(w store.Writer) error { return w.IfRoom(note) }) // or else a restart ends it
		a.beginClearUp(post)
	}
}

// clearUpKey has a record until it has been cleared up after, which may be long after it has left the outbox.
func clearUpKey(id posting.ID) []byte { return append([]byte(metakey.ClearUpPrefix), id[:]...) }

func (a *Account) beginClearUp(post *posting.Record) {
	a.clearUp(post.ID, func() {
		if a.clearUpAfter(post); a.ctx.Err() == nil { // if the disk fails, the next start does it again
			_ = a.store.Update(func(w store.Writer) error { return w.Delete(store.Meta, clearUpKey(post.ID)) })
		}
	})
}

func (a *Account) resumeClearUps() {
	_ = a.store.View(func(tx store.Reader) error { // loadPurges has just read the store
		for _, raw := range store.Under(tx, store.Meta, []byte(metakey.ClearUpPrefix)) {
			if post, err := posting.Parse(bytes.Clone(raw)); err == nil {
				a.beginClearUp(post)
			}
		}
		return nil
	})
}

// clearUpAfter deletes what other devices posted too late for a record's change to see, as while it was pending.
func (a *Account) clearUpAfter(post *posting.Record) {
	name := setName{post.Author, cmp.Or(posting.RemovesFrom(post.Text, post.Labels), api.MuteListLabel)}
	for settled := false; async.Sleep(a.ctx, showsWithin); {
		receipt, _ := a.publisher.Receipt(post.ID) // it has none if its identity has been removed
		if !settled {
			settled = receipt.State != api.Pending
			continue
		}
		set, err := api.ReadSet(a.ctx, a.searchSet, name.owner.String(), name.label, math.MaxInt)
		for _, id := range set.Void() {
			_, _ = a.Delete(a.ctx, id, name.owner.String()) // or the next change does
		}
		if receipt.State != api.Saved || err == nil && a.applyRemoval(a.ctx, name, a.setRecord(post), set) {
			return
		}
	}
}
