package account

import (
	"cmp"
	"context"
	"math"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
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
	if _, here := a.keyring.byKey(post.Author); here && ends {
		a.clearUp(post.ID, func() { a.clearUpAfter(post) })
	}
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
		if receipt.State != api.Saved || err == nil && a.applyRemoval(a.ctx, name, a.setRecord(post), set) == nil {
			return
		}
	}
}
