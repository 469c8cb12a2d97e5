package account

import (
	"context"
	"math"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// isWithdrawn reports whether the network has a withdrawal that voids a pending set record.
func (a *Account) isWithdrawn(ctx context.Context, post *posting.Record) (bool, error) {
	a.watchWithdrawal(post) // it may be from before a restart
	labels := posting.SetOf(post.Text, post.Labels) + " " + keyset.WithdrawalLabel
	withdrawals, err := api.ReadSet(ctx, a.searchSet, post.Author.String(), labels, math.MaxInt)
	return a.setRecord(post).Epoch() < withdrawals.Epoch(), err
}

// watchWithdrawal begins to clear up after a set record, if that is a withdrawal whose secret is here.
func (a *Account) watchWithdrawal(post *posting.Record) {
	if _, here := a.keyring.byKey(post.Author); here && a.setRecord(post).IsWithdrawal() {
		if _, begun := a.withdrawals.LoadOrStore(post.ID, nil); !begun {
			a.chores.TryGo(func() { a.clearUpAfter(post) })
		}
	}
}

// clearUpAfter deletes what other devices posted too late for a withdrawal's change to see, as while it was pending.
func (a *Account) clearUpAfter(withdrawal *posting.Record) {
	defer a.withdrawals.Delete(withdrawal.ID)
	author, label := withdrawal.Author.String(), posting.SetOf(withdrawal.Text, withdrawal.Labels)
	for settled := false; async.Sleep(a.ctx, showsWithin); {
		if !settled {
			receipt, _ := a.publisher.Receipt(withdrawal.ID) // it has none if its identity has been removed
			settled = receipt.State != api.Pending
		} else if set, err := api.ReadSet(a.ctx, a.searchSet, author, label, math.MaxInt); err == nil {
			for _, id := range set.Void() {
				_, _ = a.Delete(a.ctx, id, author) // or the next change does
			}
			return
		}
	}
}
