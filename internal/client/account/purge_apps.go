package account

import (
	"cmp"
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// An app may go at any moment, so its purge begins with the cutoff. That implies a tombstone for each post, with which
// this peer sees the purge through as it would a member's.

var errPurgeUnheard = api.Errorf(api.ErrUnavailable,
	"too few replicas answer to begin deleting the key's posts; try again")

func (a *Account) composeCutoff(ctx context.Context, app posting.Signer, request api.Purge) (*posting.Record, error) {
	for pause := time.Duration(0); pause < purgePatience/2 && async.Sleep(ctx, pause); pause = 2*pause + surveyPause {
		if epoch, purges := a.reader.LastEpoch(ctx, app.Key()); !purges.Waits() && a.clock.Confirmed() {
			// It is signed before any post is listed, so it must cover the epochs of whatever purges are lost.
			epoch = min(max(epoch, posting.LeapEpoch(purges.Gap().Until))+1, posting.MaxEpoch)
			order := purgeOrder{Author: app.Key(), Limit: limitOf(request)}
			order.Until = min(order.Limit, posting.OrderAt(a.publisher.Stamp()))
			return app.Tombstone(order.recorded(epoch, order.Until).Record)
		} else if a.reader.Endpoint.Unanswered() > purgePatience {
			break
		}
	}
	return nil, cmp.Or(ctx.Err(), errPurgeUnheard)
}

// submitCutoff saves an app's purge, or else says how far it has got.
func (a *Account) submitCutoff(ctx context.Context, cutoff *posting.Record) (api.Outcome, error) {
	order := appsOrder(cutoff, posting.OrderAt(a.clock.Now()))
	if a.hasOrderFor(cutoff) {
		receipt, err := a.purgeReceipt(ctx, order.id(), time.Now().Add(purgePatience))
		return api.Outcome{State: receipt.State, Until: receipt.Until}, err
	}
	within, cancel := context.WithTimeout(ctx, purgePatience+a.reader.LinkGrace())
	defer cancel()
	if a.publisher.SaveCutoff(within, cutoff) != nil {
		return api.Outcome{}, cmp.Or(ctx.Err(), errPurgeUnheard)
	}
	if order.Until == 0 || cutoff.ID.IsBegun() { // it deletes nothing
		return api.Outcome{State: api.Saved, Until: order.named()}, nil
	}
	return api.Outcome{State: api.Pending, Until: order.named()}, a.orderForApp(order)
}

func (a *Account) hasOrderFor(record *posting.Record) bool {
	if record.Kind != posting.Tombstone || !record.ID.IsCutoff() {
		return false
	}
	defer a.purges.takeTurn()()
	_, found, _ := a.purgeNow(appsOrder(record, 0).id()) // a failed store takes no order either
	return found
}

// orderForApp leaves half of the places to the members, and to other apps as many as the key has taken.
func (a *Account) orderForApp(order purgeOrder) error {
	defer a.purges.takeTurn()()
	if _, found, err := a.purgeNow(order.id()); found || err != nil {
		return err
	}
	taken := 0
	for _, p := range a.purges.list() {
		if taken++; p.Author == order.Author {
			taken++
		}
	}
	if taken >= maxPurges/2 {
		return api.Errorf(api.ErrUnavailable, "too many purges are pending to see this one through; try again later")
	}
	return a.movePurge(order)
}
