package account

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// removalsOf returns false if an app holds the owner's secret.
func (a *Account) removalsOf(name setName) (keyset.Removals, bool) {
	signer, here := a.keyring.byKey(name.owner)
	return keyset.Removals{Set: name.label, Secret: signer.Secret}, here
}

// removalsDue returns what a change posts once its deletes are saved or in the outbox.
func (a *Account) removalsDue(c *listChange) []keyset.Record {
	if removals, here := a.removalsOf(c.setName); here {
		return removals.Of(setOf(c.unmuted, c.unfollowed).without(c.named))
	}
	return nil
}

// postRemoval lets the rate refuse no unfollow, as it refuses no delete.
func (a *Account) postRemoval(
	ctx context.Context, c *listChange, removal *posting.Record, origin publish.Origin,
) (api.Outcome, error) {
	receipt, err := a.post(ctx, removal, origin)
	if errors.As(err, new(*api.RateLimitError)) && len(c.unfollowed) > 0 {
		receipt, err = bareReceipt(removal.ID, api.Pending), a.publisher.Defer(removal)
	}
	if err == nil {
		a.watchWithdrawal(removal)
		a.noteRemoval(c, a.setRecord(removal))
	}
	return api.Outcome{State: receipt.State, Post: &receipt}, err
}

// noteRemoval spares later publishings the keys of a removal, so that a repeat goes on from there.
func (a *Account) noteRemoval(c *listChange, removal keyset.Record) {
	removals, _ := a.removalsOf(c.setName) // or it would not have been made
	named := setOf(removals.Named(removal, setOf(c.unmuted, c.unfollowed)))
	if c.named = setOf(c.named, named); len(c.unmuted) > 0 && !c.mayBeUndone() {
		a.noteDelisted(c.owner, named)
	}
}

// removedKeys returns those of a set record's keys that the network's removals end.
func (a *Account) removedKeys(ctx context.Context, name setName, record keyset.Record) ([]posting.Key, error) {
	removals, here := a.removalsOf(name)
	keys := record.Keys()
	if !here || len(keys) == 0 || removals.Label() == "" {
		return nil, nil
	}
	query := removals.Label() + " since:" + record.Time.UTC().Format(time.RFC3339Nano)
	if len(keys) == 1 {
		query += " " + removals.Tag(keys[0])
	}
	found, err := api.ReadSet(ctx, a.searchSet, name.owner.String(), query, math.MaxInt)
	return removals.Ended(record, found...), err
}

// takeOff deletes a record for the sake of some of its keys. A pack's others are first saved as entries.
func (a *Account) takeOff(ctx context.Context, name setName, record keyset.Record, keys []posting.Key) error {
	for _, entry := range (keyset.Removals{Set: name.label}).Without(record, keys) {
		draft := api.Draft{Time: entry.Time, Labels: entry.Labels, Payload: entry.Payload, As: name.owner.String()}
		if receipt, err := a.Publish(ctx, draft); err != nil {
			return err
		} else if receipt.State == api.Pending {
			return errListWaits
		}
	}
	_, err := a.Delete(ctx, record.ID, name.owner.String())
	return err
}

// applyRemoval takes off what other devices posted too late for a saved removal's change to see. It is done only if
// it finds nothing, since another device may be unpacking the same pack for another key.
func (a *Account) applyRemoval(ctx context.Context, name setName, removal keyset.Record, set keyset.Set) (done bool) {
	removals, _ := a.removalsOf(name) // without the secret it names no key
	done = true
	for _, record := range set {
		if keys := removals.Ended(record, removal); len(keys) > 0 {
			others, err := a.removedKeys(ctx, name, record)
			if done = false; err != nil || a.takeOff(ctx, name, record, append(keys, others...)) != nil {
				break
			}
		}
	}
	return done
}

// removalsBehind returns the pending removals that would do the work of a pending delete, if that is of a set record.
func (a *Account) removalsBehind(pendingID string) (ids []string, err error) {
	id, _ := posting.ParseID(pendingID) // or it names no delete
	deleted, unknown := posting.Parse(a.publisher.Undelivered(id))
	if unknown != nil || !deleted.IsSetRecord() {
		return nil, nil
	}
	name := setName{deleted.Author, posting.SetOf(deleted.Text, deleted.Labels)}
	removals, _ := a.removalsOf(name) // without the secret it names no key
	writes, err := a.publisher.Pending()
	for _, w := range writes {
		isRemoval := w.Kind == api.PostWrite && posting.RemovesFrom(w.Text, w.Labels) == name.label
		named := removals.Named(keyset.Record{Labels: w.Labels}, a.setRecord(deleted).Keys())
		if isRemoval && len(named) > 0 && w.Time.After(id.Time()) {
			ids = append(ids, w.ID)
		}
	}
	return ids, err
}

// cancelWrite also cancels those, once it is sure that the delete is cancelled.
func (a *Account) cancelWrite(ctx context.Context, pendingID string) (api.State, error) {
	removals, err := a.removalsBehind(pendingID)
	if err != nil {
		return "", err
	}
	state, err := a.publisher.Cancel(ctx, pendingID)
	if err != nil {
		return "", err
	}
	for _, id := range removals {
		if _, err := a.publisher.Cancel(a.ctx, id); err != nil && !errors.Is(err, publish.ErrNotPending) {
			return "", err
		}
	}
	return state, nil
}
