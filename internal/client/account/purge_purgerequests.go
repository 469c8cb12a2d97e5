package account

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

var errPurgeCancelled = api.Errorf(api.ErrConflict,
	"the deleting was cancelled; to begin anew, give another until, or none")

func (a *Account) deletePosts(ctx context.Context, request api.Purge) (api.PurgeReceipt, error) {
	deadline := time.Now().Add(purgePatience)
	id, err := a.orderPurge(ctx, request)
	if err != nil {
		return api.PurgeReceipt{}, err
	}
	return a.purgeReceipt(ctx, id, deadline)
}

// purgeReceipt waits for a purge to end, at most until a deadline.
func (a *Account) purgeReceipt(ctx context.Context, id string, deadline time.Time) (api.PurgeReceipt, error) {
	patience, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	order, found, err := a.awaitPurge(patience, id)
	receipt := api.PurgeReceipt{State: api.Pending, Deleted: order.Deleted, Spared: order.Spared, Until: order.named()}
	switch {
	case err != nil:
		return api.PurgeReceipt{}, err
	case !found:
		return api.PurgeReceipt{}, api.Errorf(api.ErrNotFound, "the identity has been removed")
	case order.Stage == cancelled:
		return api.PurgeReceipt{}, errPurgeCancelled
	case order.Stage == ended:
		receipt.State = api.Saved
	case order.Stage == offline:
		receipt.Question = id
	case a.purges.ctx.Err() != nil:
		return api.PurgeReceipt{}, store.ErrClosed
	}
	return receipt, ctx.Err()
}

// awaitPurge returns an order once it is over, or as it stands when ctx ends.
// It waits for one that is held, too, since callers poll without a pause.
func (a *Account) awaitPurge(ctx context.Context, id string) (order purgeOrder, found bool, err error) {
	for {
		done := a.purges.takeTurn()
		p := a.purges.get(id)
		order, found, err = a.purgeNow(id)
		done()
		if p == nil || p.Stage == ended || ctx.Err() != nil || a.purges.ctx.Err() != nil {
			return order, found, err
		}
		async.Await(ctx, p.replaced.Done())
	}
}

// orderPurge checks a request, and returns the id of the order that stands for it.
func (a *Account) orderPurge(ctx context.Context, request api.Purge) (id string, err error) {
	if err := request.Check(); err != nil {
		return "", err
	}
	signer, release, err := a.keyring.hold(ctx, request.As)
	if err != nil {
		return "", err
	}
	defer release()
	author := signer.Key()
	id = purgeOrder{Author: author, Import: request.Import, Named: limitOf(request), Leaving: request.Leave}.id()
	defer a.purges.takeTurn()()
	before, found, err := a.purgeNow(id)
	switch {
	case err != nil || found && before.repeated() == polls:
		return id, err
	case found && before.Stage == offline && a.purges.get(id) != nil:
		return id, a.giveAnew(a.purges.get(id))
	case found && before.repeated() == confirms:
		return id, a.movePurge(before.confirmed())
	case !found && request.Leave && !request.Until.IsZero():
		return "", api.Errorf(api.ErrInvalid,
			"an identity that leaves spares no posts, so give no until but that of an earlier reply")
	}
	for _, p := range a.purges.list() {
		if p.standsFor(author, request) && !p.asking.Load() {
			return p.id(), a.giveAnew(p)
		}
	}
	order, err := a.draftOrder(author, request)
	if err != nil {
		return "", err
	}
	order.Settled = found
	return order.id(), a.movePurge(order)
}

// draftOrder needs the turn.
func (a *Account) draftOrder(author posting.Key, request api.Purge) (order purgeOrder, err error) {
	if len(a.purges.list()) >= maxPurges {
		return order, api.Errorf(api.ErrUnavailable, "%d purges are pending; try again later, or cancel some", maxPurges)
	}
	names, err := a.importNames(author)
	if err != nil || request.Import != "" && !slices.Contains(names, request.Import) {
		return order, cmp.Or(err, api.Errorf(api.ErrNotFound, "the identity %q has made no import named %q on this peer",
			cmp.Or(request.As, api.DefaultIdentity), request.Import))
	}
	at, err := a.ordering(author, limitOf(request))
	return newOrder(author, request, at), err
}

func (a *Account) ordering(author posting.Key, limit uint64) (ordering, error) {
	confirmed := a.clock.Confirmed()
	at := ordering{past: posting.OrderAt(a.clock.Past()), elapsed: a.clock.Elapsed()}
	if at.stamp = max(posting.OrderAt(a.publisher.Stamp()), 1); confirmed {
		at.past = at.stamp
	}
	own, err := a.ownPosts(author)
	for _, id := range own {
		if id.Order() < limit {
			at.own = max(at.own, id.Order()+1)
		}
	}
	return at, err
}

// giveAnew has an order that has not begun take the posts up to now. It needs the turn.
func (a *Account) giveAnew(p *purge) error {
	at, err := a.ordering(p.Author, p.Limit)
	if err != nil || a.purges.get(p.id()) != p {
		return cmp.Or(err, publish.ErrNotPending)
	}
	return a.movePurge(p.givenAt(at))
}

// cancelPurge stops the purge with this id, if there is one. The deletes that it has begun go on.
func (a *Account) cancelPurge(id string) (found bool, err error) {
	for p := a.purges.get(id); p != nil; p = a.purges.get(id) {
		if !p.isCancellable() {
			return true, api.Errorf(api.ErrConflict, "too late to cancel: the posts are deleted, and the network is being told")
		}
		if err = a.replacePurge(p, p.cancelled()); !errors.Is(err, publish.ErrNotPending) {
			return true, err
		}
	}
	return false, nil
}

func (a *Account) confirmPurge(ctx context.Context, p *purge) (api.State, error) {
	var err error
	switch p.Stage {
	case offline:
		done := a.purges.takeTurn()
		err = a.giveAnew(p)
		done()
	case unconfirmed:
		err = a.replacePurge(p, p.confirmed())
	default:
	}
	if err != nil && !errors.Is(err, publish.ErrNotPending) {
		return "", err
	}
	receipt, err := a.purgeReceipt(ctx, p.id(), time.Now().Add(purgePatience))
	return receipt.State, err
}

// withPurges adds the pending purges to a list of pending writes.
func (a *Account) withPurges(writes []api.PendingWrite) []api.PendingWrite {
	waits := map[purgeStage]api.Wait{running: api.ForNetwork, ended: api.ForLeaving}
	for _, p := range a.purges.list() {
		write := api.PendingWrite{
			ID: p.id(), Kind: api.PurgeWrite, Key: p.Author.String(), Since: time.UnixMicro(p.Accepted).UTC(),
			Time: p.named(), Waiting: cmp.Or(waits[p.Stage], api.ForConfirmation), Held: p.hold(),
			Cancellable: p.isCancellable(), Import: p.Import, Deleted: int(p.deleted.Load()),
		}
		writes = append(writes, write)
	}
	slices.SortStableFunc(writes, func(a, b api.PendingWrite) int { return a.Since.Compare(b.Since) })
	return writes
}
